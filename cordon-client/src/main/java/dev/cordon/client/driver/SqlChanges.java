package dev.cordon.client.driver;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import dev.cordon.jvm.SqlStatements;
import dev.cordon.protocol.job.OutputTable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What a driver's SQL statements may have done to the rows that a job of an earlier call wrote. Thread-safe. */
public final class SqlChanges {
    /** Bounds a job's entry in the catalog. */
    private static final int MAX_DELETION_COUNT = 256;

    private static final Pattern QUOTE = Pattern.compile("[\"`\\[\\]]");
    private static final Pattern ADDITION =
            Pattern.compile("(?s)(create(?!\\s+or\\b)|insert(?!\\s+overwrite\\b)|grant|commit)\\b.*");
    private static final Pattern NESTED_CHANGE =
            Pattern.compile("\\(\\s*(delete\\s+from|merge\\s+into|update\\s[^(),]+\\sset)\\s");
    private static final Pattern UPSERT = Pattern.compile("(?s)insert\\s+(or\\s+replace|.*\\b(key|do)\\s+update)\\b.*");
    private static final Pattern INDEX_DROP =
            Pattern.compile("drop\\s+index(\\s+concurrently)?(\\s+if\\s+exists)?\\s+[\\w$#.]+(\\s+on\\s+[\\w$#.]+)?");
    /** A MERGE without a DELETE clause changes rows as an UPDATE does. */
    private static final Pattern MERGE = Pattern.compile("(?s)merge\\s+into\\s+([\\w$#.]++)(?!.*\\bdelete\\b).*");

    private static final Pattern UPDATE = Pattern.compile("(?s)update\\s+(.*?)\\sset\\s(.*)");
    private static final Pattern SUBQUERY = Pattern.compile("\\((?:[^()]|\\([^()]*\\))*+\\)");

    /** The words of each UPDATE that may name its target. */
    private final Set<String> updatedNames = ConcurrentHashMap.newKeySet();

    /** By the statements' hashes, in the order of their first occurrence. */
    private final Map<Long, SqlDeletion> deletionsByHash = new LinkedHashMap<>();

    private volatile boolean mayHaveDeleted;

    /** Returns the statements of {@code text} in lower case, without comments, quotes and the content of literals. */
    static List<String> splitStatements(String text) {
        return Splitter.on(';')
                .trimResults()
                .omitEmptyStrings()
                .splitToList(normalizeText(SqlStatements.extractSyntax(text)));
    }

    static String normalizeText(String text) {
        return QUOTE.matcher(text).replaceAll("").toLowerCase(Locale.ROOT);
    }

    /** {@code statement} is an element of {@link #splitStatements} that is not a query. */
    void recordStatement(String statement) {
        Matcher update = UPDATE.matcher(statement);
        Matcher merge = MERGE.matcher(statement);
        if (update.matches()) {
            // The target may be an alias that a FROM clause defines.
            String clauses = SUBQUERY.matcher(update.group(2)).replaceAll(" ");
            String sources = clauses.replaceFirst("(?s).*?(\\bfrom\\b|\\z)", " ");
            updatedNames.addAll(splitWords(update.group(1) + sources));
        } else if (merge.matches()) {
            updatedNames.addAll(splitWords(merge.group(1)));
        } else if (!isAddition(statement) && !INDEX_DROP.matcher(statement).matches()) {
            recordUnknownChange();
            recordDeletion(statement);
        }
    }

    private synchronized void recordDeletion(String statement) {
        if (deletionsByHash.size() < MAX_DELETION_COUNT) {
            SqlDeletion.parseStatement(statement)
                    .ifPresent(deletion -> deletionsByHash.put(hashStatement(statement), deletion));
        }
    }

    static long hashStatement(String statement) {
        return Hashing.sha256().hashUnencodedChars(statement).asLong();
    }

    /** Returns {@code table} with the recorded deletions from other tables that precede one from it. */
    public synchronized OutputTable addPrecedingDeletions(OutputTable table) {
        String name = OutputTables.removeSchema(table.getName());
        OutputTable.Builder extended = table.toBuilder();
        for (Map.Entry<Long, SqlDeletion> entry : deletionsByHash.entrySet()) {
            if (entry.getValue().tables().stream()
                    .map(OutputTables::removeSchema)
                    .anyMatch(name::equals)) {
                return extended.build();
            }
            extended.addPrecedingDeletionHashes(entry.getKey());
        }
        return table;
    }

    static boolean isAddition(String statement) {
        return ADDITION.matcher(statement).matches()
                && !NESTED_CHANGE.matcher(statement).find();
    }

    /** Whether {@code statement} is an INSERT that may replace rows. */
    static boolean isUpsert(String statement) {
        return UPSERT.matcher(statement).matches();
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

    /** {@code name} is that of an {@link OutputTable}. */
    public boolean mayHaveChanged(String name) {
        boolean mayBeUpdated = name.isEmpty()
                ? !updatedNames.isEmpty()
                : updatedNames.contains(splitWords(name).getLast());
        return mayHaveDeleted || mayBeUpdated;
    }
}
