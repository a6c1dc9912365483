package dev.cordon.client.submit;

import static dev.cordon.client.submit.PathStates.isWithin;
import static dev.cordon.client.submit.PathStates.listAncestors;

import dev.cordon.client.driver.Driver;
import dev.cordon.client.driver.ExternalAccesses;
import dev.cordon.protocol.DeflatedMessages;
import dev.cordon.protocol.catalog.PathDepth;
import dev.cordon.protocol.run.DriverCall;
import dev.cordon.protocol.run.DriverCompletion;
import dev.cordon.protocol.run.PathChange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.util.functional.FunctionRaisingIOE;

/** Decides at one moment of a resume whether a driver is skipped. What later drivers did to its files is no reason to call it. */
final class ResumePlanner {
    private final CallHistory history;
    private final Map<String, Driver> driversByName;
    private final FunctionRaisingIOE<Driver, String> driverKeys;
    private final LostOutputs lostOutputs;
    private final Map<String, Set<String>> consumedInputsByDriver = new HashMap<>();
    private final Map<String, Boolean> currentStatesByDriver = new HashMap<>();

    ResumePlanner(
            CallHistory history,
            Map<String, Driver> driversByName,
            FunctionRaisingIOE<Driver, String> driverKeys,
            LostOutputs lostOutputs) {
        this.history = history;
        this.driversByName = driversByName;
        this.driverKeys = driverKeys;
        this.lostOutputs = lostOutputs;
    }

    /** See {@link CallHistory#listConsumedInputs}. Empty if the driver can read all of them again. */
    Set<String> listConsumedInputs(Driver driver) throws IOException {
        Set<String> paths = consumedInputsByDriver.get(driver.name());
        if (paths == null) {
            paths = history.listConsumedInputs(driver.name(), driver.upstreamNames())
                    .keySet();
            if (CallHistory.areRelocated(paths, history.listCalls(driver.name()))) {
                paths = Set.of();
            }
            consumedInputsByDriver.put(driver.name(), paths);
        }
        return paths;
    }

    boolean hasSucceeded(Driver driver) {
        return history.findLastCall(driver.name())
                .filter(call -> !call.getCompletion().isEmpty())
                .isPresent();
    }

    /** Whether {@code driver} has succeeded, and nothing that it is known to have used differs. */
    boolean isUnchanged(Driver driver) throws IOException {
        return hasSucceeded(driver) && new CompletedCall(driver).isUnchanged(false);
    }

    /** Throws if the driver's result is outdated, and a further call would not replace it. */
    boolean canSkip(Driver driver) throws IOException {
        if (!hasSucceeded(driver)) {
            return false;
        }
        CompletedCall call = new CompletedCall(driver);
        if (call.completion.getHasUnrepeatableCopy()) {
            if (!call.isUnchanged(false)
                    || call.hasRemovedRows()
                    || call.hasChangedSourceTable()
                    || !call.listDeletedInsertTargets().isEmpty()) {
                throw new IOException(
                        "Something that the driver used has changed since it succeeded, and a further call would copy"
                                + " the table of its job a second time; check the tables, and call the driver in a new run");
            }
            return true;
        }
        if (!hasCurrentFiles(call)) {
            return false;
        }
        boolean hasChangedTable = call.hasRemovedRows() || call.hasChangedSourceTable();
        if (hasChangedTable && call.completion.getAppendsCopiedRows()) {
            throw new IOException(
                    "Another driver of this run has emptied or reloaded a table since this driver's SQL may have copied it,"
                            + " and a further call may add those rows twice; check the tables, and call the driver in a new run");
        }
        if (call.hasRemovedRows() && call.hasOtherAppends()) {
            throw new IOException(
                    "Another driver of this run has deleted rows of this driver's job, and a further call may repeat"
                            + " its other inserts; check the tables, and call the driver in a new run");
        }
        Set<String> deletedTargets = call.listDeletedInsertTargets();
        if (!deletedTargets.isEmpty() && !call.canReplaceRows()) {
            throw new IOException(
                    ("Another driver of this run may have deleted the rows that this driver's SQL inserted into the table %s,"
                                    + " and a further call may repeat or miss rows; check the tables, and call the driver in a new run")
                            .formatted(String.join(", ", deletedTargets)));
        }
        return !hasChangedTable && deletedTargets.isEmpty();
    }

    /** The tables from which the succeeded elements of {@code calls} have deleted. */
    private static Set<String> listDeletedTables(Stream<DriverCall> calls) throws IOException {
        Set<String> tables = new TreeSet<>();
        for (DriverCall call : calls.toList()) {
            if (!call.getCompletion().isEmpty()) {
                tables.addAll(DeflatedMessages.inflate(DriverCompletion.parser(), call.getCompletion())
                        .getDeletedTablesList());
            }
        }
        return tables;
    }

    private boolean hasCurrentFiles(CompletedCall call) throws IOException {
        Driver driver = call.driver;
        if (!listConsumedInputs(driver).isEmpty() || call.wouldDeleteDownstreamRows()) {
            return call.isUnchanged(false);
        }
        return (call.completion.getSkippable()
                        || call.call.getRelocatedPathsCount() > 0
                        || !call.changesByKey.isEmpty()
                        || (call.completion.getChangedFiles() && call.hasUnrepeatableReader(new HashSet<>())))
                && isCurrent(driver);
    }

    /** Whether a call of {@code driver} would have nothing new to do, if it had its input. */
    private boolean isCurrent(Driver driver) throws IOException {
        Boolean isCurrent = currentStatesByDriver.get(driver.name());
        if (isCurrent == null) {
            isCurrent = hasSucceeded(driver) && new CompletedCall(driver).isCurrent();
            currentStatesByDriver.put(driver.name(), isCurrent);
        }
        return isCurrent;
    }

    /** A driver's last call, which has succeeded. */
    private final class CompletedCall {
        private final Driver driver;
        private final DriverCall call;
        private final DriverCompletion completion;
        private final Set<String> writtenTrees;
        private final List<DriverCall> laterCalls;
        /** For a key of the completion's cluster states, the changes of later drivers to undo, by call ID, latest first. */
        private final Map<String, Map<Long, List<PathChange>>> changesByKey = new HashMap<>();

        CompletedCall(Driver driver) throws IOException {
            this.driver = driver;
            call = history.findLastCall(driver.name()).orElseThrow();
            completion = DeflatedMessages.inflate(DriverCompletion.parser(), call.getCompletion());
            writtenTrees = Set.copyOf(call.getWrittenPathsList());
            laterCalls = history.listLaterCalls(driver.name(), driver.upstreamNames());
            boolean isRepeatable = listConsumedInputs(driver).isEmpty();
            for (DriverCall later : laterCalls) {
                // A driver that is not after this one may provide its input.
                boolean mayBeProvider = isRepeatable
                        && driversByName.get(later.getDriverName()) instanceof Driver other
                        && !other.upstreamNames().contains(driver.name());
                for (PathChange change : later.getChangesList()) {
                    if (later.getSequence() > call.getCallId()
                            && (!mayBeProvider || isWithin(change.getPath(), writtenTrees))) {
                        addChange(later.getCallId(), change);
                    }
                }
            }
            if (!isRepeatable) {
                // The completion has the listings as they were before the call's own tasks changed them.
                call.getChangesList().forEach(change -> addChange(call.getCallId(), change));
            }
        }

        private void addChange(long callId, PathChange change) {
            List<String> ancestors = listAncestors(change.getPath());
            List<String> keys =
                    new ArrayList<>(List.of(DriverInputs.createKey(change.getPath(), PathDepth.PATH_DEPTH_STATUS)));
            ancestors.stream()
                    .limit(2)
                    .forEach(path -> keys.add(DriverInputs.createKey(path, PathDepth.PATH_DEPTH_LISTING)));
            ancestors.forEach(path -> keys.add(DriverInputs.createKey(path, PathDepth.PATH_DEPTH_TREE)));
            keys.stream()
                    .filter(completion::containsClusterStates)
                    .forEach(key -> changesByKey
                            .computeIfAbsent(key, _ -> new LinkedHashMap<>())
                            .computeIfAbsent(callId, _ -> new ArrayList<>())
                            .add(change));
        }

        private Stream<DriverCall> streamLaterUpstreamCalls() {
            return history.listCalls(driver.upstreamNames()::contains).stream()
                    .filter(upstream -> upstream.getSequence() > call.getCallId());
        }

        /** Whether a driver that this one is after may since have deleted undrained rows of this call's jobs. */
        boolean hasRemovedRows() {
            Set<Long> jobIds = new HashSet<>(call.getSucceededJobIdsList());
            history.listCalls(name -> !driver.upstreamNames().contains(name))
                    .forEach(other -> other.getDrainedJobIdsList().forEach(jobIds::remove));
            return streamLaterUpstreamCalls()
                    .anyMatch(upstream -> jobIds.stream().anyMatch(upstream::containsRemovalsByJobId));
        }

        /**
         * Whether the driver deletes from a table that a succeeded driver after it has written, unless each replaces only selected
         * rows. A query is no reason to repeat that, but a command is.
         */
        boolean wouldDeleteDownstreamRows() throws IOException {
            List<String> tables = completion.getDeletedTablesList();
            if (tables.isEmpty() || completion.getHasRunCommand()) {
                return false;
            }
            for (Driver other : driversByName.values()) {
                if (other.upstreamNames().contains(driver.name()) && hasSucceeded(other)) {
                    CompletedCall later = new CompletedCall(other);
                    if (!Collections.disjoint(tables, later.listJobTables())
                            || later.completion.getInsertedTablesList().stream()
                                    .filter(tables::contains)
                                    .anyMatch(table ->
                                            !replacesSelectedRows(table) || !later.replacesSelectedRows(table))) {
                        return true;
                    }
                }
            }
            return false;
        }

        private boolean replacesSelectedRows(String table) {
            return completion.getInsertedTablesList().contains(table)
                    && completion.getSelectivelyDeletedTablesList().contains(table);
        }

        private Set<String> listJobTables() {
            return history.listCalls(driver.name()).stream()
                    .flatMap(own -> own.getChangedTablesList().stream())
                    .collect(Collectors.toSet());
        }

        private Set<String> listWrittenTables() {
            Set<String> tables = new HashSet<>(completion.getInsertedTablesList());
            tables.addAll(listJobTables());
            return tables;
        }

        /** The tables into which this call's SQL has inserted, and from which a driver that this one is after has since deleted. */
        Set<String> listDeletedInsertTargets() throws IOException {
            Set<String> tables = listDeletedTables(streamLaterUpstreamCalls());
            tables.retainAll(completion.getInsertedTablesList());
            return tables;
        }

        /** Whether the driver deletes from each table that it writes, and no source of its copies may have been drained. */
        boolean canReplaceRows() throws IOException {
            Set<String> drainedTables = listDeletedTables(Stream.concat(
                    Stream.of(call), laterCalls.stream().filter(later -> later.getSequence() > call.getCallId())));
            return !completion.getRunsOnce()
                    && !completion.getAppendsCopiedRows()
                    && completion.getDeletedTablesList().containsAll(listWrittenTables())
                    && Collections.disjoint(drainedTables, completion.getCopiedTablesList());
        }

        /** Whether the driver writes several tables, and does not delete from each. */
        boolean hasOtherAppends() {
            Set<String> tables = listWrittenTables();
            return tables.size() > 1 && !completion.getDeletedTablesList().containsAll(tables);
        }

        boolean hasChangedSourceTable() {
            List<String> sources = completion.getCopiedTablesList();
            return streamLaterUpstreamCalls()
                    .flatMap(upstream -> upstream.getChangedTablesList().stream())
                    .anyMatch(table -> sources.contains(table) || sources.contains("*"));
        }

        boolean isCurrent() throws IOException {
            if ((completion.getHasUnverifiableRead() && !completion.getSkippable())
                    || !isUnchanged(!completion.getRunsOnce())) {
                return false;
            }
            // Output that a later driver has removed is needed again if that driver or one of its readers is called.
            List<Long> removedVersions = new ArrayList<>();
            List<DriverCall> dependents = new ArrayList<>();
            for (DriverCall later : laterCalls) {
                if (later.getSequence() > call.getCallId()
                        && removedVersions.addAll(later.getChangesList().stream()
                                .filter(change -> change.getOldState() > 0 && isWithin(change.getPath(), writtenTrees))
                                .map(PathChange::getOldState)
                                .toList())) {
                    dependents.add(later);
                }
            }
            dependents.addAll(listReaders(removedVersions));
            for (Driver dependent : listDrivers(dependents)) {
                if (!ResumePlanner.this.isCurrent(dependent)) {
                    return false;
                }
            }
            return true;
        }

        /** Whether new versions of this call's files would recall, directly or through others, a driver that cannot be called again. */
        boolean hasUnrepeatableReader(Set<String> visitedNames) throws IOException {
            List<Long> versions =
                    call.getChangesList().stream().map(PathChange::getNewState).toList();
            for (Driver reader : listDrivers(listReaders(versions))) {
                if (visitedNames.add(reader.name())
                        && (!listConsumedInputs(reader).isEmpty()
                                || (hasSucceeded(reader)
                                        && new CompletedCall(reader).hasUnrepeatableReader(visitedNames)))) {
                    return true;
                }
            }
            return false;
        }

        private List<DriverCall> listReaders(List<Long> versions) {
            return laterCalls.stream()
                    .filter(later -> versions.stream().anyMatch(version -> CallHistory.hasRead(later, version)))
                    .toList();
        }

        /** Leaves out the drivers that the manifest no longer has. */
        private Set<Driver> listDrivers(List<DriverCall> calls) {
            return calls.stream()
                    .flatMap(other -> Stream.ofNullable(driversByName.get(other.getDriverName())))
                    .collect(Collectors.toSet());
        }

        boolean isUnchanged(boolean comparesAmbientState) throws IOException {
            if (!completion.getDriverKey().equals(driverKeys.apply(driver))
                    || !ExternalAccesses.areCurrent(completion.getExternalStatesMap(), comparesAmbientState)) {
                return false;
            }
            for (Map.Entry<String, String> state :
                    completion.getClusterStatesMap().entrySet()) {
                String key = state.getKey();
                if (!history.matchesDigest(
                        key.substring(1),
                        DriverInputs.getDepth(key),
                        state.getValue(),
                        changesByKey.getOrDefault(key, Map.of()).values())) {
                    return false;
                }
            }
            return lostOutputs.findLoss(driver.name()).paths().isEmpty();
        }
    }
}
