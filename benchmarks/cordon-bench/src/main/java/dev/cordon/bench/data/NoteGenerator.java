package dev.cordon.bench.data;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Writes clinical notes: sentences of Zipf-distributed words, with measurements and doses among them.
 *
 * <p>No word is a name, a code or a single letter, and no phrase has more than five digits, so a note repeats no
 * distinctive value by accident.
 */
final class NoteGenerator {
    private static final int VOCABULARY_SIZE = 20_000;
    private static final int WORDS_PER_PHRASE = 40;
    private static final int WORDS_PER_SENTENCE = 14;
    private static final String COMMON_WORDS = """
            the and of with to patient was no for in is on at has pain history denies normal without reports left right
            were not stable acute chronic exam daily mild noted plan continue chest fever cough nausea severe improved
            follow after prior today blood heart lung abdomen edema dyspnea fatigue headache dizziness vomiting rash
            tolerated resolved worsening abnormal comfortable distress moderate bilateral tenderness swelling infection
            therapy surgery discharge admitted imaging negative positive diabetes hypertension asthma anemia pneumonia
            bleeding fall syncope sepsis stroke unstable intubated smoker tobacco alcohol anxiety depression insomnia
            allergy allergic penicillin wound fracture referral consult family mother father declined refused oxygen
            weakness numbness wheezing palpitations seizure confusion appetite weight exercise diet counseling""";
    private static final String[] PREFIXES = ("hyper hypo peri endo intra sub post pre anti poly dys para trans epi "
                    + "micro macro neo retro supra inter brady tachy hemi pseudo extra")
            .split(" ");
    private static final String[] ROOTS = ("cardi neur gastr hepat nephr derm oste arthr pulm vascul my angi cyst "
                    + "enter col bronch thromb lymph aden cephal chondr cyt fibr glyc hemat lip mening ocul ot phleb "
                    + "pneum ren rhin scler splen stern thorac trache ur ven")
            .split(" ");
    private static final String[] SUFFIXES = ("itis osis oma emia algia ectomy otomy opathy oplasty oscopy ogram al ic "
                    + "ous ar ia oid olysis ogenic otrophy ism")
            .split(" ");
    private static final String[] DRUGS =
            ("metformin lisinopril atorvastatin amlodipine metoprolol omeprazole losartan "
                            + "albuterol gabapentin sertraline furosemide warfarin amoxicillin prednisone oxycodone morphine "
                            + "heparin simvastatin atenolol azithromycin")
                    .split(" ");
    private static final String[] FREQUENCIES = {"daily", "twice daily", "nightly", "as needed"};
    private static final String[] LABS = {"potassium", "creatinine", "lactate", "albumin"};

    private final Zipf words;
    private final int meanNoteBytes;

    NoteGenerator(int meanNoteBytes) {
        this.meanNoteBytes = meanNoteBytes;
        Set<String> vocabulary = new LinkedHashSet<>(List.of(COMMON_WORDS.split("\\s+")));
        int termCount = PREFIXES.length * ROOTS.length * SUFFIXES.length;
        Permutation order = new Permutation(termCount, 0);
        for (int index = 0; vocabulary.size() < VOCABULARY_SIZE; index++) {
            int term = (int) order.apply(index);
            vocabulary.add(PREFIXES[term % PREFIXES.length]
                    + ROOTS[term / PREFIXES.length % ROOTS.length]
                    + SUFFIXES[term / PREFIXES.length / ROOTS.length]);
        }
        words = new Zipf(VOCABULARY_SIZE, new ArrayList<>(vocabulary)::get);
    }

    /**
     * Appends one note to {@code output}.
     *
     * @param mention text to include once, at a random position
     * @param labeledNumbers digits of the record's labeled numeric fields, which no phrase may repeat
     */
    void appendNote(
            StringBuilder output, SplittableRandom random, @Nullable String mention, List<String> labeledNumbers) {
        // The last word overshoots the target by about 6 bytes.
        int targetBytes = random.nextInt(meanNoteBytes / 2, meanNoteBytes * 3 / 2) - 6;
        int start = output.length();
        int mentionOffset = random.nextInt(targetBytes);
        boolean startsSentence = true;
        while (true) {
            int wordStart = output.length();
            output.append(words.draw(random));
            if (startsSentence) {
                output.setCharAt(wordStart, Character.toUpperCase(output.charAt(wordStart)));
            }
            if (random.nextInt(WORDS_PER_PHRASE) == 0) {
                String phrase = drawPhrase(random);
                if (labeledNumbers.stream().noneMatch(extractDigits(phrase)::contains)) {
                    output.append(' ').append(phrase);
                }
            }
            if (mention != null && output.length() - start >= mentionOffset) {
                output.append(' ').append(mention);
                mention = null;
            }
            if (output.length() - start >= targetBytes) {
                output.append('.');
                return;
            }
            startsSentence = random.nextInt(WORDS_PER_SENTENCE) == 0;
            output.append(startsSentence ? ". " : " ");
        }
    }

    static String extractDigits(String text) {
        StringBuilder digits = new StringBuilder();
        for (int index = 0; index < text.length(); index++) {
            if (Character.isDigit(text.charAt(index))) {
                digits.append(text.charAt(index));
            }
        }
        return digits.toString();
    }

    private static String drawPhrase(SplittableRandom random) {
        return switch (random.nextInt(10)) {
            case 0 -> "BP " + random.nextInt(90, 190) + "/" + random.nextInt(50, 100);
            case 1 -> "pulse " + random.nextInt(45, 160);
            case 2 -> "pain " + random.nextInt(10) + "/10";
            case 3 -> "glucose " + random.nextInt(60, 400);
            case 4 -> "temp " + random.nextInt(36, 41) + "." + random.nextInt(10);
            case 5 -> LABS[random.nextInt(LABS.length)] + " " + random.nextInt(7) + "." + random.nextInt(10);
            case 6 -> "for " + random.nextInt(2, 30) + (random.nextBoolean() ? " days" : " weeks");
            default ->
                DRUGS[random.nextInt(DRUGS.length)] + " " + 5 * random.nextInt(1, 100) + " mg "
                        + FREQUENCIES[random.nextInt(FREQUENCIES.length)];
        };
    }
}
