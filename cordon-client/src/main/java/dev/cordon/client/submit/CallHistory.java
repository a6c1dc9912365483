package dev.cordon.client.submit;

import static dev.cordon.client.submit.PathStates.ABSENT;
import static dev.cordon.client.submit.PathStates.UNKNOWN;
import static dev.cordon.client.submit.PathStates.isWithin;

import dev.cordon.protocol.catalog.PathDepth;
import dev.cordon.protocol.run.DriverCall;
import dev.cordon.protocol.run.PathChange;
import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Tells the changes that a run's own drivers have made to the files of one of them from those of users. */
final class CallHistory {
    private final List<DriverCall> calls;
    private final PathStates cluster;
    private final Map<String, Long> firstEndsByDriver = new HashMap<>();

    /** {@code calls} are in descending order of their sequence numbers. */
    CallHistory(List<DriverCall> calls, PathStates cluster) {
        this.calls = calls;
        this.cluster = cluster;
        calls.stream()
                .filter(DriverCall::getEnded)
                .forEach(call -> firstEndsByDriver.put(call.getDriverName(), call.getSequence()));
    }

    /** Latest first. */
    List<DriverCall> listCalls(String driverName) {
        return listCalls(driverName::equals);
    }

    List<DriverCall> listCalls(Predicate<String> driverNameFilter) {
        return calls.stream()
                .filter(call -> driverNameFilter.test(call.getDriverName()))
                .toList();
    }

    /** The versions of the files that the selected drivers have written, and not merely moved. */
    Set<Long> listCreatedVersions(Predicate<String> driverNameFilter) {
        Set<Long> versions = new HashSet<>();
        for (DriverCall call : listCalls(driverNameFilter)) {
            Set<Long> oldStates =
                    call.getChangesList().stream().map(PathChange::getOldState).collect(Collectors.toSet());
            call.getChangesList().stream()
                    .map(PathChange::getNewState)
                    .filter(state -> state > 0 && !oldStates.contains(state))
                    .forEach(versions::add);
        }
        return versions;
    }

    Optional<DriverCall> findLastCall(String driverName) {
        return listCalls(driverName).stream().findFirst();
    }

    /** The calls of the drivers whose first call ended after that of {@code driverName}, latest first. */
    List<DriverCall> listLaterCalls(String driverName, Set<String> upstreamNames) {
        return calls.stream()
                .filter(call -> getFirstEnd(call.getDriverName()) > getFirstEnd(driverName)
                        && !upstreamNames.contains(call.getDriverName()))
                .toList();
    }

    private long getFirstEnd(String driverName) {
        return firstEndsByDriver.getOrDefault(driverName, Long.MAX_VALUE);
    }

    /**
     * The input files of the driver that it or a later driver has moved, deleted or replaced, and that nobody has provided again.
     * A further call would not compute what the earlier ones did. The values are the versions that were read.
     */
    SortedMap<String, Long> listConsumedInputs(String driverName, Set<String> upstreamNames) throws IOException {
        List<DriverCall> ownCalls = listCalls(driverName);
        List<DriverCall> laterCalls = listLaterCalls(driverName, upstreamNames);
        Set<String> laterNames =
                laterCalls.stream().map(DriverCall::getDriverName).collect(Collectors.toSet());
        Map<String, List<PathChange>> changesByPath = new HashMap<>();
        Map<String, Long> versionsByPath = new HashMap<>();
        Set<Long> ownVersions = new HashSet<>();
        Set<String> unrecordedOutputs = new HashSet<>();
        Set<String> rewrittenTrees = new TreeSet<>();
        for (DriverCall call : calls) {
            boolean isOwn = call.getDriverName().equals(driverName);
            if (!isOwn && !laterNames.contains(call.getDriverName())) {
                rewrittenTrees.addAll(call.getOutputPathsList());
                continue;
            }
            Set<String> earlierOutputs = ownCalls.stream()
                    .filter(own -> own.getCallId() < call.getCallId())
                    .flatMap(own -> own.getOutputPathsList().stream())
                    .collect(Collectors.toSet());
            if (isOwn) {
                call.getChangesList().stream()
                        .filter(change -> change.getNewState() > 0)
                        .forEach(change -> ownVersions.add(change.getNewState()));
                if (!call.getEnded()) {
                    unrecordedOutputs.addAll(call.getOutputPathsList());
                }
            }
            for (PathChange change : isOwn ? call.getReplacedInputsList() : call.getChangesList()) {
                String path = change.getPath();
                if (isWithin(path, rewrittenTrees)) {
                    continue;
                }
                changesByPath.computeIfAbsent(path, _ -> new ArrayList<>()).add(change);
                boolean isOwnIntermediate = change.getNewState() == ABSENT && isWithin(path, earlierOutputs);
                if (isOwn
                        ? !isOwnIntermediate
                        : ownCalls.stream().anyMatch(own -> hasRead(own, change.getOldState()))) {
                    versionsByPath.putIfAbsent(path, change.getOldState());
                }
            }
        }
        SortedMap<String, Long> consumedInputs = new TreeMap<>();
        listConsumedLocalFiles(ownCalls, laterCalls)
                .forEach(path -> consumedInputs.put(LocalInputs.PREFIX + path, LocalInputs.VERSION));
        for (Map.Entry<String, Long> input : versionsByPath.entrySet()) {
            long state = cluster.readState(input.getKey());
            if (state != input.getValue()
                    && (state == ABSENT
                            || ownVersions.contains(state)
                            || isWithin(input.getKey(), unrecordedOutputs)
                            || changesByPath.getOrDefault(input.getKey(), List.of()).stream()
                                    .anyMatch(change ->
                                            change.getNewState() == state || change.getNewState() == UNKNOWN))) {
                consumedInputs.put(input.getKey(), input.getValue());
            }
        }
        return consumedInputs;
    }

    /** The local inputs that the driver has emptied, or that a later one has emptied or removed. */
    private static List<String> listConsumedLocalFiles(List<DriverCall> ownCalls, List<DriverCall> laterCalls) {
        Set<String> ownPaths = collectLocalPaths(ownCalls);
        Set<String> laterPaths = collectLocalPaths(laterCalls);
        return ownCalls.stream()
                .flatMap(call -> call.getLocalInputPathsList().stream())
                .filter(path -> isWithin(path, laterPaths) || (ownPaths.contains(path) && new File(path).exists()))
                .filter(path -> new File(path).length() == 0)
                .toList();
    }

    private static Set<String> collectLocalPaths(List<DriverCall> calls) {
        return calls.stream().flatMap(call -> call.getLocalPathsList().stream()).collect(Collectors.toSet());
    }

    /** Whether all {@code consumedPaths} are still where the driver moved them before it read them, so that it can read them again. */
    static boolean areRelocated(Set<String> consumedPaths, List<DriverCall> ownCalls) {
        return ownCalls.stream()
                .flatMap(call -> call.getRelocatedPathsList().stream())
                .collect(Collectors.toSet())
                .containsAll(consumedPaths);
    }

    /** Whether the file with {@code version} was an input of {@code call}. */
    static boolean hasRead(DriverCall call, long version) {
        int index = Collections.binarySearch(call.getInputVersionBoundsList(), version);
        return (index >= 0 ? index : -index - 2) % 2 == 0;
    }

    /**
     * Whether {@code path} has {@code digest}, or had it before some of {@code changes}, which are grouped by call, latest
     * first. A change is not undone if its path has changed again in another way.
     */
    boolean matchesDigest(String path, PathDepth depth, String digest, Iterable<List<PathChange>> changes)
            throws IOException {
        Map<String, Long> states = cluster.readStates(path, depth);
        for (List<PathChange> callChanges : changes) {
            if (PathStates.computeDigest(path, depth, states).equals(digest)) {
                return true;
            }
            for (PathChange change : callChanges) {
                // Without the new state, only a removal can be told from a user's correction.
                long newState = change.getNewState() == UNKNOWN ? ABSENT : change.getNewState();
                if (states.getOrDefault(change.getPath(), ABSENT) == newState) {
                    states.compute(
                            change.getPath(), (_, _) -> change.getOldState() == ABSENT ? null : change.getOldState());
                }
            }
        }
        return PathStates.computeDigest(path, depth, states).equals(digest);
    }
}
