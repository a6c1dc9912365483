package dev.cordon.client.driver;

import static org.apache.hadoop.util.functional.FunctionalIO.uncheckIOExceptions;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.cordon.protocol.job.CounterValue;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.job.OutputTable;
import dev.cordon.protocol.run.DriverCompletion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.hadoop.mapreduce.TaskCounter;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a resumed driver from removing rows that the resume would not write again. While an earlier job that has written outside
 * the cluster is neither reused nor replaced, the first change that may affect its rows must be a deletion from such a job's
 * table, or one that preceded such a deletion in the earlier call. Each job whose rows may be gone then runs again, and the driver fails unless all of them were gone. Thread-safe.
 */
public final class ReloadGuard {
    /** The run's records of this driver. */
    public interface History {
        /** The latest job of each stage that has had a write permit, has ended, and was not submitted or reused by this call. */
        List<JobReport> listWriters() throws IOException;

        /** As {@link #listWriters}, for the drivers that are after this one. */
        List<JobReport> listDownstreamWriters() throws IOException;

        /** Throws if the driver of {@code job}, an element of {@link #listDownstreamWriters}, cannot write its rows again. */
        void checkDownstreamInput(JobReport job) throws IOException;

        /** Whether the latest job that has written the table {@code name} belongs to this call or to a driver that this one is after. */
        boolean isFilledTable(String name) throws IOException;

        /** For each job whose rows an earlier call may have deleted, whether it has deleted all of them. */
        Map<Long, Boolean> listRemovals();

        /** Precedes a deletion of rows that the job may have written. */
        void recordRemoval(long jobId) throws IOException;

        /**
         * Precedes a statement that {@linkplain StagingTables drains} the table {@code name}. Returns whether a job of this call
         * has filled it.
         */
        boolean recordDrain(String name) throws IOException;

        /** The tables that an earlier call has drained, and that no job has filled since. */
        Set<String> listDrainedTables() throws IOException;

        /** Throws if the driver's jobs cannot write their rows again. */
        void checkInput() throws IOException;

        /** Whether a restore or a recovery of the catalog may have lost the record of a call that a resume would not repeat. */
        boolean mayHaveLostCall() throws IOException;
    }

    /**
     * A deletion from the table of an earlier job. DDL may commit itself, so only a DELETE {@code isTransactional}. One that
     * {@code isIndirect} names another table, which may be a view or a partition of {@code table}, or hold other rows of the job.
     */
    record Deletion(
            OutputTable table,
            Connection connection,
            boolean isComplete,
            boolean isTransactional,
            boolean isIndirect) {}

    /** {@code rowCount} is negative if it is unknown. */
    private record Removal(Deletion deletion, long rowCount) {}

    private final History history;
    private final List<Removal> committedRemovals = new ArrayList<>();
    private final List<Removal> openRemovals = new ArrayList<>();
    /** After a BEGIN statement, a connection may still report autocommit. */
    private final Set<Connection> connectionsInTransaction = new HashSet<>();

    private final Set<OutputTable> rolledBackTables = new HashSet<>();
    private final Set<OutputTable> reloadedTables = new HashSet<>();
    private final Set<Long> checkedJobIds = new HashSet<>();
    private final List<JobReport> checkedDownstreamJobs = new ArrayList<>();
    /** By the connection, and the savepoint's object or name. */
    private final Table<Connection, Object, List<Removal>> removalsBySavepoint = HashBasedTable.create();

    private final StagingTables stagingTables;
    private boolean hasDrainedOwnTable;
    private boolean mayHaveChangedAnyTable;
    private @Nullable IOException refusal;

    public ReloadGuard(History history) {
        this.history = history;
        stagingTables = new StagingTables(name -> uncheckIOExceptions(() -> history.isFilledTable(name)));
    }

    public boolean mayHaveCopiedRows() {
        return stagingTables.mayHaveCopiedRows();
    }

    /** See {@link StagingTables#describeCopies}. */
    public void describeCopies(DriverCompletion.Builder completion, Set<String> jobTables) {
        stagingTables.describeCopies(completion, jobTables);
    }

    /**
     * Precedes {@code statement}, which is neither a query nor an addition, and throws to prevent it.
     *
     * @param followsDeletion whether the same JDBC call has an earlier statement for which this returned a deletion
     */
    synchronized List<Deletion> checkStatement(Connection connection, String statement, boolean followsDeletion)
            throws SQLException {
        List<Deletion> deletions = new ArrayList<>(checkOwnWriters(connection, statement, followsDeletion));
        if (SqlDeletion.parseStatement(statement).orElse(null) instanceof SqlDeletion parsed) {
            addDownstreamDeletions(deletions, connection, parsed, statement.startsWith("delete"));
        }
        return deletions;
    }

    /** A selective deletion from a table of the driver's own job is left out, since its row count must equal that job's. */
    private void addDownstreamDeletions(
            List<Deletion> deletions, Connection connection, SqlDeletion parsed, boolean isTransactional)
            throws SQLException {
        for (JobReport job : uncheckIOExceptions(history::listDownstreamWriters)) {
            OutputTable table = getTable(job);
            for (String name : parsed.tables()) {
                if (OutputTables.isSameTable(table, connection, name)
                        && (parsed.isComplete()
                                || listWriters().stream()
                                        .noneMatch(own -> getTable(own).equals(table)))) {
                    recordDownstreamIntent(job);
                    Deletion deletion = new Deletion(table, connection, parsed.isComplete(), isTransactional, false);
                    if (!deletions.contains(deletion)) {
                        deletions.add(deletion);
                    }
                }
            }
        }
    }

    private void recordDownstreamIntent(JobReport job) {
        if (!checkedDownstreamJobs.contains(job)) {
            try {
                history.checkDownstreamInput(job);
                history.recordRemoval(job.getId());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            checkedDownstreamJobs.add(job);
        }
    }

    private List<Deletion> checkOwnWriters(Connection connection, String statement, boolean followsDeletion)
            throws SQLException {
        SqlChanges changes = new SqlChanges();
        changes.recordStatement(statement);
        List<JobReport> writers = listWriters().stream()
                .filter(job -> changes.mayHaveChanged(getTable(job).getName()))
                .toList();
        if (writers.isEmpty()) {
            if (changes.mayHaveDeleted()) {
                checkDrainedTables(statement);
            }
            return List.of();
        }
        List<Deletion> deletions = new ArrayList<>();
        boolean mayChangeAnyTable = true;
        if (SqlDeletion.parseStatement(statement).orElse(null) instanceof SqlDeletion parsed) {
            mayChangeAnyTable = false;
            boolean isTransactional = statement.startsWith("delete");
            for (String name : parsed.tables()) {
                int earlierCount = deletions.size();
                for (OutputTable table :
                        writers.stream().map(ReloadGuard::getTable).distinct().toList()) {
                    if (OutputTables.isSameTable(table, connection, name)) {
                        deletions.add(new Deletion(table, connection, parsed.isComplete(), isTransactional, false));
                    }
                }
                mayChangeAnyTable |= deletions.size() == earlierCount || OutputTables.isReferenced(connection, name);
            }
            long hash = SqlChanges.hashStatement(statement);
            if (deletions.isEmpty()
                    && writers.stream()
                            .allMatch(job -> job.getOutputTable()
                                    .getPrecedingDeletionHashesList()
                                    .contains(hash))) {
                writers.forEach(job -> deletions.add(
                        new Deletion(getTable(job), connection, parsed.isComplete(), isTransactional, true)));
            }
        }
        if (deletions.isEmpty() && !followsDeletion) {
            checkChange(writers, "SQL");
        }
        mayHaveChangedAnyTable |= mayChangeAnyTable;
        recordIntent(deletions);
        return deletions;
    }

    /** Precedes the preparation or execution of {@code statement}, which is no query, also in a run's first command. */
    synchronized void recordStatement(String statement) {
        if (!SqlChanges.isAddition(statement) || statement.startsWith("insert")) {
            checkLostCalls("SQL");
        }
        try {
            for (String table : stagingTables.recordStatement(statement)) {
                hasDrainedOwnTable |= history.recordDrain(table);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Whether the driver has moved the rows of one of its own jobs to another table. */
    public synchronized boolean hasDrainedOwnTable() {
        return hasDrainedOwnTable;
    }

    private void checkDrainedTables(String statement) {
        Set<String> drainedTables;
        try {
            drainedTables = history.listDrainedTables();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        List<String> deletedTables = StagingTables.listDeletedTables(statement);
        if (!drainedTables.isEmpty() && (deletedTables.isEmpty() || !drainedTables.containsAll(deletedTables))) {
            refusal = new IOException(
                    ("an earlier call of a driver has moved the rows of a job of this run out of the table %s, and the driver's"
                                    + " SQL was not run: it may delete their only copy; check the tables, and call the driver in a new run")
                            .formatted(String.join(", ", drainedTables)));
            throw new UncheckedIOException(refusal);
        }
    }

    /** Precedes a subprocess or a request, and throws to prevent it. */
    synchronized void checkCommand() {
        checkLostCalls("subprocess or request");
        List<JobReport> writers = listWriters();
        if (!writers.isEmpty()) {
            checkChange(writers, "subprocess or request");
            mayHaveChangedAnyTable = true;
        }
    }

    /** A deletion is refused too, since the write that replaces its rows would be. */
    synchronized void checkLostCalls(String changeName) {
        try {
            if (history.mayHaveLostCall()) {
                refusal = new IOException(
                        ("the driver's %s was not run: it may repeat a write outside the cluster whose record was lost when the"
                                        + " catalog was restored or recovered; check or remove those writes, and call the driver in a new run")
                                .formatted(changeName));
                throw new UncheckedIOException(refusal);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void checkChange(List<JobReport> writers, String changeName) {
        if (listWriters().stream().noneMatch(this::mayBeRemoved)) {
            refusal = new IOException(
                    ("job %d of this run has written outside the cluster, as to a database, and the driver's %s was not run:"
                                    + " it may undo those writes, but unless it does, the job would repeat those writes;"
                                    + " check or remove them, and call the driver in a new run")
                            .formatted(writers.getFirst().getId(), changeName));
            throw new UncheckedIOException(refusal);
        }
    }

    private void recordIntent(List<Deletion> deletions) {
        try {
            for (JobReport job : listWriters()) {
                if (deletions.stream().anyMatch(deletion -> deletion.table.equals(getTable(job)))
                        && !checkedJobIds.contains(job.getId())) {
                    history.checkInput();
                    history.recordRemoval(job.getId());
                    checkedJobIds.add(job.getId());
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Follows the execution of {@code deletion}. {@code rowCount} is negative if it is unknown. */
    synchronized void recordDeletion(Deletion deletion, long rowCount) throws SQLException {
        if (deletion.isComplete || rowCount != 0) {
            boolean isCommitted =
                    deletion.connection.getAutoCommit() && !connectionsInTransaction.contains(deletion.connection);
            (isCommitted ? committedRemovals : openRemovals).add(new Removal(deletion, rowCount));
        }
    }

    synchronized void recordTransactionStart(Connection connection) {
        connectionsInTransaction.add(connection);
    }

    synchronized void recordSavepoint(Connection connection, Object savepoint) {
        removalsBySavepoint.put(connection, savepoint, List.copyOf(openRemovals));
    }

    /** After a rollback to an unknown savepoint, each deletion of the transaction may or may not remain. */
    synchronized void recordPartialRollback(Connection connection, Object savepoint) {
        List<Removal> saved = removalsBySavepoint.get(connection, savepoint);
        List<Removal> undone = new ArrayList<>(openRemovals);
        undone.removeIf(removal -> !removal.deletion.connection.equals(connection));
        if (saved != null) {
            saved.forEach(undone::remove);
        }
        for (Removal removal : undone) {
            openRemovals.remove(removal);
            if (saved == null || !removal.deletion.isTransactional) {
                rolledBackTables.add(removal.deletion.table);
            }
        }
    }

    synchronized void recordTransactionEnd(Connection connection, boolean isCommit) {
        Predicate<Removal> isEnded = removal -> removal.deletion.connection.equals(connection);
        for (Removal removal : openRemovals.stream().filter(isEnded).toList()) {
            if (isCommit) {
                committedRemovals.add(removal);
            } else if (!removal.deletion.isTransactional) {
                rolledBackTables.add(removal.deletion.table);
            }
        }
        openRemovals.removeIf(isEnded);
        connectionsInTransaction.remove(connection);
        removalsBySavepoint.row(connection).clear();
    }

    /** Whether a job that writes {@code table} must run, although it may repeat writes. Its refusal would end the driver. */
    public synchronized boolean requiresRepetition(OutputTable table) {
        if (checkedJobIds.isEmpty() && history.listRemovals().isEmpty()) {
            return false;
        }
        return listWriters().stream()
                .filter(this::mayBeRemoved)
                .map(ReloadGuard::getTable)
                .anyMatch(removed ->
                        mayHaveChangedAnyTable || removed.equals(table) || !reloadedTables.contains(removed));
    }

    /** A job for which {@link #requiresRepetition} holds has been submitted. */
    public synchronized void recordRepetition(OutputTable table) {
        reloadedTables.add(normalizeTable(table));
    }

    /** See {@link History#listRemovals}; this includes the deletions of this call. */
    public synchronized Map<Long, Boolean> listRemovals() {
        Map<Long, Boolean> removals = new HashMap<>();
        if (!checkedJobIds.isEmpty()) {
            listWriters().stream()
                    .filter(this::mayBeRemoved)
                    .forEach(job -> removals.put(job.getId(), isRemoved(job, listWriters())));
        }
        checkedDownstreamJobs.stream()
                .filter(this::mayBeRemoved)
                .forEach(job -> removals.put(job.getId(), isRemoved(job, checkedDownstreamJobs)));
        return removals;
    }

    /** A driver that has caught a refusal fails nevertheless. */
    public synchronized Optional<IOException> findFailure() {
        if (refusal != null || reloadedTables.isEmpty()) {
            return Optional.ofNullable(refusal);
        }
        return listWriters().stream()
                .filter(job -> reloadedTables.contains(getTable(job)) && !isRemoved(job, listWriters()))
                .findFirst()
                .map(job -> new IOException(
                        ("the driver has deleted rows, so its jobs have run again, but nothing shows that"
                                        + " it removed all that job %d of this run wrote outside the cluster; check for repeated rows")
                                .formatted(job.getId())));
    }

    private boolean mayBeRemoved(JobReport job) {
        OutputTable table = getTable(job);
        return history.listRemovals().containsKey(job.getId())
                || rolledBackTables.contains(table)
                || !selectRemovals(committedRemovals, table).isEmpty()
                || !selectRemovals(openRemovals, table).isEmpty();
    }

    /** Whether the table was emptied, or has lost as many rows as {@code earlierJobs} wrote to it. */
    private boolean isRemoved(JobReport job, List<JobReport> earlierJobs) {
        List<Removal> removals = selectRemovals(committedRemovals, getTable(job)).stream()
                .filter(removal -> !removal.deletion.isIndirect)
                .toList();
        if (isRemovedEarlier(job) || removals.stream().anyMatch(removal -> removal.deletion.isComplete)) {
            return true;
        }
        List<JobReport> writers = earlierJobs.stream()
                .filter(writer -> getTable(writer).equals(getTable(job)) && !isRemovedEarlier(writer))
                .toList();
        return !removals.isEmpty()
                && removals.stream().allMatch(removal -> removal.rowCount > 0)
                && writers.stream().allMatch(writer -> writer.getState() == JobState.JOB_STATE_SUCCEEDED)
                && removals.stream().mapToLong(Removal::rowCount).sum()
                        == writers.stream()
                                .mapToLong(ReloadGuard::getOutputRecordCount)
                                .sum();
    }

    private boolean isRemovedEarlier(JobReport job) {
        return history.listRemovals().getOrDefault(job.getId(), false);
    }

    private static OutputTable getTable(JobReport job) {
        return normalizeTable(job.getOutputTable());
    }

    /** Equal for all jobs that write the same table. */
    private static OutputTable normalizeTable(OutputTable table) {
        return table.toBuilder().clearPrecedingDeletionHashes().build();
    }

    private static List<Removal> selectRemovals(List<Removal> removals, OutputTable table) {
        return removals.stream()
                .filter(removal -> removal.deletion.table.equals(table))
                .toList();
    }

    private static long getOutputRecordCount(JobReport job) {
        TaskCounter name =
                job.getReduceTaskCount() == 0 ? TaskCounter.MAP_OUTPUT_RECORDS : TaskCounter.REDUCE_OUTPUT_RECORDS;
        return job.getCountersList().stream()
                .filter(counter -> counter.getGroup().equals(TaskCounter.class.getName())
                        && counter.getName().equals(name.name()))
                .mapToLong(CounterValue::getValue)
                .sum();
    }

    private List<JobReport> listWriters() {
        try {
            return history.listWriters();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
