package dev.cordon.ingest.label;

import java.nio.charset.StandardCharsets;

/** The labeled values, as the entries that {@link NormalizedText#addEntries} derives from them. */
public interface Dictionary {
    boolean containsEntry(long entry);

    /** Returns 0 only when the entry is absent, and otherwise 1: a number, so that callers need no branch. */
    default int probeFilter(long entry) {
        return containsEntry(entry) ? 1 : 0;
    }

    /** Whether {@code text} contains a distinctive value. */
    default boolean matchesText(String text) {
        return normalizeText(text).containsValue(this);
    }

    /** Whether {@code text} equals a labeled value that is not distinctive, or a word of a match_words column. */
    default boolean equalsShortValue(String text) {
        NormalizedText normalized = normalizeText(text);
        return containsEntry(normalized.hashForCode(0, normalized.getTokenCount()));
    }

    private static NormalizedText normalizeText(String text) {
        NormalizedText normalized = new NormalizedText();
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        normalized.setText(bytes, 0, bytes.length, StandardCharsets.UTF_8);
        return normalized;
    }
}
