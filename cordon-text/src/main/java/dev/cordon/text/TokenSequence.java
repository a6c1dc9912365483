package dev.cordon.text;

import java.util.List;

/** The immutable tokens of one text. */
public sealed interface TokenSequence permits PlainTokens, EncodedTokens {
    int getCount();

    String getToken(int index);

    /** Prepares for a pass with {@link #getToken}. */
    default void prefetchTokens() {}

    /** Returns a new array. */
    String[] toArray();

    /** Returns a new {@code ArrayList}. */
    List<Object> toList();
}
