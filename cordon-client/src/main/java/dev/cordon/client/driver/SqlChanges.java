package dev.cordon.client.driver;

import com.google.common.base.Splitter;
import dev.cordon.jvm.SqlStatements;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What a driver's SQL statements have done to the rows that a job of an earlier call wrote. Thread-safe. */
public final class SqlChanges {
    /** The effect of all statements on the earlier rows of one table. */
    public enum Effect {
        UNCHANGED,
        REMOVED,
        UNKNOWN
    }

    private static final String NAME = "([\\w$#.]+)";
    private static final Pattern QUOTE = Pattern.compile("[\"`\\[\\]]");
    private static final Pattern ADDITION =
            Pattern.compile("(?s)(create(?!\\s+or\\b)|insert(?!\\s+overwrite\\b)|grant|commit)\\b.*");
    private static final Pattern UPDATE = Pattern.compile("(?s)update\\s+(.*?)\\sset\\s(.*)");
    private static final Pattern SUBQUERY = Pattern.compile("\\((?:[^()]|\\([^()]*\\))*+\\)");
    private static final Pattern FULL_DELETION =
            Pattern.compile("(?:delete(?:\\s+from)?|truncate(?:\\s+table)?|drop\\s+table(?:\\s+if\\s+exists)?)\\s+"
                    + NAME + "((?:\\s*,\\s*" + NAME
                    + ")*+)(?:\\s+(?:cascade|constraints|purge|restart|identity|if|exists))*+");

    /** A condition with only an upper bound is a retention rule, which removes older rows than a job's. */
    private static final Pattern SELECTIVE_DELETION =
            Pattern.compile("(?s)delete\\s+from\\s+" + NAME + "\\s+where\\b.*((?<![<!])[=>]|\\b(in|between)\\b).*");

    private final Map<String, Long> deletedRowCountsByTable = new ConcurrentHashMap<>();
    private final Set<String> emptiedTables = ConcurrentHashMap.newKeySet();
    /** The words of each UPDATE that may name its target. */
    private final Set<String> updatedNames = ConcurrentHashMap.newKeySet();

    private volatile boolean mayHaveDeleted;

    /** Returns the statements of {@code text} in lower case, without comments, quotes and the content of literals. */
    static List<String> splitStatements(String text) {
        return Splitter.on(';')
                .trimResults()
                .omitEmptyStrings()
                .splitToList(normalizeText(SqlStatements.extractSyntax(text)));
    }

    private static String normalizeText(String text) {
        return QUOTE.matcher(text).replaceAll("").toLowerCase(Locale.ROOT);
    }

    /** {@code statement} is an element of {@link #splitStatements} that is not a query. */
    void recordStatement(String statement) {
        Matcher update = UPDATE.matcher(statement);
        if (update.matches()) {
            // The target may be an alias that a FROM clause defines.
            String clauses = SUBQUERY.matcher(update.group(2)).replaceAll(" ");
            String sources = clauses.replaceFirst("(?s).*?(\\bfrom\\b|\\z)", " ");
            updatedNames.addAll(splitWords(update.group(1) + sources));
        } else if (!isAddition(statement)) {
            recordUnknownChange();
            Matcher deletion = FULL_DELETION.matcher(statement);
            if (deletion.matches()) {
                Splitter.on(',')
                        .trimResults()
                        .split(deletion.group(1) + deletion.group(2))
                        .forEach(emptiedTables::add);
            }
        }
    }

    static boolean isAddition(String statement) {
        return ADDITION.matcher(statement).matches();
    }

    /** The database has reported that {@code text} changed {@code rowCount} rows. */
    void recordRowCount(String text, long rowCount) {
        if (rowCount > 0) {
            findSelectiveDeletion(text).ifPresent(table -> deletedRowCountsByTable.merge(table, rowCount, Long::sum));
        }
    }

    /** Returns the table if {@code text} is one statement that deletes selected rows. */
    static Optional<String> findSelectiveDeletion(String text) {
        List<String> statements = splitStatements(text);
        Matcher deletion = SELECTIVE_DELETION.matcher(statements.size() == 1 ? statements.getFirst() : "");
        return deletion.matches() ? Optional.of(deletion.group(1)) : Optional.empty();
    }

    /** The rows that statements such as {@code DELETE ... WHERE day = ?} have removed from {@code table}. */
    public long getDeletedRowCount(String table) {
        return deletedRowCountsByTable.getOrDefault(normalizeText(table).strip(), 0L);
    }

    private static List<String> splitWords(String text) {
        return Splitter.onPattern("[^\\w$#]+").splitToList(text);
    }

    /** A deletion may cascade, and a procedure or a subprocess may change any table. */
    void recordUnknownChange() {
        mayHaveDeleted = true;
    }

    public boolean mayHaveDeleted() {
        return mayHaveDeleted;
    }

    /** {@code table} is empty if the job's table is unknown. */
    public Effect getEffect(String table) {
        String name = normalizeText(table).strip();
        if (!name.isEmpty() && emptiedTables.contains(name)) {
            return Effect.REMOVED;
        }
        boolean mayBeUpdated = name.isEmpty()
                ? !updatedNames.isEmpty()
                : updatedNames.contains(splitWords(name).getLast());
        return mayHaveDeleted || mayBeUpdated ? Effect.UNKNOWN : Effect.UNCHANGED;
    }
}
