package dev.cordon.text;

import org.jspecify.annotations.Nullable;

/** The last union of immutable sets of {@link Fingerprints}. A loop asks for the same one after each token that it maps. */
final class FingerprintUnion {
    private final long[] bits = new long[Fingerprints.WORD_COUNT];
    private @Nullable String lastConstants;
    private long @Nullable [] lastFirst;
    private long @Nullable [] lastSecond;

    /** Each character of {@code constants} is a fingerprint. The result is valid until the next call. */
    @SuppressWarnings({"ReferenceEquality", "StringEquality"})
    long[] combineSets(String constants, long[] first, long[] second) {
        if (constants != lastConstants || first != lastFirst || second != lastSecond) {
            for (int index = 0; index < bits.length; index++) {
                bits[index] = first[index] | second[index];
            }
            for (int index = 0; index < constants.length(); index++) {
                Fingerprints.addFingerprint(bits, constants.charAt(index));
            }
            lastConstants = constants;
            lastFirst = first;
            lastSecond = second;
        }
        return bits;
    }
}
