package dev.cordon.runtime.sample;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cordon.format.FieldList;
import dev.cordon.format.RecordLayout;
import dev.cordon.format.SanitizedBlock;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Invented orders with reviews. They are the same in every process, and depend on no data of any cluster. */
final class SampleTable {
    static final String POLICY = """
            format: csv
            label_column: labels
            columns: {customer: sensitive, order: public, store: public, item: public, day: public,
              quantity: public, price: public, review: scan}
            """;

    static final int CUSTOMER = 0;
    static final int ORDER = 1;
    static final int STORE = 2;
    static final int ITEM = 3;
    static final int DAY = 4;
    static final int QUANTITY = 5;
    static final int PRICE = 6;
    static final int REVIEW = 7;

    private static final int LABELS = 8;
    private static final List<String> NAMES =
            List.of("customer", "order", "store", "item", "day", "quantity", "price", "review", "labels");
    private static final int ROW_COUNT = 2_000;
    private static final int REVIEW_LENGTH = 1_500;
    private static final int VOCABULARY_SIZE = 10_000;
    private static final List<String> PHRASES = List.of("good", "broken", "arrived late", "12 kg", "size 40/42");

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<String> words =
            IntStream.range(0, VOCABULARY_SIZE).mapToObj(_ -> createWord()).toList();
    private final List<List<String>> rows =
            IntStream.range(0, ROW_COUNT).mapToObj(this::createRow).toList();

    byte[] encodeCsv() {
        StringBuilder csv = new StringBuilder(String.join(",", NAMES)).append('\n');
        rows.forEach(row -> csv.append(String.join(",", row)).append('\n'));
        return csv.toString().getBytes(UTF_8);
    }

    /** For the untrusted pool, which has no sanitizer. */
    byte[] encodeSanitizedBlock() {
        return SanitizedBlock.encode(ROW_COUNT, new RecordLayout.Delimited(','), table -> {
            table.addAlwaysWithheldColumn(ROW_COUNT);
            IntStream.range(ORDER, LABELS).mapToObj(this::listFields).forEach(table::addColumn);
            table.addAlwaysWithheldColumn(ROW_COUNT);
        });
    }

    private FieldList listFields(int column) {
        FieldList fields = new FieldList(ROW_COUNT);
        for (List<String> row : rows) {
            if (row.get(LABELS).equals(NAMES.get(column))) {
                fields.addWithheld();
            } else {
                byte[] field = row.get(column).getBytes(UTF_8);
                fields.addField(field, 0, field.length);
            }
        }
        return fields;
    }

    private List<String> createRow(int rowIndex) {
        return List.of(
                "CU" + random.nextInt(100_000, 101_500),
                "OR" + (1_000_000 + rowIndex),
                "S-" + drawSkewed(40),
                "I-" + drawSkewed(3_000),
                LocalDate.of(2020, 1, 1).plusDays(random.nextInt(700)).toString(),
                Integer.toString(drawSkewed(50_000)),
                drawSkewed(500) + "." + random.nextInt(10, 100),
                createReview(),
                random.nextInt(4) == 0 ? NAMES.get(random.nextInt(ORDER, LABELS)) : "");
    }

    private String createReview() {
        StringBuilder review = new StringBuilder();
        for (int length = random.nextInt(2 * REVIEW_LENGTH); review.length() <= length; ) {
            String first = words.get(drawSkewed(VOCABULARY_SIZE));
            review.append(first.substring(0, 1).toUpperCase(Locale.ROOT)).append(first.substring(1));
            for (int count = random.nextInt(20); count > 0; count--) {
                List<String> source = random.nextInt(100) == 0 ? PHRASES : words;
                review.append(' ').append(source.get(drawSkewed(source.size())));
            }
            review.append(". ");
        }
        return review.toString();
    }

    private String createWord() {
        int[] letters = random.ints(random.nextInt(2, 13), 'a', 'z' + 1).toArray();
        return new String(letters, 0, letters.length);
    }

    private int drawSkewed(int bound) {
        return (int) Math.pow(bound + 1, random.nextDouble()) - 1;
    }
}
