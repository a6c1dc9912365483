package dev.cordon.client.driver;

import com.google.common.collect.Sets;
import dev.cordon.protocol.run.DriverCompletion;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Finds the tables that one call of a driver drains: it copies their rows and then deletes them, or renames the table. A second
 * call would publish an empty table. Names have no schema. Thread-safe.
 */
final class StagingTables {
    private static final Pattern SOURCE = Pattern.compile(
            "(?s)\\b(?:from|join|using)\\b(.*?)(?=\\b(?:from|join|using|select|where|on|group|order)\\b|\\z)");
    private static final Pattern NESTED_DELETION = Pattern.compile("\\(\\s*delete\\s+from\\s+([\\w$#.]+)");
    private static final Pattern TARGET = Pattern.compile("\\b(?:insert\\s+into|create\\s+table)\\s+([\\w$#.]+)");
    private static final Pattern CLEARED_TABLE =
            Pattern.compile("^(?:delete\\s+(?:\\w+\\s+)?from|create\\s+(?:\\w+\\s+){0,2}table)\\s+([\\w$#.]+)");
    /** An INSERT with one of these logs a row count, or may skip the rows that its target has. */
    private static final Pattern REPEATABLE_CLAUSE = Pattern.compile(
            "\\b(count\\s*\\((?!(?s:.*)\\bgroup\\b)|(not\\s+(exists|in)|is\\s+null|except|minus|conflict|duplicate)\\b)");

    private static final Pattern PROCEDURE_CALL = Pattern.compile("(?s)[{?=\\s]*(call|exec|execute)\\b.*");
    private static final Pattern RENAME =
            Pattern.compile("(?s)rename\\s.*|alter\\s+table\\s.*\\b(rename\\s+(to|as)|exchange|switch|swap)\\b.*");
    private static final Pattern NAME = Pattern.compile("([\\w$#.]+)");

    private final Set<String> copiedTables = new HashSet<>();
    /** The driver has deleted from these before any copy, so a resume runs their jobs again. */
    private final Set<String> reloadedTables = new HashSet<>();

    private final Set<String> deletedTables = new HashSet<>();
    private final Set<String> emptiedTables = new HashSet<>();
    private final Set<String> selectivelyDeletedTables = new HashSet<>();
    /** The driver has appended their rows to another table, or has saved them before their job. */
    private final Set<String> unrepeatableSources = new HashSet<>();

    private final Predicate<String> isFilledTable;
    private final Set<String> insertedTables = new HashSet<>();
    private boolean hasRenamedTable;
    private boolean hasCalledProcedure;
    private boolean appendsCopiedRows;

    /** {@code isFilledTable} tests whether a table's latest job belongs to this call or to a driver that this one is after. */
    StagingTables(Predicate<String> isFilledTable) {
        this.isFilledTable = isFilledTable;
    }

    /** Returns the tables that {@code statement}, an element of {@link SqlChanges#splitStatements} that is no query, drains. */
    synchronized List<String> recordStatement(String statement) {
        deletedTables.addAll(listDeletedTables(statement));
        deletedTables.addAll(findNames(CLEARED_TABLE, statement));
        boolean isComplete = SqlDeletion.parseStatement(statement)
                .filter(SqlDeletion::isComplete)
                .isPresent();
        (isComplete ? emptiedTables : selectivelyDeletedTables).addAll(listDeletedTables(statement));
        hasRenamedTable |= RENAME.matcher(statement).matches();
        List<String> removedTables =
                RENAME.matcher(statement).matches() ? findNames(NAME, statement) : listDeletedTables(statement);
        if (removedTables.isEmpty() && !statement.startsWith("delete")) {
            recordCopy(statement);
            removedTables = findNames(NESTED_DELETION, statement);
        } else if (!hasCalledProcedure && !RENAME.matcher(statement).matches()) {
            // A view, a query or another driver may have copied the rows of a table that is emptied after its job.
            removedTables.stream()
                    .filter(table -> !copiedTables.contains(table) && !reloadedTables.contains(table))
                    .filter(table -> !isComplete || !isFilledTable.test(table))
                    .forEach(reloadedTables::add);
        }
        return removedTables.stream()
                .filter(table -> !reloadedTables.contains(table))
                .toList();
    }

    private void recordCopy(String statement) {
        List<String> sources = SOURCE.matcher(statement)
                .results()
                .flatMap(clause -> findNames(NAME, clause.group(1)).stream())
                .toList();
        List<String> targets = findNames(TARGET, statement);
        if (!targets.isEmpty()
                && !hasCalledProcedure
                && !REPEATABLE_CLAUSE.matcher(statement).find()) {
            boolean appends = !statement.startsWith("create") && !deletedTables.containsAll(targets);
            sources.stream()
                    .filter(table -> appends
                            || (!copiedTables.contains(table)
                                    && !deletedTables.contains(table)
                                    && !isFilledTable.test(table)))
                    .forEach(unrepeatableSources::add);
        }
        if (!statement.startsWith("create")) {
            insertedTables.addAll(targets);
        }
        copiedTables.addAll(sources);
        hasCalledProcedure |= PROCEDURE_CALL.matcher(statement).matches();
        appendsCopiedRows |= hasCalledProcedure
                || (!sources.isEmpty() && (targets.isEmpty() || !deletedTables.containsAll(targets)));
    }

    /** Sets the fields of {@code completion} that describe the copies of a driver whose jobs have written {@code jobTables}. */
    synchronized void describeCopies(DriverCompletion.Builder completion, Set<String> jobTables) {
        completion.addAllDeletedTables(deletedTables).addAllInsertedTables(insertedTables);
        completion.addAllSelectivelyDeletedTables(Sets.difference(selectivelyDeletedTables, emptiedTables));
        completion.setHasUnrepeatableCopy(!Collections.disjoint(unrepeatableSources, jobTables));
        completion
                .addAllCopiedTables(hasCalledProcedure ? Set.of("*") : copiedTables)
                .setAppendsCopiedRows(appendsCopiedRows);
    }

    synchronized boolean mayHaveCopiedRows() {
        return hasCalledProcedure || hasRenamedTable || !copiedTables.isEmpty() || !insertedTables.isEmpty();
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
