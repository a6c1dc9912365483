package dev.cordon.ingest.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.Pattern;

/** Tells the fields of a record from the names of a header. */
public final class FieldKinds {
    private static final Pattern SHORT_NUMBER = Pattern.compile("\\s*\\d{1,4}\\s*");

    private static final Pattern PROPERTY_NAME = Pattern.compile("(?!.*\\d{3})[_@$#]*+[A-Za-z][\\w-]*+");

    private FieldKinds() {}

    /** Whether the field has more digits than letters, as an ID, a date or an amount has, and a name such as dx1 lacks. */
    public static boolean isNumeric(byte[] data, int start, int length) {
        int balance = 0;
        for (int index = start; index < start + length && balance + start + length - index > 0; index++) {
            balance += data[index] < 0 || AsciiClasses.isLetter(data[index])
                    ? -1
                    : AsciiClasses.isDigit(data[index]) ? 1 : 0;
        }
        return balance > 0;
    }

    public static boolean isNumeric(String field) {
        byte[] bytes = field.getBytes(UTF_8);
        return isNumeric(bytes, 0, bytes.length);
    }

    /** For a numeric field: whether it has four characters, and starts with 19 or 20. */
    public static boolean isYear(byte[] data, int start, int length) {
        return length == 4
                && ((data[start] == '1' && data[start + 1] == '9') || (data[start] == '2' && data[start + 1] == '0'));
    }

    /** Such a number, for example a year, is also a usual column name. */
    public static boolean isShortNumber(String field) {
        return SHORT_NUMBER.matcher(field).matches();
    }

    /** Whether {@code text} is spelled like postalCode, FIRST_NAME or ICD10, and unlike an ID. */
    public static boolean isPropertyName(String text) {
        return PROPERTY_NAME.matcher(text).matches() && (text.length() < 3 || !Character.isDigit(text.charAt(1)));
    }
}
