package dev.cordon.bench.data;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/**
 * The columns of a profile and how their values are drawn. Both profiles start with the same 23 columns.
 *
 * <p>A public value has at most five digits, or a prefix or shape of its own, so it never equals a distinctive value of
 * another column.
 */
final class Schema {
    static final int FACILITY_COUNT = 200;
    static final String LABEL_COLUMN = "_labels";
    private static final int DIAGNOSIS_COUNT = 2_000;
    private static final String DIAGNOSIS_CHAPTERS = "IEJKMNRFGC";
    private static final String[] GIVEN_NAMES =
            ("James Maria Robert Linda Michael Aisha David Susan Carlos Karen Daniel "
                            + "Nancy Ahmed Sandra Kevin Priya Brian Emily Jorge Olivia Samuel Fatima Dmitri Hannah")
                    .split(" ");
    private static final String[] SYLLABLES =
            "bar ken dol mar vin tor wes lan gar fen hol zim bro kal nor ste jak wil rud yam".split(" ");
    private static final String[] SURNAME_ENDINGS = "son berg ski ez ley ford ton man".split(" ");
    private static final String[] STREET_TYPES = {"Street", "Avenue", "Road", "Lane"};

    enum ColumnClass {
        SENSITIVE,
        PUBLIC,
        SCAN
    }

    /** The identity and the random stream of one row. */
    record RowSource(long rowIndex, long patientIndex, long accountIndex, SplittableRandom random) {}

    interface ValueGenerator {
        String generateValue(RowSource row);
    }

    record Column(String name, ColumnClass columnClass, ValueGenerator generator) {}

    private final List<Column> columns = new ArrayList<>();
    private final DataSpec spec;

    Schema(DataSpec spec) {
        this.spec = spec;
        addCommonColumns();
        if (spec.profile() == Profile.WIDE) {
            addWideColumns();
        }
    }

    /** Returns every column but the label column. */
    List<Column> getColumns() {
        return columns;
    }

    String formatHeader() {
        return columns.stream().map(Column::name).collect(Collectors.joining(",")) + "," + LABEL_COLUMN + "\n";
    }

    String formatPolicy() {
        StringBuilder policy = new StringBuilder("format: csv\nlabel_column: " + LABEL_COLUMN + "\ncolumns:\n");
        for (Column column : columns) {
            policy.append("  %s: %s\n"
                    .formatted(column.name(), column.columnClass().name().toLowerCase(Locale.ROOT)));
        }
        policy.append("patterns: ['\\b\\d{3}-\\d{2}-\\d{4}\\b']\n");
        return policy + (spec.profile() == Profile.WIDE ? "match_words: [patient_name]\n" : "");
    }

    static String formatFacility(int rank) {
        return "FAC-" + pad(rank, 3);
    }

    String formatPatientId(RowSource row) {
        return "P" + pad(new Permutation(1_000_000_000, spec.seed()).apply(row.patientIndex()), 9);
    }

    String formatPatientName(RowSource row) {
        SplittableRandom random = createPatientRandom(row, 1);
        return choose(GIVEN_NAMES, random) + " " + drawSurname(random);
    }

    private void addCommonColumns() {
        Zipf facilities = new Zipf(FACILITY_COUNT, Schema::formatFacility);
        Zipf procedures = new Zipf(5_000, rank -> "PX-" + pad(rank, 4));
        Zipf diagnoses = createDiagnoses();
        String[] dates = LocalDate.of(2024, 1, 1)
                .datesUntil(LocalDate.of(2027, 1, 1))
                .map(LocalDate::toString)
                .toArray(String[]::new);
        addSensitive("patient_id", this::formatPatientId);
        addPublic("encounter_id", row -> "EN" + pad(row.rowIndex(), 10));
        addPublic("account_id", row -> "AC" + pad(row.accountIndex(), 9));
        addPublic("service_date", row -> choose(dates, row.random()));
        addPublic("facility", row -> facilities.draw(row.random()));
        addCodes("department", "DEP-", "MED MED MED SUR SUR EMR EMR CAR ONC PED OBG ORT NEU PSY RAD URO");
        addPublic("provider_id", row -> "DR" + pad(row.random().nextInt(3_000), 5));
        addCodes("payer", "PAY-", "MCR MCR MCR MCD MCD BLU BLU UNI AET CIG SLF");
        addCodes("encounter_type", "ET-", "OUT OUT OUT OUT INP INP EMR EMR OBS TEL");
        addCodes("admission_source", "AS-", "REF REF REF WLK WLK AMB TRF");
        addSensitive("diagnosis_code", row -> diagnoses.draw(row.random()));
        addPublic("procedure_code", row -> procedures.draw(row.random()));
        addPublic("drug_class", row -> "RX-" + pad(row.random().nextInt(60), 2));
        addPublic("age", row -> Integer.toString(createPatientRandom(row, 2).nextInt(90)));
        addPublic("sex", row -> createPatientRandom(row, 3).nextBoolean() ? "F" : "M");
        addCodes("region", "RG-", "NE NE NW SE SE SE SW CE");
        addPublic("length_of_stay", row -> Integer.toString(drawExponential(row, 4, 99)));
        addPublic("wait_minutes", row -> Integer.toString(drawExponential(row, 45, 999)));
        addPublic("charge", row -> Integer.toString(50 + drawExponential(row, 4_000, 99_000)));
        addPublic("paid", row -> Integer.toString(drawExponential(row, 2_500, 99_000)));
        addPublic(
                "copay",
                row -> drawExponential(row, 40, 999) + "." + pad(row.random().nextInt(100), 2));
        addCodes("claim_status", "CLM-", "PAID PAID PAID PAID PAID PAID PEND PEND DENY APPL");
        // The note depends on the record's labels, so RowGenerator writes it.
        columns.add(new Column("note", ColumnClass.SCAN, _ -> ""));
    }

    private void addWideColumns() {
        addSensitive("patient_name", this::formatPatientName);
        addSensitive("ssn", row -> {
            String digits = pad(new Permutation(1_000_000_000, ~spec.seed()).apply(row.patientIndex()), 9);
            return digits.substring(0, 3) + "-" + digits.substring(3, 5) + "-" + digits.substring(5);
        });
        addSensitive("address", row -> {
            SplittableRandom random = createPatientRandom(row, 4);
            return random.nextInt(1, 10_000) + " " + drawSurname(random) + " " + choose(STREET_TYPES, random);
        });
        while (columns.size() < spec.profile().columnCount - 1) {
            String suffix = pad(columns.size(), 3);
            switch (columns.size() % 4) {
                case 0 ->
                    addPublic(
                            "lab_" + suffix,
                            row -> drawExponential(row, 150, 999) + "."
                                    + row.random().nextInt(10));
                case 1 -> addPublic("amount_" + suffix, row -> Integer.toString(drawExponential(row, 5_000, 99_999)));
                case 2 ->
                    addPublic("order_" + suffix, row -> "OR" + suffix + "-" + pad(drawExponential(row, 20, 99), 2));
                default -> addCodes("status_" + suffix, "ST" + suffix + "-", "A A A A B B C D");
            }
        }
    }

    /** Puts each code in the chapter (its first letter) with the fewest rows so far, so a chapter holds about 10%. */
    private static Zipf createDiagnoses() {
        double[] weights = new double[DIAGNOSIS_CHAPTERS.length()];
        int[] codeCounts = new int[weights.length];
        return new Zipf(DIAGNOSIS_COUNT, rank -> {
            int chapter = 0;
            for (int candidate = 1; candidate < weights.length; candidate++) {
                chapter = weights[candidate] < weights[chapter] ? candidate : chapter;
            }
            weights[chapter] += 1.0 / (rank + 1);
            int number = 100 + codeCounts[chapter]++;
            return DIAGNOSIS_CHAPTERS.charAt(chapter) + pad(number / 10, 2) + "." + number % 10;
        });
    }

    private void addSensitive(String name, ValueGenerator generator) {
        columns.add(new Column(name, ColumnClass.SENSITIVE, generator));
    }

    private void addPublic(String name, ValueGenerator generator) {
        columns.add(new Column(name, ColumnClass.PUBLIC, generator));
    }

    /** A code that {@code codes} lists several times is drawn that much more often. */
    private void addCodes(String name, String prefix, String codes) {
        String[] values = Arrays.stream(codes.split(" ")).map(prefix::concat).toArray(String[]::new);
        addPublic(name, row -> choose(values, row.random()));
    }

    private SplittableRandom createPatientRandom(RowSource row, int attribute) {
        return new SplittableRandom(Permutation.hash(Permutation.hash(spec.seed(), -attribute), row.patientIndex()));
    }

    private static String drawSurname(SplittableRandom random) {
        String surname = choose(SYLLABLES, random) + choose(SYLLABLES, random) + choose(SURNAME_ENDINGS, random);
        return Character.toUpperCase(surname.charAt(0)) + surname.substring(1);
    }

    private static int drawExponential(RowSource row, int mean, int maximum) {
        return (int) Math.min(maximum, mean * row.random().nextExponential());
    }

    private static String choose(String[] values, SplittableRandom random) {
        return values[random.nextInt(values.length)];
    }

    private static String pad(long number, int width) {
        String digits = Long.toString(number);
        return "0".repeat(width - digits.length()) + digits;
    }
}
