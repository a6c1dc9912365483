package dev.cordon.ingest.table;

/** Classifies ASCII without the tables of {@link Character}. Each method returns false for any other value. */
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
}
