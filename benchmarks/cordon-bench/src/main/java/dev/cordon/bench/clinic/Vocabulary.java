package dev.cordon.bench.clinic;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVRecord;

/**
 * The names, diagnoses and notes that the tables draw from.
 *
 * @param notes each note as its headings and sentences
 */
public record Vocabulary(
        Distribution<String> surnames,
        Distribution<String> femaleNames,
        Distribution<String> maleNames,
        Distribution<Diagnosis> diagnoses,
        List<List<String>> notes) {
    record Diagnosis(String code, String description) {}

    /** The most frequent diagnoses, in order. The others follow in a seeded order. */
    private static final List<String> FREQUENT_CODES = splitWords(
            "I10 E119 E785 Z0000 J069 M545 K219 F419 F329 N390 I2510 J449 I4891 I509 E669 N183 J189 R079 J45909 E039"
                    + " A419 N179 R109 D649 F17210 G4733 I639 I214 J111 C50919 C3490 F1120 K7460 F0390 E1122 I739");

    /** The census rounds the share of rare names to 0. */
    private static final double MIN_NAME_PERCENT = 0.0002;

    private static final List<String> SYLLABLES = splitWords(
            "al ber can dor el fin gar hol is jen kor lan mar nor ol per quin ros sal ton ul ver wil yar zel");

    /** Reads the five gzipped CSV files that docs/clinic-data.md lists. */
    public static Vocabulary read(Path directory) throws IOException {
        return new Vocabulary(
                readNames(directory.resolve("surnames.csv.gz")),
                readNames(directory.resolve("female-first-names.csv.gz")),
                readNames(directory.resolve("male-first-names.csv.gz")),
                rankDiagnoses(readRecords(directory.resolve("icd-10-cm.csv.gz")).stream()
                        .map(row -> new Diagnosis(row.get(0), row.get(1)))
                        .toList()),
                readRecords(directory.resolve("notes.csv.gz")).stream()
                        .map(row -> Stream.of(row.get(1).split("\\s*\\R\\s*|(?<=[a-z]{3}\\.) +"))
                                .filter(sentence -> !sentence.isBlank())
                                .toList())
                        .toList());
    }

    /** Makes up a vocabulary in which, as in a real one, names and diagnoses are also words of notes and of code. */
    public static Vocabulary invent() {
        List<String> conditions = splitWords("cough fever nausea fatigue headache dizziness hypertension diabetes"
                + " asthma pneumonia depression anemia sepsis fracture infection swelling");
        List<String> sites = splitWords("chest knee back shoulder abdomen ankle neck wrist");
        List<Diagnosis> diagnoses = new ArrayList<>();
        Stream.concat(
                        FREQUENT_CODES.stream(),
                        IntStream.range(0, 20_000)
                                .mapToObj(index -> (char) ('A' + index % 20) + Integer.toString(10_000 + index * 4)))
                .forEach(code -> {
                    int index = diagnoses.size();
                    String condition = capitalize(conditions.get(index % conditions.size()));
                    diagnoses.add(new Diagnosis(
                            code,
                            index < conditions.size()
                                    ? condition
                                    : condition + " of " + sites.get(index / 16 % sites.size())
                                            + (index % 7 == 0 ? " " : ", ") + inventWord(index / 128) + " type"));
                });
        return new Vocabulary(
                inventNames(
                        "Smith White Young King Hill Green Ward Price Long Day Fields Page Rice English Lane Case Key"
                                + " Line Low High Home Good Well Back Ray Weeks Couch Payer Status Block",
                        60_000),
                inventNames("Mary May April June Hope Grace Rose Faith Joy Dawn Ana", 4000),
                inventNames("James Mark Will Bill Max Frank Grant Ray Guy Chance Ed", 1200),
                rankDiagnoses(diagnoses),
                inventNotes(conditions, sites));
    }

    private static List<List<String>> inventNotes(List<String> conditions, List<String> sites) {
        List<String> templates = List.of(
                "The patient reports %s and %s pain for %d weeks.",
                "She denies %s, shortness of breath, or %s pain in the last %d days.",
                "He has a history of %s, and will return for an x-ray of the %s in %d days.",
                "No %s is noted, and the %s is tender at %d out of 10.",
                "For %s with %s pain, we will start ibuprofen %d00 mg twice a day and follow up at home.",
                "Former smoker with %s, who had a fall on the %s %d months ago and is doing well.");
        Random random = new Random(1);
        List<List<String>> notes = new ArrayList<>();
        while (notes.size() < 100) {
            List<String> note = new ArrayList<>();
            for (String heading : List.of(
                    "CHIEF COMPLAINT",
                    "HISTORY OF PRESENT ILLNESS",
                    "PHYSICAL EXAM",
                    "RESULTS",
                    "ASSESSMENT AND PLAN")) {
                note.add(heading);
                for (int count = random.nextInt(3, 14); count > 0; count--) {
                    note.add(String.format(
                            Locale.ROOT,
                            templates.get(random.nextInt(templates.size())),
                            conditions.get(random.nextInt(conditions.size())),
                            sites.get(random.nextInt(sites.size())),
                            random.nextInt(2, 9)));
                }
            }
            notes.add(note);
        }
        return notes;
    }

    private static Distribution<String> inventNames(String ordinaryWords, int inventedCount) {
        List<String> names = Stream.concat(
                        splitWords(ordinaryWords).stream(),
                        IntStream.range(0, inventedCount).mapToObj(index -> capitalize(inventWord(index))))
                .toList();
        return new Distribution<>(names, rank -> 1.0 / (rank + 10));
    }

    private static String inventWord(int index) {
        StringBuilder word = new StringBuilder();
        for (int rest = index + SYLLABLES.size(); rest > 0; rest /= SYLLABLES.size()) {
            word.append(SYLLABLES.get(rest % SYLLABLES.size()));
        }
        return word.toString();
    }

    private static Distribution<Diagnosis> rankDiagnoses(List<Diagnosis> diagnoses) {
        List<Diagnosis> ranked = new ArrayList<>(diagnoses);
        Collections.shuffle(ranked, new Random(1));
        ranked.sort(
                Comparator.comparing(diagnosis -> FREQUENT_CODES.indexOf(diagnosis.code()), Integer::compareUnsigned));
        return Distribution.ofZipf(ranked);
    }

    private static Distribution<String> readNames(Path file) throws IOException {
        List<CSVRecord> rows = readRecords(file);
        return new Distribution<>(
                rows.stream().map(row -> capitalize(row.get(0))).toList(),
                index -> Math.max(
                        MIN_NAME_PERCENT, Double.parseDouble(rows.get(index).get(1))));
    }

    private static List<CSVRecord> readRecords(Path file) throws IOException {
        try (Reader reader = new InputStreamReader(new GZIPInputStream(Files.newInputStream(file)), UTF_8)) {
            return CSVFormat.RFC4180.parse(reader).stream().skip(1).toList();
        }
    }

    private static List<String> splitWords(String words) {
        return List.of(words.split(" "));
    }

    private static String capitalize(String word) {
        return word.substring(0, 1).toUpperCase(Locale.ROOT) + word.substring(1).toLowerCase(Locale.ROOT);
    }
}
