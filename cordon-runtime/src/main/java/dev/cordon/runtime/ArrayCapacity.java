package dev.cordon.runtime;

/** The growth of the engine's arrays. */
public final class ArrayCapacity {
    private static final int MAX_LENGTH = Integer.MAX_VALUE - 8;

    private ArrayCapacity() {}

    /** Returns twice {@code length} if an array can be that long, and at least {@code requiredLength}. */
    public static int growLength(int length, long requiredLength) {
        if (requiredLength > MAX_LENGTH) {
            throw new OutOfMemoryError("The required array length " + requiredLength + " is too large");
        }
        return Math.clamp(2L * length, (int) requiredLength, MAX_LENGTH);
    }
}
