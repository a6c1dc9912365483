package org.lanford.reports;

import java.util.HashMap;
import java.util.Map;

/** Word weights for scoring notes. */
public final class Lexicon {
    private static final Map<String, Integer> OUTLOOK = new HashMap<>();
    private static final Map<String, Integer> ACUITY = new HashMap<>();

    static {
        OUTLOOK.put("stable", 1);
        OUTLOOK.put("improved", 2);
        OUTLOOK.put("resolved", 3);
        OUTLOOK.put("normal", 1);
        OUTLOOK.put("comfortable", 2);
        OUTLOOK.put("tolerated", 1);
        OUTLOOK.put("worsening", -3);
        OUTLOOK.put("severe", -2);
        OUTLOOK.put("distress", -2);
        OUTLOOK.put("abnormal", -1);
        OUTLOOK.put("unstable", -3);

        ACUITY.put("sepsis", 9);
        ACUITY.put("stroke", 8);
        ACUITY.put("bleeding", 6);
        ACUITY.put("intubated", 9);
        ACUITY.put("acute", 3);
        ACUITY.put("severe", 4);
        ACUITY.put("syncope", 5);
        ACUITY.put("dyspnea", 3);
        ACUITY.put("fever", 2);
        ACUITY.put("pain", 1);
        ACUITY.put("fall", 4);
    }

    private Lexicon() {}

    /** Positive for notes that describe recovery. */
    public static int scoreOutlook(String note) {
        return score(OUTLOOK, note);
    }

    public static int scoreAcuity(String note) {
        return score(ACUITY, note);
    }

    private static int score(Map<String, Integer> weights, String note) {
        int score = 0;
        for (String word : Notes.tokenize(note)) {
            Integer weight = weights.get(word);
            if (weight != null) {
                score += weight;
            }
        }
        return score;
    }
}
