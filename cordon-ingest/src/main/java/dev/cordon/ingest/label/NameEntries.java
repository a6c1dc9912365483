package dev.cordon.ingest.label;

import dev.cordon.ingest.label.dictionary.ValueMatcher;
import dev.cordon.ingest.label.entry.Entries;
import dev.cordon.ingest.label.text.NormalizedText;
import dev.cordon.ingest.label.text.PersonNames;
import dev.cordon.ingest.label.text.Subject;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** Derives the dictionary entries of the {@link PersonNames} in the labeled values of one record at a time. */
final class NameEntries {
    /** A middle name or a suffix may be the column between a given name and a surname. */
    private static final int MAX_FIELD_DISTANCE = 2;

    /** A field with more words is a whole name. */
    private static final int MAX_PART_WORDS = 2;

    /** Two words of two letters are too often a phrase such as "to do". */
    private static final int MIN_PAIR_LENGTH = 5;

    private record Word(long key, int length, int field) {}

    private final NormalizedText text = new NormalizedText();

    /** The words of the record's earlier fields that may be a part of a name. */
    private final List<Word> parts = new ArrayList<>();

    void startRecord() {
        parts.clear();
    }

    /** Gives the entries that make each of {@code words} an own value. */
    void listOwnEntries(List<String> words, boolean countsInPublicFields, long[] subjectKeys, LongConsumer entries) {
        for (int index = 0; index < words.size(); index++) {
            text.setValue(words.get(index));
            int flag = countsInPublicFields && isOuterWord(words, index) ? Entries.OWN_VALUE : Entries.SHORT_VALUE;
            for (long subjectKey : subjectKeys) {
                if (subjectKey != Subject.NO_KEY) {
                    entries.accept(Entries.combineKeys(text.computeKey(), subjectKey) | flag);
                    listMarkers(entries);
                }
            }
        }
    }

    /** Only these count in public fields. An inner word is also the state of "Boston, Massachusetts, US". */
    static boolean isOuterWord(List<String> words, int index) {
        return index == 0 || index == words.size() - 1;
    }

    /** Gives the entries, with {@code flag}, of each pair of {@code words}, and of each word after a title. */
    void listEntries(List<String> words, int flag, LongConsumer entries) {
        List<Word> earlier = new ArrayList<>();
        for (String spelling : words) {
            Word word = readWord(spelling, 0);
            listMarkers(entries);
            entries.accept(PersonNames.computeTitledKey(word.key()) | flag);
            earlier.forEach(other -> listPair(word, other, flag, entries));
            earlier.add(word);
        }
    }

    /** Gives the entries that pair {@code words}, which are all of {@code field}, with those of the fields just before it. */
    void listFieldPairs(List<String> words, int field, LongConsumer entries) {
        if (words.size() > MAX_PART_WORDS) {
            return;
        }
        parts.removeIf(part -> part.field() < field - MAX_FIELD_DISTANCE);
        for (String spelling : words) {
            Word word = readWord(spelling, field);
            for (Word part : parts) {
                if (part.field() < field) {
                    listPair(word, part, Entries.VALUE, entries);
                }
            }
            parts.add(word);
        }
    }

    private Word readWord(String spelling, int field) {
        text.setValue(spelling);
        return new Word(text.computeKey(), text.getLength(), field);
    }

    /** A search looks for pairs only among the words that are someone's own value. */
    private void listMarkers(LongConsumer entries) {
        ValueMatcher.addEntries(text, 0, text.getTokenCount(), Entries.OWN_VALUE | Entries.MARKER, entries);
    }

    private static void listPair(Word word, Word other, int flag, LongConsumer entries) {
        if (word.length() + other.length() >= MIN_PAIR_LENGTH && word.key() != other.key()) {
            entries.accept(PersonNames.computePairKey(word.key(), other.key()) | flag);
        }
    }
}
