package dev.cordon.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Tokens as the strings that were cut from the text. They are adjacent in memory, so a pass reads them sequentially, but
 * they take about 15 times the memory of {@link EncodedTokens}.
 */
final class PlainTokens implements TokenSequence {
    /** A reference, a string and the header of its array. */
    static final int TOKEN_BYTES = 48;

    private final String[] tokens;

    PlainTokens(String[] tokens) {
        this.tokens = tokens;
    }

    @Override
    public int getCount() {
        return tokens.length;
    }

    @Override
    public String getToken(int index) {
        return tokens[index];
    }

    @Override
    public String[] toArray() {
        return tokens.clone();
    }

    @Override
    public List<Object> toList() {
        return new ArrayList<>(Arrays.asList(tokens));
    }
}
