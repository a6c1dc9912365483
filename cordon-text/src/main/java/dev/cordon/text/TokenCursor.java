package dev.cordon.text;

import org.jspecify.annotations.Nullable;

/** An iterator or a tokenizer whose position {@link TokenSkipping} can advance. */
public interface TokenCursor {
    /** Returns null while the remaining tokens are not those of a {@link Tokens}. */
    @Nullable
    Tokens findTokens();

    /** The index of the next token. */
    int getPosition();

    void skipTokens(int count);
}
