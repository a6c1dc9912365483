package dev.cordon.text;

import java.util.ArrayList;
import java.util.List;

/** Tokens as dictionary codes: the collector copies them without tracing references. */
final class EncodedTokens implements TokenSequence {
    private final String[] tokensByCode;
    private final int[] codes;
    /** Written so that the compiler keeps the loads of {@link #prefetchTokens}, which the copying methods repeat. */
    @SuppressWarnings("UnusedVariable")
    private int characterCount;

    EncodedTokens(TokenDictionary dictionary, int[] codes) {
        tokensByCode = dictionary.getTokens();
        this.codes = codes;
    }

    @Override
    public int getCount() {
        return codes.length;
    }

    @Override
    public String getToken(int index) {
        return tokensByCode[codes[index]];
    }

    /**
     * Reads every token's string and bytes. These loads overlap, where those of the job's loop would wait for each
     * other behind mispredicted branches.
     */
    @Override
    public void prefetchTokens() {
        int length = 0;
        for (int code : codes) {
            length += tokensByCode[code].length();
        }
        characterCount = length;
    }

    @Override
    public String[] toArray() {
        String[] array = new String[codes.length];
        int length = 0;
        for (int index = 0; index < array.length; index++) {
            String token = tokensByCode[codes[index]];
            length += token.length();
            array[index] = token;
        }
        characterCount = length;
        return array;
    }

    @Override
    public List<Object> toList() {
        List<Object> list = new ArrayList<>(codes.length);
        int length = 0;
        for (int code : codes) {
            String token = tokensByCode[code];
            length += token.length();
            list.add(token);
        }
        characterCount = length;
        return list;
    }
}
