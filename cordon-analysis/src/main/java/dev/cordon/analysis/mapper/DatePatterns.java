package dev.cordon.analysis.mapper;

import java.util.List;
import java.util.regex.Pattern;

/** What the settings that a mapper uses as patterns of {@code SimpleDateFormat} may hold. */
record DatePatterns(boolean hasTimeZone, boolean hasShortYear) {

    static final DatePatterns UNKNOWN = new DatePatterns(true, true);

    private static final Pattern QUOTED_TEXT = Pattern.compile("'[^']*'");
    private static final Pattern TIME_ZONE = Pattern.compile("[zZ]");
    private static final Pattern SHORT_YEAR = Pattern.compile("(?<!y)yy?(?!y)|(?<!Y)YY?(?!Y)");

    static DatePatterns describeSettings(List<String> values) {
        return new DatePatterns(
                values.stream().anyMatch(DatePatterns::hasTimeZone),
                values.stream().anyMatch(DatePatterns::hasShortYear));
    }

    static boolean hasTimeZone(String pattern) {
        return TIME_ZONE.matcher(QUOTED_TEXT.matcher(pattern).replaceAll(" ")).find();
    }

    static boolean hasShortYear(String pattern) {
        return SHORT_YEAR.matcher(QUOTED_TEXT.matcher(pattern).replaceAll(" ")).find();
    }
}
