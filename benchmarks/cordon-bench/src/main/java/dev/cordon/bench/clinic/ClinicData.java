package dev.cordon.bench.clinic;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.YearMonth;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Generates the export. The same seed and vocabulary give the same bytes. */
public record ClinicData(long encounterCount, long seed, Vocabulary vocabulary) {
    static final YearMonth FIRST_MONTH = YearMonth.of(2025, 1);

    /** Ends the name of each file of {@link #writeNewRows}, before its extension. */
    public static final String NEW_FILE_SUFFIX = "-2027-01";

    private static final int MONTH_COUNT = 24;
    private static final int PATIENT_FILE_COUNT = 8;
    private static final int NEW_DAY_COUNT = 7;
    private static final int FIRST_DAY_STREAM_INDEX = 1000;

    /** Writes one directory for each table, and beside it the policy {@code TABLE.yaml}. */
    public void write(Path directory) throws IOException {
        try {
            IntStream.range(0, MONTH_COUNT + PATIENT_FILE_COUNT)
                    .parallel()
                    .forEach(index -> writeFiles(directory, index));
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
        writeLookupTables(directory);
        for (ClinicTable table : ClinicTable.values()) {
            Files.writeString(directory.resolve(table.getName() + ".yaml"), table.formatPolicy());
        }
    }

    /** Adds 1% more events, in the week after the last month. */
    public void writeNewRows(Path directory) throws IOException {
        writeEvents(directory, MONTH_COUNT, NEW_DAY_COUNT, encounterCount, encounterCount + encounterCount / 100);
    }

    /**
     * Writes the 1% more events of {@code day}, from 1 for the first after the last month, and 1% more patients. Its
     * encounters have a label column, so it also writes their policy.
     */
    public void writeDay(Path directory, int day) throws IOException {
        LocalDate date = FIRST_MONTH.plusMonths(MONTH_COUNT).atDay(1).plusDays(day - 1);
        SplittableRandom random = createRandom(FIRST_DAY_STREAM_INDEX + day);
        long newPatientCount = Math.ceilDiv(getPatientCount(), 100);
        long firstPatientIndex = getPatientCount() + (day - 1) * newPatientCount;
        try (TableWriter writer = new TableWriter(ClinicTable.PATIENTS, directory, "-" + date, random)) {
            for (long index = 0; index < newPatientCount; index++) {
                Patient.create(firstPatientIndex + index, seed, vocabulary).writeRow(writer, vocabulary, random);
            }
        }
        long count = Math.ceilDiv(encounterCount, 100);
        try (EventWriter writer = new EventWriter(directory, "-" + date, vocabulary, random, true)) {
            for (long index = 0; index < count; index++) {
                long patientIndex = index % 2 == 0 ? firstPatientIndex + index / 2 : random.nextLong(firstPatientIndex);
                writer.writeEvents(
                        encounterCount + (day - 1) * count + index,
                        Patient.create(patientIndex, seed, vocabulary),
                        date.atStartOfDay().plusSeconds(86_400 * index / count));
            }
        }
        Files.writeString(
                directory.resolve(ClinicTable.ENCOUNTERS.getName() + ".yaml"),
                ClinicTable.ENCOUNTERS.formatPolicy() + "label_column: " + TableWriter.LABEL_COLUMN + "\n");
    }

    private void writeFiles(Path directory, int index) {
        try {
            if (index < MONTH_COUNT) {
                writeEvents(
                        directory,
                        index,
                        FIRST_MONTH.plusMonths(index).lengthOfMonth(),
                        countEncountersBefore(index),
                        countEncountersBefore(index + 1));
            } else {
                writePatients(directory, index - MONTH_COUNT);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The monthly volume grows by half over the two years. */
    private long countEncountersBefore(int monthIndex) {
        return encounterCount * monthIndex * (4 * MONTH_COUNT + monthIndex) / (5 * MONTH_COUNT * MONTH_COUNT);
    }

    private void writeEvents(Path directory, int monthIndex, int dayCount, long firstIndex, long endIndex)
            throws IOException {
        YearMonth month = FIRST_MONTH.plusMonths(monthIndex);
        LocalDateTime start = month.atDay(1).atStartOfDay();
        SplittableRandom random = createRandom(monthIndex);
        try (EventWriter writer = new EventWriter(directory, "-" + month, vocabulary, random, false)) {
            for (long index = firstIndex; index < endIndex; index++) {
                double days = (index - firstIndex + random.nextDouble()) * dayCount / (endIndex - firstIndex);
                // Compresses the hours around noon, which keeps the order.
                double busyDays = days + 0.11 * StrictMath.sin(2 * Math.PI * days);
                // A tenth of the patients have a third of the encounters.
                double rank = random.nextDouble();
                long patientIndex = (long) (getPatientCount() * rank * (0.02 + 0.98 * rank));
                writer.writeEvents(index, Patient.create(patientIndex, seed, vocabulary), start.plusSeconds((long)
                        (busyDays * 86_400)));
            }
        }
    }

    private void writePatients(Path directory, int fileIndex) throws IOException {
        SplittableRandom random = createRandom(-1 - fileIndex);
        try (TableWriter writer = new TableWriter(ClinicTable.PATIENTS, directory, "-" + fileIndex, random)) {
            for (long index = fileIndex; index < getPatientCount(); index += PATIENT_FILE_COUNT) {
                Patient.create(index, seed, vocabulary).writeRow(writer, vocabulary, random);
            }
        }
    }

    private void writeLookupTables(Path directory) throws IOException {
        SplittableRandom random = createRandom(Integer.MAX_VALUE);
        try (TableWriter facilities = new TableWriter(ClinicTable.FACILITIES, directory, "", random);
                TableWriter procedures = new TableWriter(ClinicTable.PROCEDURES, directory, "", random)) {
            for (int index = 0; index < CodeSets.FACILITY_COUNT; index++) {
                boolean isHospital = index < 40;
                facilities.writeRow(
                        CodeSets.formatFacility(index),
                        "Lanford Site " + index,
                        CodeSets.REGIONS.get(random.nextInt(CodeSets.REGIONS.size())),
                        isHospital ? "HOSPITAL" : "CLINIC",
                        isHospital ? random.nextInt(60, 900) : random.nextInt(20));
            }
            for (int index = 0; index < CodeSets.PROCEDURE_COUNT; index++) {
                int rvuHundredths = random.nextInt(20, 1500);
                procedures.writeRow(
                        99_000 + index,
                        CodeSets.PROCEDURE_CATEGORIES.get(random.nextInt(CodeSets.PROCEDURE_CATEGORIES.size())),
                        BigDecimal.valueOf(rvuHundredths, 2),
                        BigDecimal.valueOf(rvuHundredths * 140L, 2));
            }
        }
    }

    private long getPatientCount() {
        return Math.ceilDiv(encounterCount, 2);
    }

    private SplittableRandom createRandom(int streamIndex) {
        return new SplittableRandom(new SplittableRandom(~seed).nextLong() + streamIndex).split();
    }
}
