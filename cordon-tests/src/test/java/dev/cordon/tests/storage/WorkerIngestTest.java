package dev.cordon.tests.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import dev.cordon.ingest.InvalidInputException;
import dev.cordon.ingest.policy.Policy;
import dev.cordon.ingest.policy.PolicyParser;
import dev.cordon.loader.ExternalFileClient;
import dev.cordon.loader.Ingester;
import dev.cordon.loader.Progress;
import dev.cordon.loader.Source;
import dev.cordon.loader.SourceList;
import dev.cordon.protocol.TableReferences;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.load.FileTask;
import dev.cordon.protocol.load.FileTaskEvent;
import dev.cordon.protocol.load.GetLoadCapacityRequest;
import dev.cordon.protocol.load.LoadServiceGrpc;
import dev.cordon.protocol.load.SanitizeStep;
import dev.cordon.protocol.load.SourceLocation;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.ClusterUnavailableException;
import dev.cordon.storage.BlobNames;
import dev.cordon.tests.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ingests and exports in which the trusted workers read and write the files. */
class WorkerIngestTest {
    private static final String POLICY =
            "format: csv\nlabel_column: labels\ncolumns: {name: sensitive, account: public, note: scan}\n";
    private static final String HEADER = "name,account,note,labels\n";
    private static final Ingester.Options PLAIN = new Ingester.Options(false, false, "");

    @TempDir
    static Path directory;

    private static EmbeddedCluster cluster;
    private static List<String> workerIds;
    private static Path shared;

    private final List<String> warnings = new CopyOnWriteArrayList<>();
    private final ExternalFileClient external = new ExternalFileClient(cluster.transport);
    private Consumer<String> phaseListener = _ -> {};

    private final Progress progress = new Progress() {
        @Override
        public void reportProgress(double fraction, String phase) {
            phaseListener.accept(phase);
        }

        @Override
        public void reportWarning(String message) {
            warnings.add(message);
        }
    };

    /** Each worker mounts a directory of its own at viewfs://shard/own. */
    @BeforeAll
    static void startCluster() throws Exception {
        cluster = new EmbeddedCluster(directory.resolve("cluster"), 1, 3);
        workerIds = cluster.listIds(Role.TRUSTED_WORKER);
        shared = Files.createDirectory(directory.resolve("shared"));
        for (String id : workerIds) {
            writeFile(
                    cluster.getPath(id, "external/read-roots.txt"),
                    getUri(shared) + "\nviewfs://shard/own\n" + getUri(directory.resolve("cluster")));
            writeFile(cluster.getPath(id, "external/write-roots.txt"), getUri(shared.resolve("exports")));
            writeFile(
                    cluster.getPath(id, "external/core-site.xml"),
                    "<configuration><property><name>fs.viewfs.mounttable.shard.link./own</name><value>%s</value></property></configuration>"
                            .formatted(getUri(Files.createDirectories(directory.resolve("shards/" + id)))));
        }
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void workersWithholdWhatAClientWould() throws IOException {
        Path table = shared.resolve("table");
        // One labeled account is unlabeled in another file, so only the other is withheld from public fields.
        writeFile(
                table.resolve("day=1/a b:c.csv"),
                HEADER + "Ada Quill,AC100001,none,account\nBo Reed,AC100002,none,account\n");
        writeFile(table.resolve("day=2/b.csv"), HEADER + "Cy Vance,AC100001,none,\n");
        writeFile(table.resolve("_SUCCESS"), "not a table");
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(table.resolve("c.csv.gz")))) {
            output.write((HEADER
                            + "Di Wolfe,X,saw ada quill,\nEd Yates,ref AC100002,paid AC100002,\nFay Zane,ref AC100001,paid AC100001,\n")
                    .getBytes(UTF_8));
        }

        List<FileEntry> byWorkers;
        try (Ingester ingester = createIngester()) {
            byWorkers =
                    ingester.ingestFiles(listShared(table, "/workers"), PLAIN).ingested();
            assertThat(ingester.getSummary().formatTable())
                    .contains("6 rows")
                    .containsPattern("account .* dictionary 1")
                    .containsPattern("note .* dictionary 3");
        }
        SourceList local = new SourceList(parsePolicy(), "/client");
        local.addDirectory(table);
        List<FileEntry> byClient = ingest(local.getSources()).ingested();

        assertThat(byWorkers)
                .extracting(FileEntry::getPath)
                .containsExactly("/workers/c.csv.gz", "/workers/day=1/a b:c.csv", "/workers/day=2/b.csv");
        assertThat(describeContents(byWorkers)).isEqualTo(describeContents(byClient));
        assertThat(cluster.readFile(byWorkers.getFirst())).isEqualTo(Files.readAllBytes(table.resolve("c.csv.gz")));
        assertThat(ingest(listShared(table, "/workers")).skipped()).hasSize(3);
    }

    @Test
    void eachWorkerReadsItsOwnShard() throws IOException {
        for (String id : workerIds) {
            writeFile(directory.resolve("shards/" + id + "/" + id + ".csv"), HEADER + "Gil Shard,X,on " + id + ",\n");
        }
        SourceList sources = new SourceList(parsePolicy(), "/sharded");
        external.addShardedFiles("viewfs://shard/own", sources);
        ingest(sources.getSources());

        for (String id : workerIds) {
            assertThat(cluster.readFile(cluster.catalog.getFile("/sharded/" + id + ".csv")))
                    .asString()
                    .contains("on " + id);
        }
        writeFile(directory.resolve("shards/" + workerIds.get(0) + "/" + workerIds.get(1) + ".csv"), HEADER);
        assertThatThrownBy(
                        () -> external.addShardedFiles("viewfs://shard/own", new SourceList(parsePolicy(), "/sharded")))
                .hasMessageContaining("would both become");
    }

    @Test
    void workerSanitizesACopyOfAnotherWorkersFileOnlyIfThatMayReadItAndItIsUnchanged() throws IOException {
        String rows = IntStream.range(0, 60_000)
                .mapToObj(row -> "Lu Copied,X,row " + row + ",\n")
                .collect(Collectors.joining("", HEADER, ""));
        Path file = writeFile(directory.resolve("shards/" + workerIds.getFirst() + "/_copied/a.csv"), rows);
        int checksum = Hashing.crc32c().hashString(rows, UTF_8).asInt();
        String uri = "viewfs://shard/own/_copied/a.csv";

        assertThat(cluster.readFile(sanitizeCopy(uri, rows.length(), checksum))).isEqualTo(Files.readAllBytes(file));
        assertThatThrownBy(() -> sanitizeCopy(uri, rows.length(), checksum + 1))
                .hasMessageContaining("changed during the ingest");
        assertThatThrownBy(() -> sanitizeCopy(getUri(file), rows.length(), checksum))
                .hasMessageContaining("read-roots.txt");
        assertThatThrownBy(() -> LoadServiceGrpc.newBlockingStub(cluster.transport.getChannel(workerIds.getFirst()))
                        .readExternalFile(
                                SourceLocation.newBuilder().setUri(uri).build())
                        .next())
                .hasMessageContaining("PERMISSION_DENIED");
    }

    private static FileEntry sanitizeCopy(String uri, long length, int checksum) {
        FileTask.Builder task = FileTask.newBuilder()
                .setPolicy(POLICY)
                .setWriterTag(BlobNames.createWriterTag())
                .setSourceWorkerId(workerIds.getFirst())
                .setSanitize(SanitizeStep.getDefaultInstance());
        task.addFilesBuilder()
                .setPath("/copied/a.csv")
                .setChecksum(checksum)
                .setLocation(SourceLocation.newBuilder().setUri(uri).setLength(length));
        FileTaskEvent last =
                Iterators.getLast(LoadServiceGrpc.newBlockingStub(cluster.transport.getChannel(workerIds.getLast()))
                        .runFileTask(task.build()));
        return TableReferences.decodeFiles(last.getResult().getEntriesList()).getFirst();
    }

    @Test
    void workersReadOnlyBelowTheirRoots() throws IOException {
        Path secret = writeFile(directory.resolve("shared-not/secret.csv"), HEADER);
        Files.createSymbolicLink(
                Files.createDirectories(shared.resolve("linked")).resolve("a.csv"), secret);
        for (Path path : List.of(secret, shared.resolve("../shared-not"), shared.resolve("linked"))) {
            assertThatThrownBy(() -> ingest(listShared(path, "/refused"))).hasMessageContaining("read-roots.txt");
        }
        assertThatThrownBy(() -> ingest(listShared(directory.resolve("cluster"), "/refused")))
                .hasMessageContaining("own directory");
        assertThatThrownBy(() -> listShared(shared.resolve("absent"), "/refused"))
                .hasMessageContaining("does not exist");
        assertThat(cluster.catalog.findStatus("/refused")).isEmpty();
    }

    @Test
    void aMalformedFileIsNamedAndNothingIsPublished() throws IOException {
        writeFile(shared.resolve("malformed/good.csv"), HEADER + "Hal Good,X,none,\n");
        writeFile(shared.resolve("malformed/bad.csv"), "other,columns\n");
        assertThatThrownBy(() -> ingest(listShared(shared.resolve("malformed"), "/malformed")))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("bad.csv");
        assertThat(cluster.catalog.findStatus("/malformed")).isEmpty();
    }

    @Test
    void aRepeatedIngestKeepsTheFilesThatWereSanitized() throws IOException {
        AtomicBoolean isSanitizing = new AtomicBoolean();
        phaseListener = phase -> isSanitizing.set(phase.equals("sanitizing"));
        Source first = createSource("/resumed/a.csv", () -> "Ian First");
        Source changing = createSource("/resumed/b.csv", () -> isSanitizing.get() ? "Jo Changed" : "Jo Second");
        assertThatThrownBy(() -> ingest(List.of(first, changing))).hasMessageContaining("changed during the ingest");
        assertThat(cluster.catalog.findStatus("/resumed")).isEmpty();
        FileEntry staged =
                cluster.catalog.findStagedFiles(List.of(first.path())).get(first.path());

        ingest(List.of(first, createSource("/resumed/b.csv", () -> "Jo Second")));

        assertThat(warnings).singleElement().asString().contains("1 of 2");
        assertThat(cluster.catalog.getFile(first.path()).getBlocks(0).getBlobId())
                .isEqualTo(staged.getBlocks(0).getBlobId());
        assertThat(cluster.catalog.findStagedFiles(List.of(first.path()))).isEmpty();
    }

    @Test
    void otherWorkersReadTheFilesOfOneThatStops() throws Exception {
        for (int index = 0; index < 12; index++) {
            writeFile(shared.resolve("failover/" + index + ".csv"), HEADER + "Kim Lost,X,row " + index + ",\n");
        }
        AtomicBoolean isStopped = new AtomicBoolean();
        phaseListener = phase -> {
            if (phase.equals("sanitizing") && isStopped.compareAndSet(false, true)) {
                cluster.stopNode(workerIds.getFirst());
            }
        };
        try {
            for (FileEntry file :
                    ingest(listShared(shared.resolve("failover"), "/failover")).ingested()) {
                assertThat(cluster.readFile(file))
                        .isEqualTo(
                                Files.readAllBytes(shared.resolve(file.getPath().substring(1))));
            }
            assertThat(cluster.catalog.listFiles("/failover")).hasSize(12);
            assertThatThrownBy(() ->
                            external.addShardedFiles("viewfs://shard/own", new SourceList(parsePolicy(), "/partial")))
                    .isInstanceOf(ClusterUnavailableException.class);
        } finally {
            cluster.startNode(workerIds.getFirst());
            cluster.waitUntilWorkersAreUp();
            Awaitility.await()
                    .ignoreExceptions()
                    .until(() -> LoadServiceGrpc.newBlockingStub(cluster.transport.getChannel(workerIds.getFirst()))
                                    .getLoadCapacity(GetLoadCapacityRequest.getDefaultInstance())
                                    .getTaskCount()
                            > 0);
        }
    }

    @Test
    void anExportAppearsWholeAndOnlyBelowAWriteRoot() throws IOException {
        cluster.writeFile("/report/part-r-00000", "a\t1\n".getBytes(UTF_8));
        cluster.writeFile("/report/nested/_SUCCESS", new byte[0]);
        Path target = shared.resolve("exports/report");

        external.exportFiles("/report", getUri(target), progress);

        assertThat(TestCluster.readTree(shared.resolve("exports")))
                .isEqualTo(Map.of("report/part-r-00000", "a\t1\n", "report/nested/_SUCCESS", ""));
        assertThatThrownBy(() -> external.exportFiles("/report", getUri(target), progress))
                .hasMessageContaining("already exists");
        assertThatThrownBy(() -> external.exportFiles("/report", getUri(shared.resolve("report")), progress))
                .hasMessageContaining("write-roots.txt");
    }

    @Test
    void exportKeepsEmptyDirectories() throws IOException {
        cluster.writeFile("/partitions/day=1/part", new byte[1]);
        cluster.storage.catalog().makeDirectory("/partitions/day=2/empty");
        Path target = shared.resolve("exports/partitions");

        external.exportFiles("/partitions", getUri(target), progress);

        assertThat(target.resolve("day=1/part")).hasSize(1);
        assertThat(target.resolve("day=2/empty")).isEmptyDirectory();
        // Another test compares all files below the write root.
        Files.delete(target.resolve("day=1/part"));
    }

    private List<Source> listShared(Path source, String clusterPath) throws IOException {
        SourceList sources = new SourceList(parsePolicy(), clusterPath);
        external.addSharedFiles(getUri(source), sources);
        return sources.getSources();
    }

    private Ingester createIngester() {
        return new Ingester(cluster.transport, 1, progress);
    }

    private Ingester.Result ingest(List<Source> sources) throws IOException {
        try (Ingester ingester = createIngester()) {
            return ingester.ingestFiles(sources, PLAIN);
        }
    }

    private static Source createSource(String path, Supplier<String> name) throws IOException {
        return new Source(
                path,
                path,
                1,
                parsePolicy(),
                UTF_8,
                () -> new ByteArrayInputStream((HEADER + name.get() + ",X,none,\n").getBytes(UTF_8)));
    }

    private static List<String> describeContents(List<FileEntry> files) {
        return files.stream()
                .map(file -> file.getContentHash() + Lists.transform(file.getBlocksList(), Block::getSanitizedId))
                .toList();
    }

    private static Policy parsePolicy() throws IOException {
        return PolicyParser.parse(POLICY);
    }

    private static String getUri(Path path) {
        return "file://" + path;
    }

    private static Path writeFile(Path file, String text) throws IOException {
        Files.createDirectories(file.getParent());
        return Files.writeString(file, text);
    }
}
