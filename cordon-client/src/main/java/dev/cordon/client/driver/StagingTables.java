package dev.cordon.client.driver;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds the tables that one call of a driver drains: it copies their rows and then deletes them, or renames the table. A second
 * call would publish an empty table. Names have no schema. Thread-safe.
 */
final class StagingTables {
    private static final Pattern SOURCE = Pattern.compile("\\b(?:from|join|using)\\s+([\\w$#.]+)");
    private static final Pattern PROCEDURE_CALL = Pattern.compile("(?s)[{?=\\s]*(call|exec|execute)\\b.*");
    private static final Pattern RENAME =
            Pattern.compile("(?s)rename\\s.*|alter\\s+table\\s.*\\b(rename\\s+(to|as)|exchange|switch|swap)\\b.*");
    private static final Pattern NAME = Pattern.compile("([\\w$#.]+)");

    private final Set<String> copiedTables = new HashSet<>();
    /** The driver has deleted from these before any copy, so a resume runs their jobs again. */
    private final Set<String> reloadedTables = new HashSet<>();

    private boolean hasCalledProcedure;

    /** Returns the tables that {@code statement}, an element of {@link SqlChanges#splitStatements} that is no query, drains. */
    synchronized List<String> recordStatement(String statement) {
        List<String> removedTables =
                RENAME.matcher(statement).matches() ? findNames(NAME, statement) : listDeletedTables(statement);
        if (removedTables.isEmpty() && !statement.startsWith("delete")) {
            copiedTables.addAll(findNames(SOURCE, statement));
            hasCalledProcedure |= PROCEDURE_CALL.matcher(statement).matches();
        } else if (!hasCalledProcedure && !RENAME.matcher(statement).matches()) {
            removedTables.stream()
                    .filter(table -> !copiedTables.contains(table))
                    .forEach(reloadedTables::add);
        }
        return removedTables.stream()
                .filter(table -> !reloadedTables.contains(table))
                .toList();
    }

    /** Empty unless {@code statement} is a {@link SqlDeletion}. */
    static List<String> listDeletedTables(String statement) {
        return SqlDeletion.parseStatement(statement).stream()
                .flatMap(deletion -> deletion.tables().stream())
                .map(OutputTables::removeSchema)
                .toList();
    }

    private static List<String> findNames(Pattern pattern, String statement) {
        return pattern.matcher(statement)
                .results()
                .map(match -> OutputTables.removeSchema(match.group(1)))
                .toList();
    }
}
