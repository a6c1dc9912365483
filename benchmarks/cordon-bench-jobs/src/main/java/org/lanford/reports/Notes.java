package org.lanford.reports;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Text utilities for clinical notes. */
public final class Notes {
    private Notes() {}

    /** Returns the runs of letters in {@code note}, in lower case. */
    public static List<String> tokenize(String note) {
        List<String> words = new ArrayList<>();
        StringBuilder word = new StringBuilder();
        for (int i = 0; i < note.length(); i++) {
            char c = note.charAt(i);
            if (Character.isLetter(c)) {
                word.append(Character.toLowerCase(c));
            } else if (word.length() > 0) {
                words.add(word.toString());
                word.setLength(0);
            }
        }
        if (word.length() > 0) {
            words.add(word.toString());
        }
        return words;
    }

    public static int countMatches(Pattern pattern, String note) {
        Matcher matcher = pattern.matcher(note);
        int count = 0;
        while (matcher.find()) {
            count++;
        }
        return count;
    }

    /** Estimates syllables as runs of vowels. */
    public static int countSyllables(String word) {
        int count = 0;
        boolean previousIsVowel = false;
        for (int i = 0; i < word.length(); i++) {
            boolean isVowel = "aeiouy".indexOf(word.charAt(i)) >= 0;
            if (isVowel && !previousIsVowel) {
                count++;
            }
            previousIsVowel = isVowel;
        }
        return Math.max(count, 1);
    }

    /** Returns the Flesch-Kincaid grade level. */
    public static double computeGradeLevel(String note) {
        int sentenceCount = 1;
        for (int i = note.indexOf(". "); i >= 0; i = note.indexOf(". ", i + 1)) {
            sentenceCount++;
        }
        List<String> words = tokenize(note);
        if (words.isEmpty()) {
            return 0;
        }
        int syllableCount = 0;
        for (String word : words) {
            syllableCount += countSyllables(word);
        }
        return 0.39 * words.size() / sentenceCount + 11.8 * syllableCount / words.size() - 15.59;
    }
}
