package dev.cordon.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Takes the place of a {@link StringBuilder} that stays in its method and receives only characters. */
public final class TokenBuilder {
    private static final int INITIAL_CAPACITY = 32;
    private static final int LAST_LATIN_1 = 0xff;

    private byte[] bytes = new byte[INITIAL_CAPACITY];
    private int length;
    /** Holds the text in place of {@link #bytes} while it is not Latin-1. */
    private @Nullable StringBuilder wideText;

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
    @SuppressWarnings("deprecation") // That constructor decodes Latin-1 without dispatching on a charset.
    public String toString() {
        if (wideText != null || length == 0) {
            return (wideText != null ? wideText : new StringBuilder()).toString();
        }
        return new String(bytes, 0, 0, length);
    }

    private StringBuilder widenText() {
        if (wideText == null) {
            wideText = new StringBuilder(new String(bytes, 0, length, ISO_8859_1));
        }
        return wideText;
    }
}
