package dev.cordon.ingest.label.text;

import dev.cordon.ingest.label.text.Reading.Origin;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The texts that undoing notations and, in a labeled value, taking items give in any order, breadth first. */
final class Spellings {
    private static final int MAX_COUNT = 128;
    /** Each item of a value raises {@link #MAX_COUNT} by this, so that a long list is decoded to its end. */
    private static final int MAX_COUNT_PER_ITEM = 8;

    private static final long MAX_TOTAL_LENGTH = 64 << 20;
    private static final int MAX_ITEM_DEPTH = 16;
    private static final int MIN_FILLED_LENGTH = 5;
    private static final int MAX_LINEAR_COUNT = 16;

    /** The last step that produced a spelling. */
    private enum Step {
        DECODING,
        CUTTING,
        /** One whose result is not decoded further: {@link Escapes#maskLetters}, {@link Escapes#fillLetters} or {@link Identifiers}. */
        MASKING
    }

    /** @param piece the piece or whole text that {@code reading} is a spelling of */
    private record Spelling(Reading reading, String piece, int itemDepth, Step step) {}

    /** Empty while {@link #spellings} has at most {@link #MAX_LINEAR_COUNT}, since hashing a note costs a pass over it. */
    private final Set<Reading> knownReadings = new HashSet<>(0);

    /** The original, and then the others in order. */
    private final List<Spelling> spellings = new ArrayList<>();

    private final boolean isValue;
    private Spelling current;
    private int nextIndex = 1;
    private boolean hasEnded;
    private long remainingCount = MAX_COUNT - 1;
    private long totalLength;
    private boolean isIncomplete;

    /** @param isValue as in {@link Escapes#listDecodings} */
    Spellings(String original, boolean isValue) {
        this.isValue = isValue;
        current = new Spelling(new Reading(original, Origin.WHOLE), original, 0, Step.DECODING);
        addSpelling(current);
    }

    /** Whether all spellings were produced, so that {@link #rewind} repeats them. */
    boolean hasEnded() {
        return hasEnded;
    }

    void rewind() {
        current = spellings.getFirst();
        nextIndex = 1;
    }

    int getCount() {
        return spellings.size();
    }

    /** Adds the decodings of the current spelling. */
    void addDecodings() {
        Reading reading = current.reading();
        // A masked text has lost the letter case that decides whether an item enters the dictionary.
        Origin dictionaryOrigin = reading.origin() == Origin.ITEM ? Origin.WHOLE : reading.origin();
        int features = TextFeatures.findFeatures(reading.text());
        Escapes.maskLetters(reading.text(), features, isValue)
                .map(masked -> new Reading(
                        masked, reading.isOwnValueOnly() ? reading.origin().limitTo(Origin.GUESS) : dictionaryOrigin))
                .ifPresent(masked ->
                        addSpelling(new Spelling(masked, current.piece(), current.itemDepth(), Step.MASKING)));
        for (String filled : Escapes.fillLetters(reading.text(), isValue)) {
            // A short word with one guessed letter is too often an ordinary one.
            Origin origin =
                    isValue && filled.chars().filter(Character::isLetter).count() < MIN_FILLED_LENGTH
                            ? reading.origin().limitTo(Origin.GUESS)
                            : reading.origin();
            addSpelling(new Spelling(new Reading(filled, origin), current.piece(), current.itemDepth(), Step.MASKING));
        }
        isIncomplete = isIncomplete || Escapes.isUndecodable(reading.text(), features);
        addTexts(Escapes.listDecodings(reading.text(), features, isValue));
    }

    /** Adds other spellings of the current one. */
    void addTexts(List<String> texts) {
        for (String text : texts) {
            Reading decoded = new Reading(text, current.reading().origin());
            if (isKnown(decoded)) {
                continue;
            }
            if (remainingCount == 0 || totalLength > MAX_TOTAL_LENGTH) {
                isIncomplete = true;
            } else {
                addSpelling(new Spelling(decoded, current.piece(), current.itemDepth(), Step.DECODING));
                remainingCount--;
                totalLength += text.length();
            }
        }
    }

    /** Adds the {@link PossibleValues} of the current spelling of a value. */
    void addReadings(boolean isFreeText) {
        if (current.itemDepth() == MAX_ITEM_DEPTH) {
            return;
        }
        Reading parent = current.reading();
        for (Reading item : PossibleValues.listReadings(parent.text(), isCut(), isFreeText)) {
            Reading reading = new Reading(item.text(), item.origin().limitTo(parent.origin()));
            if (addSpelling(new Spelling(
                    reading, isCut() ? current.piece() : item.text(), current.itemDepth() + 1, Step.CUTTING))) {
                remainingCount += MAX_COUNT_PER_ITEM;
            }
        }
    }

    /** Adds the {@link Identifiers} of the current spelling of a value. */
    void addNumbers(List<Reading> numbers) {
        for (Reading number : numbers) {
            Reading reading = new Reading(
                    number.text(), number.origin().limitTo(current.reading().origin()));
            addSpelling(new Spelling(reading, current.piece(), current.itemDepth(), Step.MASKING));
        }
    }

    private boolean addSpelling(Spelling spelling) {
        if (isKnown(spelling.reading())) {
            return false;
        }
        spellings.add(spelling);
        while (spellings.size() > MAX_LINEAR_COUNT && knownReadings.size() < spellings.size()) {
            knownReadings.add(spellings.get(knownReadings.size()).reading());
        }
        return true;
    }

    private boolean isKnown(Reading reading) {
        if (spellings.size() > MAX_LINEAR_COUNT) {
            return knownReadings.contains(reading);
        }
        for (int index = 0; index < spellings.size(); index++) {
            Reading known = spellings.get(index).reading();
            if (known.origin() == reading.origin() && known.text().equals(reading.text())) {
                return true;
            }
        }
        return false;
    }

    /** Whether the current spelling has no further ones. The methods that add any must then not be called. */
    boolean isMasked() {
        return current.step() == Step.MASKING;
    }

    /** Whether the current spelling is a piece, or another spelling of a typed value. */
    boolean isCut() {
        return current.step() == Step.CUTTING;
    }

    String getCurrentPiece() {
        return current.piece();
    }

    Reading getCurrentReading() {
        return current.reading();
    }

    /** Moves to the next spelling. Returns null when none remains. */
    @Nullable
    String pollSpelling() {
        if (nextIndex == spellings.size()) {
            hasEnded = true;
            return null;
        }
        current = spellings.get(nextIndex++);
        return current.reading().text();
    }

    /** Whether the text may have a spelling that was not produced. */
    boolean isIncomplete() {
        return isIncomplete;
    }
}
