package dev.cordon.text;

import java.util.ArrayList;
import java.util.List;

/** The immutable tokens of one text, as dictionary codes: the collector copies them without tracing references. */
public final class TokenSequence {
    private final String[] tokensByCode;
    private final int[] codes;
    /** Written so that the compiler keeps the loads of {@link #prefetchTokens}, which the copying methods repeat. */
    @SuppressWarnings("UnusedVariable")
    private int characterCount;

    TokenSequence(TokenDictionary dictionary, int[] codes) {
        tokensByCode = dictionary.getTokens();
        this.codes = codes;
    }

    public int getCount() {
        return codes.length;
    }

    public String getToken(int index) {
        return tokensByCode[codes[index]];
    }

    /**
     * Reads every token's string and bytes. These loads overlap, where those of the job's loop would wait for each
     * other behind mispredicted branches.
     */
    void prefetchTokens() {
        int length = 0;
        for (int code : codes) {
            length += tokensByCode[code].length();
        }
        characterCount = length;
    }

    String[] toArray() {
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

    List<Object> toList() {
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
