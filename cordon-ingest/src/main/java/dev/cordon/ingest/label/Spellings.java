package dev.cordon.ingest.label;

import dev.cordon.ingest.label.Reading.Origin;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The texts that undoing notations and, in a labeled value, taking items give in any order, breadth first. */
final class Spellings {
    private static final int MAX_COUNT = 128;
    /** Each item of a value raises {@link #MAX_COUNT} by this, so that a long list is decoded to its end. */
    private static final int MAX_COUNT_PER_ITEM = 8;

    private static final long MAX_TOTAL_LENGTH = 64 << 20;
    private static final int MAX_ITEM_DEPTH = 16;

    /** @param isMasked whether this is a result of {@link Escapes#maskLetters}, which is not decoded further */
    private record Spelling(Reading reading, int itemDepth, boolean isMasked) {}

    private final Map<String, Origin> originsByText = new HashMap<>();
    /** Apart from {@link #originsByText}, since a key in lower case enters the dictionary and an equal element does not. */
    private final Set<Reading> keyReadings = new HashSet<>();

    private final Queue<Spelling> pending = new ArrayDeque<>();
    private final boolean isValue;
    private Spelling current;
    private long remainingCount = MAX_COUNT - 1;
    private long totalLength;
    private boolean isIncomplete;

    /** @param isValue as in {@link Escapes#listDecodings} */
    Spellings(String original, boolean isValue) {
        this.isValue = isValue;
        current = new Spelling(new Reading(original, Origin.WHOLE), 0, false);
        originsByText.put(original, Origin.WHOLE);
    }

    /** Adds the decodings of the current spelling. */
    void addDecodings() {
        if (current.isMasked()) {
            return;
        }
        Reading reading = current.reading();
        // A masked text has lost the letter case that decides whether an item enters the dictionary.
        Origin dictionaryOrigin = reading.origin().isKey() ? reading.origin() : Origin.WHOLE;
        Escapes.maskLetters(reading.text(), isValue)
                .map(masked -> new Reading(
                        masked, reading.isOwnValueOnly() ? reading.origin().limitTo(Origin.GUESS) : dictionaryOrigin))
                .ifPresent(masked -> addSpelling(new Spelling(masked, current.itemDepth(), true)));
        isIncomplete = isIncomplete || Escapes.isUndecodable(reading.text());
        for (String text : Escapes.listDecodings(reading.text(), isValue)) {
            Reading decoded = new Reading(text, reading.origin());
            if (isKnown(decoded)) {
                continue;
            }
            if (remainingCount == 0 || totalLength > MAX_TOTAL_LENGTH) {
                isIncomplete = true;
            } else {
                addSpelling(new Spelling(decoded, current.itemDepth(), false));
                remainingCount--;
                totalLength += text.length();
            }
        }
    }

    /** Adds the {@link PossibleValues} of the current spelling of a value. */
    void addReadings() {
        if (current.isMasked() || current.itemDepth() == MAX_ITEM_DEPTH) {
            return;
        }
        Reading parent = current.reading();
        PossibleValues.listReadings(parent.text()).forEach(item -> {
            Reading reading = new Reading(item.text(), item.origin().limitTo(parent.origin()));
            if (addSpelling(new Spelling(reading, current.itemDepth() + 1, false))) {
                remainingCount += MAX_COUNT_PER_ITEM;
            }
        });
    }

    /** A text is produced again if it turns out to have a more certain origin. */
    private boolean isKnown(Reading reading) {
        if (reading.origin().isKey()) {
            return keyReadings.contains(reading);
        }
        return originsByText.get(reading.text()) instanceof Origin origin && origin.compareTo(reading.origin()) <= 0;
    }

    private boolean addSpelling(Spelling spelling) {
        if (isKnown(spelling.reading())) {
            return false;
        }
        if (spelling.reading().origin().isKey()) {
            keyReadings.add(spelling.reading());
        } else {
            originsByText.put(spelling.reading().text(), spelling.reading().origin());
        }
        return pending.add(spelling);
    }

    Reading getCurrentReading() {
        return current.reading();
    }

    /** Moves to the next spelling. Returns null when none remains. */
    @Nullable
    String pollSpelling() {
        if (pending.isEmpty()) {
            return null;
        }
        current = pending.remove();
        return current.reading().text();
    }

    /** Whether the text may have a spelling that was not produced. */
    boolean isIncomplete() {
        return isIncomplete;
    }
}
