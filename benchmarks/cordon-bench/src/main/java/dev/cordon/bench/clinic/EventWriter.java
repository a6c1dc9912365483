package dev.cordon.bench.clinic;

import static dev.cordon.bench.clinic.CodeSets.formatId;

import com.google.common.io.Closer;
import dev.cordon.bench.clinic.Vocabulary.Diagnosis;
import java.io.Closeable;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Period;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;

/** Writes one period's file of each event table: the encounters, and the rows that refer to them. */
final class EventWriter implements Closeable {
    private static final DateTimeFormatter SQL_TIME = DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss", Locale.ROOT);
    private static final DateTimeFormatter ISO_TIME = DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss", Locale.ROOT);
    private static final DateTimeFormatter US_DATE = DateTimeFormatter.ofPattern("MM/dd/uuuu", Locale.ROOT);

    private record Encounter(
            long index, String id, Patient patient, String facility, String provider, LocalDateTime admitTime) {
        int getAgeYears() {
            return Period.between(patient.birthDate(), admitTime.toLocalDate()).getYears();
        }
    }

    private final Vocabulary vocabulary;
    private final SplittableRandom random;
    private final Closer closer = Closer.create();
    private final TableWriter encounters;
    private final TableWriter diagnoses;
    private final TableWriter medications;
    private final TableWriter labResults;
    private final TableWriter claims;
    private final TableWriter notes;

    /** @param hasLabels whether the encounters have a label column */
    EventWriter(Path directory, String suffix, Vocabulary vocabulary, SplittableRandom random, boolean hasLabels)
            throws IOException {
        this.vocabulary = vocabulary;
        this.random = random;
        encounters = closer.register(new TableWriter(ClinicTable.ENCOUNTERS, directory, suffix, random, hasLabels));
        diagnoses = closer.register(new TableWriter(ClinicTable.DIAGNOSES, directory, suffix, random));
        medications = closer.register(new TableWriter(ClinicTable.MEDICATIONS, directory, suffix, random));
        labResults = closer.register(new TableWriter(ClinicTable.LAB_RESULTS, directory, suffix, random));
        claims = closer.register(new TableWriter(ClinicTable.CLAIMS, directory, suffix, random));
        notes = closer.register(new TableWriter(ClinicTable.NOTES, directory, suffix, random));
    }

    void writeEvents(long index, Patient patient, LocalDateTime admitTime) throws IOException {
        Encounter encounter = new Encounter(
                index,
                formatId("E", index, 10),
                patient,
                hasChance(0.7) ? patient.facility() : CodeSets.FACILITIES.draw(random),
                CodeSets.PROVIDERS.draw(random),
                admitTime);
        Diagnosis primary = hasChance(0.4) ? patient.chronicDiagnosis() : drawDiagnosis();
        double charge = writeEncounter(encounter, primary);
        for (int sequence = 1, count = random.nextInt(1, 4); sequence <= count; sequence++) {
            writeDiagnosis(encounter, sequence, sequence == 1 ? primary : drawDiagnosis());
        }
        for (int count = random.nextInt(3); count > 0; count--) {
            writeMedication(encounter, index * 2 + count);
        }
        for (int count = random.nextInt(7); count > 0; count--) {
            writeLabResult(encounter, index * 6 + count);
        }
        for (int count = hasChance(0.03) ? 0 : hasChance(0.03) ? 2 : 1; count > 0; count--) {
            writeClaim(encounter, index * 2 + count, primary, charge);
        }
        if (hasChance(0.02)) {
            writeNote(encounter);
        }
    }

    /** Returns the total charge. */
    private double writeEncounter(Encounter encounter, Diagnosis primary) throws IOException {
        String type = CodeSets.ENCOUNTER_TYPES.draw(random);
        double medianMinutes = switch (type) {
            case "INPATIENT" -> 5000;
            case "OBSERVATION" -> 1300;
            case "EMERGENCY" -> 210;
            default -> 35;
        };
        double minutes = drawLogNormal(medianMinutes, 0.7);
        double charge = drawLogNormal(120 + minutes * 4, 0.5);
        boolean isAcute = medianMinutes > 100;
        boolean hasVitals = !type.equals("TELEHEALTH") && hasChance(0.9);
        encounters.writeRow(
                encounter.id(),
                encounter.patient().id(),
                encounter.facility(),
                type.equals("EMERGENCY")
                        ? "Emergency"
                        : type.equals("INPATIENT") && hasChance(0.15) ? "ICU" : CodeSets.DEPARTMENTS.draw(random),
                type,
                SQL_TIME.format(encounter.admitTime()),
                hasChance(0.04) ? "" : SQL_TIME.format(encounter.admitTime().plusSeconds((long) (minutes * 60))),
                encounter.provider(),
                encounter.getAgeYears(),
                isAcute ? random.nextInt(1, 6) : "",
                primary.code(),
                isAcute ? CodeSets.DISPOSITIONS.draw(random) : hasChance(0.5) ? "HOME" : "",
                encounter.patient().payer(),
                hasVitals ? round(drawLogNormal(126, 0.15), 0) : "",
                hasVitals ? round(drawLogNormal(77, 0.14), 0) : "",
                hasVitals ? round(drawLogNormal(79, 0.19), 0) : "",
                hasVitals ? round(drawLogNormal(16.5, 0.2), 0) : "",
                hasVitals && hasChance(0.85) ? round(drawLogNormal(36.9, 0.017), 1) : "",
                hasVitals && hasChance(0.7) ? round(drawLogNormal(28, 0.22), 1) : "",
                round(charge, 2),
                drawPhrase(CodeSets.ENCOUNTER_COMMENTS, encounter));
        return charge;
    }

    private void writeDiagnosis(Encounter encounter, int sequence, Diagnosis diagnosis) throws IOException {
        diagnoses.writeRow(
                encounter.id(),
                encounter.patient().id(),
                encounter.facility(),
                encounter.admitTime().toLocalDate(),
                sequence,
                diagnosis.code(),
                diagnosis.description(),
                CodeSets.DIAGNOSIS_TYPES.draw(random),
                CodeSets.PRESENT_ON_ADMISSION.draw(random),
                encounter.provider());
    }

    private void writeMedication(Encounter encounter, long orderNumber) throws IOException {
        CodeSets.Drug drug = CodeSets.DRUGS.draw(random);
        medications.writeRow(
                formatId("RX", orderNumber, 10),
                encounter.id(),
                encounter.patient().id(),
                encounter.facility(),
                ISO_TIME.format(
                        encounter.admitTime().plusMinutes(random.nextInt(90)).withSecond(0)),
                drug.name(),
                drug.drugClass(),
                drug.dose() * (1 << random.nextInt(3)),
                drug.unit(),
                drug.route(),
                random.nextInt(1, 5),
                hasChance(0.15) ? null : List.of(3, 5, 7, 10, 14, 30, 30, 90).get(random.nextInt(8)),
                hasChance(0.6) ? 0 : random.nextInt(1, 6),
                hasChance(0.85),
                round(drawLogNormal(18, 1.1), 2),
                encounter.provider(),
                drawPhrase(CodeSets.INSTRUCTIONS, encounter));
    }

    private void writeLabResult(Encounter encounter, long resultNumber) throws IOException {
        CodeSets.LabTest test = CodeSets.LAB_TESTS.draw(random);
        double low = Double.parseDouble(test.low());
        double high = Double.parseDouble(test.high());
        double value = drawLogNormal((low + high) / 2, (high - low) / (high + low) * (hasChance(0.1) ? 1.8 : 0.7));
        double margin = (high - low) / 2;
        String flag = value > high
                ? value > high + margin ? "HH" : "H"
                : value >= low ? "" : value < low - margin ? "LL" : "L";
        String status = CodeSets.LAB_STATUSES.draw(random);
        boolean hasValue = !status.equals("CANCELLED") && hasChance(0.995);
        boolean isStat = hasChance(0.25);
        LocalDateTime collected =
                encounter.admitTime().plusMinutes(random.nextInt(120)).withSecond(0);
        labResults.writeRow(
                formatId("L", resultNumber, 11),
                encounter.id(),
                encounter.patient().id(),
                encounter.facility(),
                ISO_TIME.format(collected),
                hasValue ? ISO_TIME.format(collected.plusMinutes((long) drawLogNormal(isStat ? 42 : 160, 0.6))) : "",
                test.code(),
                test.name(),
                hasValue ? value < 0.01 ? "<0.01" : round(value, test.scale()) : hasChance(0.4) ? "HEMOLYZED" : "",
                test.unit(),
                test.low(),
                test.high(),
                hasValue ? flag : "",
                isStat ? "STAT" : "ROUTINE",
                status,
                drawPhrase(CodeSets.LAB_COMMENTS, encounter));
    }

    private void writeClaim(Encounter encounter, long claimNumber, Diagnosis primary, double billed)
            throws IOException {
        String status = CodeSets.CLAIM_STATUSES.draw(random);
        boolean isPending = status.equals("PENDING");
        boolean isDenied = status.equals("DENIED");
        double allowed = isDenied ? 0 : billed * random.nextDouble(0.3, 0.8);
        double patientAmount = allowed * random.nextInt(3) / 10;
        LocalDate serviceDate = encounter.admitTime().toLocalDate();
        LocalDate submittedDate = serviceDate.plusDays((long) drawLogNormal(6, 0.9));
        claims.writeRow(
                formatId("C", claimNumber, 10),
                encounter.id(),
                encounter.patient().id(),
                encounter.patient().memberId(),
                encounter.facility(),
                encounter.provider(),
                encounter.patient().payer(),
                US_DATE.format(serviceDate),
                US_DATE.format(submittedDate),
                isPending || isDenied ? "" : US_DATE.format(submittedDate.plusDays((long) drawLogNormal(24, 0.6))),
                CodeSets.PROCEDURES.draw(random),
                primary.code(),
                hasChance(0.9) ? 1 : random.nextInt(2, 6),
                round(billed, 2),
                isPending ? "" : round(allowed, 2),
                isPending ? "" : round((allowed - patientAmount) * (status.equals("PARTIAL") ? 0.6 : 1), 2),
                isPending || isDenied ? "" : round(patientAmount, 2),
                status,
                isDenied ? CodeSets.DENIAL_CODES.draw(random) : "",
                drawPhrase(CodeSets.CLAIM_REMARKS, encounter));
    }

    /** Keeps one note's headings and half of its sentences, and takes the rest from others, so that no text repeats. */
    private void writeNote(Encounter encounter) throws IOException {
        StringBuilder text = new StringBuilder();
        for (String sentence : drawNote()) {
            if (isHeading(sentence)) {
                text.append(' ').append(sentence).append("  ");
                if (sentence.startsWith("HISTORY OF")) {
                    text.append(hasChance(0.6) ? encounter.patient().getFullName() : "The patient");
                    text.append(" is a ").append(encounter.getAgeYears()).append("-year-old. ");
                }
            } else {
                List<String> otherNote = drawNote();
                String other = otherNote.get(random.nextInt(otherNote.size()));
                text.append(isHeading(other) || hasChance(0.5) ? sentence : other)
                        .append(' ');
            }
        }
        notes.writeRow(
                formatId("N", encounter.index(), 9),
                encounter.id(),
                encounter.patient().id(),
                encounter.facility(),
                encounter.provider(),
                SQL_TIME.format(
                        encounter.admitTime().plusMinutes(random.nextInt(300)).withSecond(0)),
                CodeSets.NOTE_TYPES.draw(random),
                text.toString().strip());
    }

    private static boolean isHeading(String sentence) {
        return sentence.chars().noneMatch(Character::isLowerCase);
    }

    private List<String> drawNote() {
        return vocabulary.notes().get(random.nextInt(vocabulary.notes().size()));
    }

    private Diagnosis drawDiagnosis() {
        return vocabulary.diagnoses().draw(random);
    }

    private String drawPhrase(Distribution<String> phrases, Encounter encounter) {
        return phrases.draw(random).replace("@", encounter.patient().getFullName());
    }

    /** Sums three uniform variates, which gives the same bytes on every JDK, unlike {@code nextGaussian}. */
    private double drawLogNormal(double median, double sigma) {
        return median
                * StrictMath.exp(sigma * 2 * (random.nextDouble() + random.nextDouble() + random.nextDouble() - 1.5));
    }

    private boolean hasChance(double probability) {
        return random.nextDouble() < probability;
    }

    private static BigDecimal round(double value, int scale) {
        return new BigDecimal(value).setScale(scale, RoundingMode.HALF_UP);
    }

    @Override
    public void close() throws IOException {
        closer.close();
    }
}
