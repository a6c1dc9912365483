package dev.cordon.client.batch;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.graph.Traverser;
import dev.cordon.client.driver.Driver;
import dev.cordon.client.driver.DriverResult;
import dev.cordon.client.driver.DriverRunner;
import dev.cordon.client.driver.JobJar;
import dev.cordon.protocol.transport.Failures;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** Runs a manifest's drivers, each as soon as those that it is after have succeeded. */
public final class Batch implements Closeable {
    /** Told of each driver, on the thread that runs the batch. */
    public interface Listener {
        default void onStarted(Manifest.Entry entry) {}

        /** {@code wasSkipped} when it did not start, because a driver that it is after failed. */
        default void onEnded(Manifest.Entry entry, DriverResult result, boolean wasSkipped) {}
    }

    private record Completion(Manifest.Entry entry, DriverResult result, boolean wasSkipped) {}

    private final Manifest manifest;
    private final Map<String, String> environment;
    private final Map<Path, JobJar> jars = new HashMap<>();
    private final Map<String, Driver> drivers = new HashMap<>();

    public Batch(Manifest manifest) throws IOException {
        this(manifest, System.getenv());
    }

    /** Opens the jars, and fails when one is missing. {@code environment} has the variables of the client's class path. */
    public Batch(Manifest manifest, Map<String, String> environment) throws IOException {
        this.manifest = manifest;
        this.environment = environment;
        Map<String, Manifest.Entry> entriesByName = Maps.uniqueIndex(manifest.entries(), Manifest.Entry::name);
        Traverser<String> dependencies = Traverser.forGraph(
                name -> Objects.requireNonNull(entriesByName.get(name)).after());
        try {
            for (Manifest.Entry entry : manifest.entries()) {
                drivers.put(
                        entry.name(),
                        createDriver(entry, ImmutableSet.copyOf(dependencies.breadthFirst(entry.after()))));
            }
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    /** Returns each job's result by name, in order of completion. A job after one that failed fails without running. */
    public Map<String, DriverResult> run(DriverRunner runner, int maxConcurrency, Listener... listeners)
            throws InterruptedException {
        runner.registerDrivers(Map.copyOf(drivers));
        List<Manifest.Entry> waiting = new ArrayList<>(manifest.entries());
        waiting.sort(Comparator.comparingInt(Manifest.Entry::priority).reversed());
        Map<String, DriverResult> results = new LinkedHashMap<>();
        BlockingQueue<Completion> completions = new LinkedBlockingQueue<>();
        for (int runningCount = 0; results.size() < drivers.size(); runningCount--) {
            Iterator<Manifest.Entry> candidates = waiting.iterator();
            while (runningCount < maxConcurrency && candidates.hasNext()) {
                Manifest.Entry entry = candidates.next();
                if (results.keySet().containsAll(entry.after())) {
                    candidates.remove();
                    runningCount++;
                    Optional<DriverResult> skipped = findFailedDependency(entry, results);
                    if (skipped.isEmpty()) {
                        List.of(listeners).forEach(listener -> listener.onStarted(entry));
                    }
                    Thread.ofPlatform()
                            .daemon()
                            .start(() -> completions.add(new Completion(
                                    entry, skipped.orElseGet(() -> runDriver(runner, entry)), skipped.isPresent())));
                }
            }
            Completion completion = completions.take();
            results.put(completion.entry().name(), completion.result());
            List.of(listeners)
                    .forEach(listener ->
                            listener.onEnded(completion.entry(), completion.result(), completion.wasSkipped()));
        }
        return results;
    }

    @Override
    public void close() throws IOException {
        for (JobJar jar : jars.values()) {
            jar.close();
        }
    }

    private Driver createDriver(Manifest.Entry entry, Set<String> upstreamNames) throws IOException {
        JobJar jar = jars.get(entry.jar());
        if (jar == null) {
            jar = new JobJar(entry.jar(), environment);
            jars.put(entry.jar(), jar);
        }
        return new Driver(
                entry.name(),
                jar,
                entry.className(),
                entry.arguments(),
                entry.priority(),
                upstreamNames,
                entry.hasIndependentLibraries());
    }

    private DriverResult runDriver(DriverRunner runner, Manifest.Entry entry) {
        try {
            return runner.run(Objects.requireNonNull(drivers.get(entry.name())));
        } catch (InterruptedException | RuntimeException | Error e) {
            return DriverResult.fromException(e);
        }
    }

    private static Optional<DriverResult> findFailedDependency(
            Manifest.Entry entry, Map<String, DriverResult> results) {
        return entry.after().stream()
                .filter(name -> !DriverResult.SUCCESS.equals(results.get(name)))
                .findFirst()
                .map(name -> new DriverResult(Failures.EXIT_FAILURE, "Not run, because " + name + " failed"));
    }
}
