package dev.cordon.client.driver;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A statement that removes all rows of {@code tables} if {@code isComplete}, and otherwise those that a condition selects. */
record SqlDeletion(List<String> tables, boolean isComplete) {
    private static final String NAME = "([\\w$#.]+)";
    private static final Pattern COMPLETE =
            Pattern.compile("(?:delete(?:\\s+from)?|truncate(?:\\s+table)?|drop\\s+table(?:\\s+if\\s+exists)?)\\s+"
                    + NAME + "((?:\\s*,\\s*" + NAME
                    + ")*+)(?:\\s+(?:cascade|constraints|purge|restart|identity|if|exists))*+");

    /** A condition with only an upper bound is a retention rule, which removes older rows than a job's. */
    private static final Pattern SELECTIVE = Pattern.compile("(?s)delete\\s+from\\s+" + NAME
            + "(?:\\s+as)?(?:\\s+\\w+)?\\s+where\\b.*((?<![<!])[=>]|\\b(in|between|like)\\b).*");

    /** {@code statement} is an element of {@link SqlChanges#splitStatements}. */
    static Optional<SqlDeletion> parseStatement(String statement) {
        Matcher complete = COMPLETE.matcher(statement);
        if (complete.matches()) {
            return Optional.of(new SqlDeletion(
                    Splitter.on(',').trimResults().splitToList(complete.group(1) + complete.group(2)), true));
        }
        Matcher selective = SELECTIVE.matcher(statement);
        return selective.matches()
                ? Optional.of(new SqlDeletion(List.of(selective.group(1)), false))
                : Optional.empty();
    }
}
