package dev.cordon.ingest.label.text;

import static dev.cordon.ingest.table.AsciiClasses.isDigit;

/** Finds the separators between a text's runs of digits that {@link TypedValues} needs, which its tokens do not show. */
final class NumericForms {
    /** Three numbers, of which the first or the last has 4 digits. */
    static final int LONG_DATE = 1;
    /** Three numbers with two equal separators, or any slash. */
    static final int SHORT_DATE = 2;
    /** A fraction of at least 3 digits that ends with a zero. */
    static final int PADDED_DECIMAL = 4;
    /** A number of 8 digits. */
    static final int COMPACT_DATE = 8;

    /** A zero stands for a digit, and the T also for a space. */
    private static final String TIMESTAMP_FORM = "0000-00-00T00:00:00.000000000";

    private static final int HOUR_OFFSET = TIMESTAMP_FORM.indexOf('T') + 1;

    private NumericForms() {}

    /**
     * Whether {@code bytes[start, end)} is a timestamp of ISO 8601, without a zone or in UTC, whose hour is not zero.
     * {@link Escapes} has no decoding of it.
     */
    static boolean isTimestampAfterMidnight(byte[] bytes, int start, int end) {
        int length = end > start && bytes[end - 1] == 'Z' ? end - start - 1 : end - start;
        if (length < HOUR_OFFSET + 2 || length > TIMESTAMP_FORM.length()) {
            return false;
        }
        for (int index = 0; index < length; index++) {
            byte actual = bytes[start + index];
            char expected = TIMESTAMP_FORM.charAt(index);
            if (expected == '0' ? !isDigit(actual) : actual != expected && (expected != 'T' || actual != ' ')) {
                return false;
            }
        }
        return bytes[start + HOUR_OFFSET] != '0' || bytes[start + HOUR_OFFSET + 1] != '0';
    }

    /** Returns the flags of the forms that {@code bytes[start, end)} may have. */
    static int findForms(byte[] bytes, int start, int end) {
        int forms = 0;
        int firstLength = 0;
        int secondLength = 0;
        int firstSeparator = 0;
        int previousEnd = start;
        for (int index = start; index < end; index++) {
            if (!isDigit(bytes[index])) {
                forms |= bytes[index] == '/' ? SHORT_DATE : 0;
                continue;
            }
            int runStart = index;
            while (index + 1 < end && isDigit(bytes[index + 1])) {
                index++;
            }
            int length = index + 1 - runStart;
            int separator = secondLength > 0 ? readSeparator(bytes, previousEnd, runStart) : 0;
            if (secondLength <= 2 && separator != 0 && firstSeparator != 0) {
                forms |= firstLength == 4 || length == 4 ? LONG_DATE : 0;
                forms |= firstLength <= 2 && length == 2 && separator == firstSeparator && separator != ','
                        ? SHORT_DATE
                        : 0;
            }
            boolean isFraction = (separator == '.' && !isSeconds(bytes, start, runStart - 1))
                    || (separator == ','
                            && secondLength >= 4
                            && !(runStart - secondLength - 3 >= start
                                    && isCommaBetweenDigits(bytes, runStart - secondLength - 2))
                            && !(index + 2 < end && isCommaBetweenDigits(bytes, index + 1)));
            forms |= isFraction && length > 2 && bytes[index] == '0' ? PADDED_DECIMAL : 0;
            forms |= length == 8 ? COMPACT_DATE : 0;
            firstLength = secondLength;
            secondLength = length;
            firstSeparator = separator;
            previousEnd = index + 1;
        }
        return forms;
    }

    /** Whether a digit, a colon and two digits precede {@code end}. */
    private static boolean isSeconds(byte[] bytes, int start, int end) {
        return end - start >= 4
                && bytes[end - 3] == ':'
                && isDigit(bytes[end - 4])
                && isDigit(bytes[end - 2])
                && isDigit(bytes[end - 1]);
    }

    private static boolean isCommaBetweenDigits(byte[] bytes, int index) {
        return bytes[index] == ',' && isDigit(bytes[index - 1]) && isDigit(bytes[index + 1]);
    }

    /**
     * Returns the punctuation in {@code bytes[start, end)}, a space if it has only whitespace, or 0 if it cannot separate the
     * fields of a date. A character outside ASCII may be a dash or a space.
     */
    private static int readSeparator(byte[] bytes, int start, int end) {
        int separator = ' ';
        for (int index = start; index < end; index++) {
            int character = bytes[index];
            if (character == '_' || character == '\\' || (character >= ',' && character <= '/')) {
                separator = character;
            } else if (character > ' ') {
                return 0;
            } else if (character < 0 && separator == ' ') {
                separator = '-';
            }
        }
        return separator;
    }
}
