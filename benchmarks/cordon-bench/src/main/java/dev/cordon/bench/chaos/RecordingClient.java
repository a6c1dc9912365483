package dev.cordon.bench.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.cordon.bench.jobs.JobRun;
import dev.cordon.client.driver.Driver;
import dev.cordon.client.driver.DriverResult;
import dev.cordon.client.driver.JobJar;
import dev.cordon.client.submit.ClusterRunner;
import dev.cordon.ingest.policy.Policy;
import dev.cordon.ingest.policy.PolicyParser;
import dev.cordon.loader.Ingester;
import dev.cordon.loader.Progress;
import dev.cordon.loader.Source;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.StorageClient;
import java.io.ByteArrayInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Runs jobs, ingests and reads through the client API, and records each call with its result. Thread-safe. */
final class RecordingClient {
    static final String ENCOUNTERS_PATH = "/data/encounters";
    static final String FACILITIES_PATH = "/data/facilities";
    static final Progress NO_PROGRESS = new Progress() {
        @Override
        public void reportProgress(double fraction, String phase) {}

        @Override
        public void reportWarning(String message) {}
    };

    private static final String POLICY = "format: csv\ncolumns:\n  secret: sensitive\n  item: public\n  note: scan\n";
    private static final int INGESTED_ROW_COUNT = 200;

    private final Transport transport;
    private final StorageClient storage;
    private final ChaosData data;
    private final List<Path> blobDirectories;
    private final History history;

    RecordingClient(Transport transport, ChaosData data, List<Path> blobDirectories, History history) {
        this.transport = transport;
        this.data = data;
        this.blobDirectories = blobDirectories;
        this.history = history;
        storage = StorageClient.create(transport);
    }

    /** Writes to the directory {@code run.name()} under {@code outputRoot}. */
    void runJob(ClusterRunner runner, JobJar jar, JobRun run, String outputRoot) throws InterruptedException {
        List<String> arguments = run.resolveArguments(ENCOUNTERS_PATH, FACILITIES_PATH, outputRoot);
        long startMillis = history.getMillis();
        DriverResult result = runner.run(new Driver(run.name(), jar, run.className(), arguments, 0));
        history.addEvent(new Event.JobRun(
                history.endInterval(startMillis),
                outputRoot + "/" + run.name(),
                data.getReference(run),
                result.isSuccess() ? "" : result.toString()));
    }

    void runMisbehavingJob(ClusterRunner runner, JobJar jar, Fault.Action action, String path)
            throws InterruptedException {
        List<String> arguments = List.of(action.name(), ENCOUNTERS_PATH, path);
        DriverResult result = runner.run(new Driver("misbehaving", jar, MisbehavingJob.class.getName(), arguments, 0));
        history.addEvent(new Event.MisbehavingJobRun(path, result.isSuccess() ? "" : result.toString()));
    }

    /** Replaces {@code path} with the run's output, which must differ from every earlier version. */
    void replaceOutput(ClusterRunner runner, JobJar jar, JobRun run, String path) throws InterruptedException {
        List<String> arguments = new ArrayList<>(run.resolveArguments(ENCOUNTERS_PATH, FACILITIES_PATH, ""));
        arguments.set(1, path);
        long startMillis = history.getMillis();
        DriverResult result = runner.run(new Driver(run.name(), jar, run.className(), arguments, 0));
        history.addEvent(new Event.Write(
                history.endInterval(startMillis),
                path,
                data.getReference(run),
                true,
                result.isSuccess() ? "" : result.toString()));
    }

    /** Successive versions differ in their content and in one file name, so a mixture of two is recognized. */
    void ingestVersion(String path, int version, boolean replaces) throws IOException {
        Policy policy = PolicyParser.parse(POLICY);
        Map<String, String> digests = new TreeMap<>();
        List<Source> sources = new ArrayList<>();
        for (String name : List.of("first.csv", "second-" + version + ".csv")) {
            byte[] content = formatFile(path + "/" + name + "/" + version);
            digests.put(name, computeDigest(content));
            sources.add(new Source(
                    name, path + "/" + name, content.length, policy, UTF_8, () -> new ByteArrayInputStream(content)));
        }
        long startMillis = history.getMillis();
        String failure = "";
        try (Ingester ingester = new Ingester(transport, 2, NO_PROGRESS)) {
            ingester.ingestFiles(sources, new Ingester.Options(false, replaces, replaces ? path : ""));
        } catch (IOException e) {
            failure = e.toString();
        }
        history.addEvent(new Event.Write(history.endInterval(startMillis), path, digests, false, failure));
    }

    void readDirectory(String path, boolean isFinal) {
        Map<String, String> digests = new TreeMap<>();
        int copyCount = blobDirectories.size();
        long startMillis = history.getMillis();
        String failure = "";
        try {
            for (FileEntry file : listFiles(path)) {
                for (Block block : file.getBlocksList()) {
                    copyCount = Math.min(copyCount, countCopies(block));
                }
                try (InputStream input = storage.openFile(file)) {
                    digests.put(file.getPath().substring(path.length() + 1), computeDigest(input.readAllBytes()));
                }
            }
        } catch (IOException e) {
            failure = e.toString();
        }
        history.addEvent(new Event.Read(history.endInterval(startMillis), path, digests, copyCount, isFinal, failure));
    }

    private List<FileEntry> listFiles(String path) throws IOException {
        try {
            return storage.catalog().listFiles(path);
        } catch (FileNotFoundException e) {
            return List.of();
        }
    }

    /** Counts files on the workers' disks, since the catalog's list of replicas is itself under test. */
    private int countCopies(Block block) {
        return (int) blobDirectories.stream()
                .filter(directory -> Files.exists(directory.resolve(block.getBlobId())))
                .count();
    }

    private static byte[] formatFile(String identity) {
        String tag = computeDigest(identity.getBytes(UTF_8)).substring(0, 10);
        StringBuilder text = new StringBuilder("secret,item,note\n");
        for (int row = 0; row < INGESTED_ROW_COUNT; row++) {
            String canary = CanarySearch.CANARY_PREFIX + tag + row;
            text.append(canary + ",item" + row + "," + (row % 10 == 0 ? "see " + canary : "stable") + "\n");
        }
        return text.toString().getBytes(UTF_8);
    }

    private static String computeDigest(byte[] content) {
        return Hashing.sha256().hashBytes(content).toString();
    }
}
