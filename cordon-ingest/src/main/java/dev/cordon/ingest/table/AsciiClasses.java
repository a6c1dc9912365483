package dev.cordon.ingest.table;

/** Classifies ASCII without the tables of {@link Character}. No other value is in any class. */
public final class AsciiClasses {
    private AsciiClasses() {}

    public static boolean isDigit(int character) {
        return character >= '0' && character <= '9';
    }

    public static boolean isUpperCase(int character) {
        return character >= 'A' && character <= 'Z';
    }

    public static boolean isLetter(int character) {
        return isUpperCase(character & ~' ');
    }

    public static boolean isLetterOrDigit(int character) {
        return isLetter(character) || isDigit(character);
    }

    public static int countDigits(String text) {
        int count = 0;
        for (int index = 0; index < text.length(); index++) {
            count += isDigit(text.charAt(index)) ? 1 : 0;
        }
        return count;
    }

    public static boolean hasDigit(String text) {
        return countDigits(text) > 0;
    }

    public static boolean isAscii(String text) {
        int allBits = 0;
        for (int index = 0; index < text.length(); index++) {
            allBits |= text.charAt(index);
        }
        return allBits < 0x80;
    }
}
