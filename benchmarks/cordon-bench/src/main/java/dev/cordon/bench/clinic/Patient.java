package dev.cordon.bench.clinic;

import static dev.cordon.bench.clinic.CodeSets.formatId;

import java.io.IOException;
import java.time.LocalDate;
import java.util.SplittableRandom;

/** The attributes of a patient that several tables share. They depend only on the seed and the patient's index. */
record Patient(
        String id,
        String sex,
        String firstName,
        String lastName,
        LocalDate birthDate,
        String facility,
        String payer,
        String memberId,
        Vocabulary.Diagnosis chronicDiagnosis) {
    private static final long ID_COUNT = 100_000_000;
    /** Coprime with {@link #ID_COUNT}, so that IDs are distinct and unordered. */
    private static final long ID_STRIDE = 61_803_399;

    static Patient create(long index, long seed, Vocabulary vocabulary) {
        SplittableRandom random = new SplittableRandom(new SplittableRandom(seed).nextLong() + index).split();
        boolean isFemale = random.nextDouble() < 0.53;
        String payer = CodeSets.PAYERS.draw(random);
        return new Patient(
                formatId("MRN", (index + 1) * ID_STRIDE % ID_COUNT, 8),
                random.nextInt(500) == 0 ? "U" : isFemale ? "F" : "M",
                (isFemale ? vocabulary.femaleNames() : vocabulary.maleNames()).draw(random),
                vocabulary.surnames().draw(random),
                ClinicData.FIRST_MONTH
                        .atDay(1)
                        .minusDays(
                                payer.equals("Medicare") ? random.nextInt(23_000, 35_000) : random.nextInt(1, 24_000)),
                CodeSets.FACILITIES.draw(random),
                payer,
                payer.equals("Self-pay") ? "" : formatId("W", random.nextInt(1_000_000_000), 9),
                vocabulary.diagnoses().draw(random));
    }

    String getFullName() {
        return firstName + " " + lastName;
    }

    void writeRow(TableWriter writer, Vocabulary vocabulary, SplittableRandom random) throws IOException {
        int cityIndex = (int) (300 * StrictMath.pow(random.nextDouble(), 3));
        writer.writeRow(
                id,
                firstName,
                lastName,
                birthDate,
                sex,
                CodeSets.RACES.draw(random),
                CodeSets.LANGUAGES.draw(random),
                random.nextInt(5) == 0
                        ? ""
                        : random.nextInt(100, 900)
                                + formatId("-", random.nextInt(1, 100), 2)
                                + formatId("-", random.nextInt(1, 10_000), 4),
                random.nextInt(1, 9999) + " " + vocabulary.surnames().draw(random) + " "
                        + CodeSets.STREET_TYPES.draw(random)
                        + (random.nextInt(4) == 0 ? ", Apt " + random.nextInt(1, 40) : ""),
                vocabulary.surnames().draw(new SplittableRandom(cityIndex)) + (cityIndex % 2 == 0 ? "ville" : " Park"),
                CodeSets.STATES.draw(random),
                60_001 + cityIndex * 3 + random.nextInt(3),
                random.nextInt(8) == 0
                        ? ""
                        : "(" + random.nextInt(201, 990) + ") " + random.nextInt(200, 1000)
                                + formatId("-", random.nextInt(10_000), 4),
                facility,
                payer,
                ClinicData.FIRST_MONTH.atDay(1).minusDays(random.nextInt(1, 4000)),
                random.nextInt(60) == 0 ? ClinicData.FIRST_MONTH.atDay(1).plusDays(random.nextInt(730)) : "");
    }
}
