package dev.cordon.client.submit;

import static dev.cordon.client.submit.PathStates.ABSENT;
import static dev.cordon.client.submit.PathStates.isWithin;

import com.google.common.collect.Iterables;
import dev.cordon.client.driver.Driver;
import dev.cordon.protocol.catalog.PathDepth;
import dev.cordon.protocol.run.DriverCall;
import dev.cordon.protocol.run.PathChange;
import dev.cordon.storage.CatalogClient;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Keeps a further call of a driver from deleting what the run's other drivers need, and cannot compute again. Thread-safe. */
final class OtherDrivers {
    private final Driver driver;
    private final Map<String, Driver> driversByName;
    private final CallHistory history;
    private final ConsumedInputGuard guard;
    private final CatalogClient catalog;
    private final PathStates cluster;

    OtherDrivers(
            Driver driver,
            Map<String, Driver> driversByName,
            CallHistory history,
            ConsumedInputGuard guard,
            CatalogClient catalog) {
        this.driver = driver;
        this.driversByName = driversByName;
        this.history = history;
        this.guard = guard;
        this.catalog = catalog;
        cluster = PathStates.fromCatalog(catalog);
    }

    /** Whether the driver {@code name} is after this one. */
    boolean isDownstream(String name) {
        return driversByName.get(name) instanceof Driver other
                && other.upstreamNames().contains(driver.name());
    }

    List<DriverCall> listUpstreamCalls() {
        return history.listCalls(driver.upstreamNames()::contains);
    }

    List<DriverCall> listDownstreamCalls() {
        return history.listCalls(this::isDownstream);
    }

    /** Precedes the deletion of the cluster {@code path}. */
    void checkDeletion(String path) throws IOException {
        List<DriverCall> completedCalls = history.listCalls(driver.name()).stream()
                .filter(call -> !call.getCompletion().isEmpty())
                .toList();
        if (completedCalls.isEmpty()) {
            return;
        }
        Map<Long, String> pathsByVersion = new HashMap<>();
        cluster.readStates(path, PathDepth.PATH_DEPTH_TREE).forEach((file, state) -> pathsByVersion.put(state, file));
        pathsByVersion.remove(PathStates.DIRECTORY);
        for (DriverCall call : Iterables.concat(completedCalls, listDownstreamCalls())) {
            checkMovedFiles(call, pathsByVersion);
        }
        for (DriverCall call : listDownstreamCalls()) {
            Set<Long> versions =
                    call.getChangesList().stream().map(PathChange::getNewState).collect(Collectors.toSet());
            Set<String> trees = call.getEnded() ? Set.of() : Set.copyOf(call.getWrittenPathsList());
            for (Map.Entry<Long, String> file : pathsByVersion.entrySet()) {
                if ((versions.contains(file.getKey()) || isWithin(file.getValue(), trees))
                        && catalog.getFile(file.getValue()).getLength() > 0) {
                    checkInput(call.getDriverName(), false, "its file " + file.getValue());
                    break;
                }
            }
        }
    }

    /** A moved file is a backup, and may be deleted, if it was a job's output or if its old path was filled again. */
    private void checkMovedFiles(DriverCall call, Map<Long, String> pathsByVersion) throws IOException {
        List<PathChange> moves = call.getChangesList().stream()
                .filter(change -> pathsByVersion.containsKey(change.getOldState()))
                .toList();
        if (moves.isEmpty()) {
            return;
        }
        Set<Long> createdVersions = history.listCreatedVersions(_ -> true);
        Set<String> outputs = history.listCalls(_ -> true).stream()
                .flatMap(other -> other.getOutputPathsList().stream())
                .collect(Collectors.toSet());
        for (PathChange move : moves) {
            if (!createdVersions.contains(move.getOldState())
                    && !isWithin(move.getPath(), outputs)
                    && cluster.readState(move.getPath()) == ABSENT) {
                throw guard.refuse(
                        move.getPath(),
                        "it would delete that file, which is now " + pathsByVersion.get(move.getOldState()));
            }
        }
    }

    /**
     * Throws if the run has consumed an input of the driver {@code name} that no other driver writes again.
     *
     * @param acceptsRelocation whether a {@linkplain CallHistory#areRelocated relocated} input counts as intact
     * @param resultName describes the result of that driver which this one is about to delete
     */
    void checkInput(String name, boolean acceptsRelocation, String resultName) throws IOException {
        Map<String, Long> inputs = history.listConsumedInputs(
                name, Objects.requireNonNull(driversByName.get(name)).upstreamNames());
        inputs.values().removeAll(history.listCreatedVersions(other -> !other.equals(name)));
        if (!inputs.isEmpty()
                && !(acceptsRelocation && CallHistory.areRelocated(inputs.keySet(), history.listCalls(name)))) {
            throw guard.recordRefusal(
                    "This run has moved, deleted or replaced the input %s of the driver %s, and this driver would delete %s"
                            .formatted(inputs.keySet().iterator().next(), name, resultName));
        }
    }
}
