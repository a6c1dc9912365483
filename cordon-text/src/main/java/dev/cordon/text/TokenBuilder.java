package dev.cordon.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Takes the place of a {@link StringBuilder} that stays in its method and receives only characters. Its strings come from
 * the block's {@link TokenDictionary}, so a token that was seen before is neither allocated nor hashed.
 */
public final class TokenBuilder {
    private static final int INITIAL_CAPACITY = 32;
    private static final int LAST_LATIN_1 = 0xff;
    /** A builder that made this many strings is in a loop, where a dictionary lookup repays finding the dictionary. */
    private static final int STRINGS_BEFORE_SHARING = 3;

    private byte[] bytes = new byte[INITIAL_CAPACITY];
    private int length;
    /** Holds the text in place of {@link #bytes} while it is not Latin-1. */
    private @Nullable StringBuilder wideText;

    private int stringCount;
    private @Nullable ResultTable table;

    public TokenBuilder() {}

    public TokenBuilder(int capacity) {
        if (capacity < 0) {
            throw new NegativeArraySizeException(Integer.toString(capacity));
        }
    }

    public TokenBuilder append(char character) {
        if (character > LAST_LATIN_1 || wideText != null) {
            widenText().append(character);
        } else {
            if (length == bytes.length) {
                bytes = Arrays.copyOf(bytes, Math.multiplyExact(2, length));
            }
            bytes[length] = (byte) character;
        }
        length++;
        return this;
    }

    public int length() {
        return length;
    }

    public boolean isEmpty() {
        return length == 0;
    }

    public void setLength(int newLength) {
        if (newLength == 0) {
            wideText = null;
        } else if (newLength < 0 || newLength > length || wideText != null) {
            widenText().setLength(newLength);
        }
        length = newLength;
    }

    @Override
    public String toString() {
        if (wideText != null || length == 0) {
            return (wideText != null ? wideText : new StringBuilder()).toString();
        }
        if (++stringCount == STRINGS_BEFORE_SHARING) {
            table = BlockCache.findTable(TokenBuilder.class);
        }
        String token = table == null ? null : table.findToken(bytes, length);
        return token != null ? token : new String(bytes, 0, length, ISO_8859_1);
    }

    private StringBuilder widenText() {
        if (wideText == null) {
            wideText = new StringBuilder(new String(bytes, 0, length, ISO_8859_1));
        }
        return wideText;
    }
}
