package dev.cordon.runtime.sample;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Invented deliveries: short rows with quoted, empty and malformed fields. They depend on no data of any cluster. */
final class DeliveryTable {
    static final int RECIPIENT = 0;
    static final int PARCEL = 1;
    static final int DEPOT = 2;
    static final int CARRIER = 3;
    static final int SHIPPED = 4;
    static final int DUE = 5;
    static final int FEE = 6;
    static final int GRAMS = 7;
    static final int STATE = 8;
    static final int COLUMN_COUNT = 10;

    static final String COLUMNS = """
            columns: {recipient: sensitive, parcel: sensitive, depot: public, carrier: public, shipped: public,
              due: public, fee: public, grams: public, state: public, remark: scan}
            """;

    private static final List<String> NAMES =
            List.of("recipient", "parcel", "depot", "carrier", "shipped", "due", "fee", "grams", "state", "remark");
    private static final List<String> CARRIERS = List.of("Road", "Air", "Rail, regional", "Sea", "Courier");
    private static final List<String> STATES = List.of("ARRIVED", "ARRIVED", "ARRIVED", "RETURNED", "LOST");
    private static final int ROW_COUNT = 10_000;
    private static final int ROWS_PER_MALFORMED_ROW = 400;

    private final SplittableRandom random = new SplittableRandom(2);
    private final List<List<String>> rows =
            IntStream.range(0, ROW_COUNT).mapToObj(this::createRow).toList();

    byte[] encodeCsv() {
        StringBuilder csv = new StringBuilder(String.join(",", NAMES)).append('\n');
        for (int index = 0; index < ROW_COUNT; index++) {
            csv.append(rows.get(index).stream()
                            .limit((index + 1) % ROWS_PER_MALFORMED_ROW == 0 ? FEE : COLUMN_COUNT)
                            .map(field -> field.contains(",") ? '"' + field + '"' : field)
                            .collect(Collectors.joining(",")))
                    .append('\n');
        }
        return csv.toString().getBytes(UTF_8);
    }

    byte[] encodeJsonLines() {
        return rows.stream()
                .map(row -> IntStream.range(0, COLUMN_COUNT)
                        .filter(index -> !row.get(index).isEmpty())
                        .mapToObj(index -> '"' + NAMES.get(index) + "\":"
                                + (index == FEE || index == GRAMS ? row.get(index) : '"' + row.get(index) + '"'))
                        .collect(Collectors.joining(",", "{", "}\n")))
                .collect(Collectors.joining())
                .getBytes(UTF_8);
    }

    private List<String> createRow(int rowIndex) {
        String recipient = "RC" + random.nextInt(1_000_000, 1_006_000);
        LocalDateTime shipped = LocalDateTime.of(2020, 1, 1, 0, 0).plusSeconds(random.nextInt(60_000_000));
        return List.of(
                recipient,
                "PC" + (70_000_000 + rowIndex),
                "D-" + random.nextInt(1, 2 + random.nextInt(150)),
                CARRIERS.get(random.nextInt(CARRIERS.size())),
                DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(shipped),
                random.nextInt(10) == 0
                        ? ""
                        : DateTimeFormatter.ofPattern("dd.MM.yyyy").format(shipped.plusDays(random.nextInt(40))),
                random.nextInt(900) + "." + random.nextInt(10, 100),
                Integer.toString(random.nextInt(30_000)),
                STATES.get(random.nextInt(STATES.size())),
                switch (random.nextInt(20)) {
                    case 0 -> "Signed for " + recipient;
                    case 1, 2, 3 -> "Fragile, keep upright";
                    default -> "";
                });
    }
}
