package dev.cordon.analysis.filter;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/** Compiles each regular expression of the analysis once. */
final class Patterns {
    private static final Map<String, Pattern> PATTERNS = new ConcurrentHashMap<>();

    private Patterns() {}

    /** As {@link String#matches}. {@code regex} must be a constant, since it is kept. */
    static boolean matches(String text, String regex) {
        return PATTERNS.computeIfAbsent(regex, Pattern::compile).matcher(text).matches();
    }
}
