package dev.cordon.tests.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.cordon.ingest.block.OriginalBlock;
import dev.cordon.ingest.policy.PolicyParser;
import dev.cordon.loader.Ingester;
import dev.cordon.loader.Progress;
import dev.cordon.loader.Source;
import dev.cordon.protocol.catalog.ChangeDictionary;
import dev.cordon.protocol.catalog.ExistingFileRule;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.BlockRemainder;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.node.Role;
import dev.cordon.storage.BlobOutputStream;
import dev.cordon.storage.DictionaryPaths;
import dev.cordon.storage.VersionConflictException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What replacements, corrections and overlapping or interrupted commands do to the dictionary and to skipped files. */
class DictionaryChangeTest {
    private static final String STRICT = "{format: csv, columns: {name: sensitive, ward: sensitive}}";
    private static final String NAMES = "{format: csv, columns: {name: sensitive, ward: public}}";
    private static final String LAX = "{format: csv, columns: {name: public, ward: public}}";
    private static final String NOTES = "{format: csv, columns: {visit: public, note: scan}}";
    private static final Ingester.Options REPLACE = new Ingester.Options(false, true, "");

    private static EmbeddedCluster cluster;

    interface Action {
        void run() throws IOException;
    }

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = new EmbeddedCluster(directory, 1, 3);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    private static Ingester createIngester(String phase, Action action) {
        return createIngester(cluster, phase, action);
    }

    /** Runs {@code action} once, when the ingester first starts {@code phase}. */
    static Ingester createIngester(EmbeddedCluster target, String phase, Action action) {
        AtomicBoolean hasRun = new AtomicBoolean();
        return new Ingester(target.transport, 1, new Progress() {
            @Override
            public void reportProgress(double fraction, String reportedPhase) {}

            @Override
            public void reportWarning(String message) {}

            @Override
            public LongConsumer startPass(String startedPhase, long expectedBytes) {
                try {
                    if (startedPhase.equals(phase) && !hasRun.getAndSet(true)) {
                        action.run();
                    }
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
                return _ -> {};
            }
        });
    }

    static Source createSource(String path, String policy, String content) throws IOException {
        return new Source(
                path,
                path,
                1,
                PolicyParser.parse(policy),
                UTF_8,
                () -> new ByteArrayInputStream(content.getBytes(UTF_8)));
    }

    private static Ingester.Result ingest(String path, String policy, String content) throws IOException {
        try (Ingester ingester = createIngester("", () -> {})) {
            return ingester.ingestFiles(List.of(createSource(path, policy, content)), REPLACE);
        }
    }

    private static void relabel(String path, @Nullable String policy) throws IOException {
        try (Ingester ingester = createIngester("", () -> {})) {
            ingester.relabelFiles(path, policy == null ? null : PolicyParser.parse(policy));
        }
    }

    private static boolean isSecondFieldWithheld(String path) throws IOException {
        Block block = cluster.catalog.getFile(path).getBlocks(0);
        return OriginalBlock.open(cluster.storage.blobs().readBlob(block))
                        .getSanitizedView()
                        .getWithheldRows(1)
                        .length
                > 0;
    }

    private static boolean isInDictionary(String value) throws IOException {
        ingest("/probe", NOTES, "visit,note\n" + System.nanoTime() + ",met " + value + "\n");
        return isSecondFieldWithheld("/probe");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Anna | {name: sensitive, ward: public, bed: public} | name,ward,bed | Other Person,x,Anna Discharged
            Bert | {name: sensitive, ward: public}, label_column: labels | name,ward,labels | Other Person,x,
            Cleo | {name: sensitive, unit: public} | name,unit | Other Person,x
            Dirk | {ward: public}, default: public | ward | x
            Edna | {name: sensitive, ward: public}, common_values: [name] | name,ward | Other Person,x
            """)
    void aNewPolicyKeepsTheValuesOfEarlierVersions(String name, String columns, String header, String row)
            throws IOException {
        ingest("/columns/" + name, NAMES, "name,ward\n" + name + " Discharged,x\n");

        ingest("/columns/" + name, "{format: csv, columns: " + columns + "}", header + "\n" + row + "\n");

        assertThat(isInDictionary(name + " Discharged")).isTrue();
    }

    @Test
    void aCorrectionRemovesOnlyTheValuesOfItsColumnThatNoEarlierVersionHeld() throws IOException {
        ingest("/corrected", STRICT, "name,ward\nHarbor Viewer,Garden Wing\n");
        ingest("/corrected", STRICT, "name,ward\nLater Patient,Harbor View\n");

        relabel("/corrected", NAMES);

        assertThat(isSecondFieldWithheld("/corrected")).isFalse();
        assertThat(isInDictionary("Harbor View")).isFalse();
        assertThat(isInDictionary("Harbor Viewer")).isTrue();
        assertThat(isInDictionary("Later Patient")).isTrue();
    }

    @Test
    void aCorrectionKeepsThePrefixesThatARemovedValueSharesWithALabeledOne() throws IOException {
        ingest("/prefixes", STRICT, "name,ward\nMeadow Brooker,Meadow Brook\n");

        relabel("/prefixes", NAMES);

        assertThat(isInDictionary("Meadow Brook")).isFalse();
        assertThat(isInDictionary("Meadow Brooker")).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"Rhea Relabeled, true", "Rolf Replaced, false"})
    void aCorrectionKeepsAValueThatAnEarlierVersionHeldInASensitiveColumn(String name, boolean usesRelabel)
            throws IOException {
        String path = "/moved/" + usesRelabel;
        String content = "name,ward\nOther Person," + name + "\n";
        ingest(path, STRICT, "name,ward\n" + name + ",x\n");
        ingest(path, STRICT, content);

        if (usesRelabel) {
            relabel(path, NAMES);
        } else {
            ingest(path, NAMES, content);
        }

        assertThat(isInDictionary(name)).isTrue();
    }

    @Test
    void aCorrectionKeepsTheValuesOfAContentThatIsTheBaseOfAnotherVersion() throws IOException {
        String content = "name,ward\nOther Person,Vera Reverted\n";
        ingest("/reverted", STRICT, content);
        ingest("/reverted", STRICT, "name,ward\nVera Reverted,x\n");
        ingest("/reverted", STRICT, content);

        relabel("/reverted", NAMES);

        assertThat(isInDictionary("Vera Reverted")).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"Tilda Replaced, false", "Tobias Deleted, true"})
    void aCorrectionKeepsTheValuesOfAnEarlierVersionOfAnotherFileInTheCommand(String name, boolean isDeleted)
            throws IOException {
        String content = "name,ward\nOther Person," + name + "\n";
        String correctedPath = "/twins-" + isDeleted + "/corrected/a";
        String strictPath = "/twins-" + isDeleted + "/strict/a";
        ingest(correctedPath, STRICT, content);
        ingest(strictPath, STRICT, content);
        if (isDeleted) {
            cluster.catalog.deletePath(strictPath, false);
        }

        ingestDatasets(
                createSource(correctedPath, NAMES, content),
                createSource(strictPath, STRICT, "name,ward\nOther Person,x\n"));

        assertThat(isInDictionary(name)).isTrue();
    }

    @Test
    void aCorrectionKeepsTheValuesOfAContentThatIsTheBaseOfADeletedVersion() throws IOException {
        String content = "name,ward\nOther Person,Dora Deleted\n";
        ingest("/recreated", STRICT, content);
        ingest("/recreated", STRICT, "name,ward\nDora Deleted,x\n");
        cluster.catalog.deletePath("/recreated", false);
        ingest("/recreated", STRICT, content);

        relabel("/recreated", NAMES);

        assertThat(isInDictionary("Dora Deleted")).isTrue();
    }

    @Test
    void aCorrectionOfAllFilesWithOneContentRemovesItsValues() throws IOException {
        String content = "name,ward\nOther Person,Juniper Court\n";
        ingest("/copies/first/a", STRICT, content);
        ingest("/copies/second/a", STRICT, content);

        ingestDatasets(
                createSource("/copies/first/a", NAMES, content), createSource("/copies/second/a", NAMES, content));

        assertThat(isInDictionary("Juniper Court")).isFalse();
    }

    @Test
    void aCorrectionKeepsTheValuesThatAnotherDatasetInTheCommandLabelsInTheSameContent() throws IOException {
        String content = "name,ward\nOther Person,Larch Terrace\n";
        ingest("/shared/corrected/a", STRICT, content);

        ingestDatasets(
                createSource("/shared/corrected/a", NAMES, content), createSource("/shared/added/a", STRICT, content));

        assertThat(isInDictionary("Larch Terrace")).isTrue();
    }

    @Test
    void anotherDatasetInTheCommandIsNoWitness() throws IOException {
        String policy = "{format: csv, label_column: labels, default: public}";

        ingestDatasets(
                createSource("/unwitnessed/visits/a", policy, "visitor,contact,labels\nx,Nora Neighbor,\n"),
                createSource("/unwitnessed/people/a", policy, "visitor,contact,labels\nx,Nora Neighbor,contact\n"),
                createSource("/unwitnessed/calls/a", policy, "contact,caller,labels\nx,Nora Neighbor,\n"));

        assertThat(isSecondFieldWithheld("/unwitnessed/calls/a")).isTrue();
    }

    /** Each source is a dataset. */
    private static void ingestDatasets(Source... sources) throws IOException {
        try (Ingester ingester = createIngester("", () -> {})) {
            ingester.ingestDatasets(Lists.partition(List.of(sources), 1), REPLACE);
        }
    }

    @Test
    void anInterruptedCorrectionRemovesNothing() throws IOException {
        ingest("/interrupted", NAMES, "name,ward\nIvy Interrupted,x\n");

        try (Ingester ingester = createIngester("sanitizing", () -> {
            throw new IOException("stopped");
        })) {
            assertThatThrownBy(() -> ingester.relabelFiles("/interrupted", PolicyParser.parse(LAX)))
                    .hasMessageContaining("stopped");
        }

        assertThat(isInDictionary("Ivy Interrupted")).isTrue();
    }

    @Test
    void aRelabelKeepsTheValuesOfAConcurrentStricterOne() throws IOException {
        ingest("/concurrent", LAX, "name,ward\nCora Concurrent,x\n");

        try (Ingester ingester = createIngester("reading labeled values", () -> relabel("/concurrent", NAMES))) {
            assertThatThrownBy(() -> ingester.relabelFiles("/concurrent", null))
                    .isInstanceOf(VersionConflictException.class);
        }

        assertThat(isInDictionary("Cora Concurrent")).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"/inherited/added, day=2", "/inherited/replaced, day=1"})
    void ingestFailsWhenInheritedPolicyChanges(String dataset, String partition) throws IOException {
        ingest(dataset + "/day=1/a", NAMES, "name,ward\nOther Person,Aspen Wing\n");
        List<Source> sources =
                List.of(createSource(dataset + "/" + partition + "/a", NAMES, "name,ward\nOther Person,Birch Wing\n"));

        try (Ingester ingester = createIngester("sanitizing", () -> relabel(dataset, STRICT))) {
            Ingester.Options options =
                    new Ingester.Options(false, true, "", ingester.findInheritedPolicy(dataset + "/" + partition));
            assertThatThrownBy(() -> ingester.ingestFiles(sources, options))
                    .hasMessageContaining("changed the policy of the files below " + dataset);
        }

        assertThat(cluster.catalog.listFiles(dataset))
                .extracting(file -> file.getTable().getPolicy())
                .containsExactly(STRICT);
    }

    @Test
    void ingestFailsWhenFilesOfInheritedPolicyArePruned() throws IOException {
        String content = "name,ward\nOther Person,Cedar Wing\n";
        ingest("/pruned/day=2/a", NAMES, content);
        List<Source> sources = List.of(createSource("/pruned/day=2/b", NAMES, content));

        try (Ingester ingester = createIngester("sanitizing", () -> {
            try (Ingester reload = createIngester("", () -> {})) {
                reload.ingestFiles(
                        List.of(createSource("/pruned/day=1/a", STRICT, content)),
                        new Ingester.Options(false, true, "/pruned"));
            }
        })) {
            Ingester.Options options =
                    new Ingester.Options(false, false, "", ingester.findInheritedPolicy("/pruned/day=2"));
            assertThatThrownBy(() -> ingester.ingestFiles(sources, options))
                    .hasMessageContaining("changed the policy of the files below /pruned");
        }

        assertThat(cluster.catalog.listFilePaths("/pruned")).containsExactly("/pruned/day=1/a");
    }

    @Test
    void relabelIncludesFileIngestedConcurrentlyUnderEarlierPolicy() throws IOException {
        ingest("/overlap/a", LAX, "name,ward\nOlga Overlap,x\n");

        try (Ingester ingester = createIngester("sanitizing", () -> {
            ingest("/overlap/b", LAX, "name,ward\nOtto Overlap,x\n");
            ingest("/overlap/c", STRICT, "name,ward\nOwen Overlap,x\n");
        })) {
            assertThat(ingester.relabelFiles("/overlap", PolicyParser.parse(NAMES)))
                    .extracting(rescan -> rescan.after().getPath())
                    .containsExactly("/overlap/a", "/overlap/b");
        }

        assertThat(cluster.catalog.listFiles("/overlap"))
                .extracting(file -> file.getTable().getPolicy())
                .containsExactly(NAMES, NAMES, STRICT);
    }

    @Test
    void relabelKeepsConcurrentHold() throws IOException {
        ingest("/newly-held", NAMES, "name,ward\nHedy Held,x\n");

        try (Ingester ingester = createIngester("sanitizing", () -> cluster.catalog.setHeld("/newly-held", true))) {
            assertThatThrownBy(() -> ingester.relabelFiles("/newly-held", null))
                    .isInstanceOf(VersionConflictException.class);
        }

        assertThat(cluster.catalog.getFile("/newly-held").getHeld()).isTrue();
    }

    @Test
    void aCorrectionKeepsTheValuesOfARunningIngestAndOfADeletedFile() throws IOException {
        String content = "name,ward\nRuth Running,x\n";
        ingest("/trial", NAMES, content);
        try (Ingester ingester = createIngester("sanitizing", () -> relabel("/trial", LAX))) {
            ingester.ingestFiles(List.of(createSource("/running", NAMES, content)), REPLACE);
        }
        assertThat(isInDictionary("Ruth Running")).isTrue();

        cluster.catalog.deletePath("/running", false);
        relabel("/trial", NAMES);
        relabel("/trial", LAX);
        assertThat(isInDictionary("Ruth Running")).isTrue();
    }

    @Test
    void aRelabelKeepsALabeledValueThatAnotherFileHoldsUnlabeled() throws IOException {
        String policy = "{format: csv, label_column: labels, columns: {contact: public}}";
        ingest("/public/1", policy, "contact,labels\nPaula Public,\n");
        ingest("/public/2", policy, "contact,labels\nPaula Public,contact\n");

        relabel("/public", null);

        assertThat(isInDictionary("Paula Public")).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"purge, true", "delete, false", "replace, false", "replace, true"})
    void anUnlabeledCopyCancelsALabelUntilItsFileGoes(String removal, boolean isOneIngest) throws IOException {
        String policy = "{format: csv, label_column: labels, default: public}";
        String header = "contact,visitor,labels\n";
        String name = "Wilma " + removal + isOneIngest;
        String dataset = "/witness-" + removal + isOneIngest;
        List<Source> sources = List.of(
                createSource(dataset + "/day=1/a", policy, header + name + ",x,\n"),
                createSource(dataset + "/day=2/a", policy, header + name + ",x,contact\n"));
        try (Ingester ingester = createIngester("", () -> {})) {
            for (List<Source> batch : Lists.partition(sources, isOneIngest ? 2 : 1)) {
                ingester.ingestFiles(batch, REPLACE);
            }
        }
        String earlier = dataset + "-visitors/earlier";
        ingest(earlier, policy, header + "x," + name + ",\n");
        relabel(dataset + "/day=1", null);
        assertThat(isSecondFieldWithheld(earlier)).isFalse();
        assertThat(Ingester.withdrawOutdatedBlocks(cluster.transport, Duration.ofMinutes(1))
                        .getWithdrawnCountsByPathMap())
                .doesNotContainKey(earlier);

        switch (removal) {
            case "purge" -> cluster.catalog.purgePath(dataset + "/day=1");
            case "delete" -> cluster.catalog.deletePath(dataset + "/day=1", true);
            default -> ingest(dataset + "/day=1/a", policy, header + "y,x,\n");
        }

        assertThat(Ingester.withdrawOutdatedBlocks(cluster.transport, Duration.ofMinutes(1))
                        .getWithdrawnCountsByPathMap())
                .containsKey(earlier);
        ingest(dataset + "-visitors/later", policy, header + "y," + name + ",\n");
        assertThat(isSecondFieldWithheld(dataset + "-visitors/later")).isTrue();
    }

    @Test
    void aListsLengthIsWithdrawnWithTheLastColumnBelowIt() throws IOException {
        String policy = "{format: jsonl, columns: {ward: public, notes.text: scan, notes.author: scan}}";
        for (int noteCount : List.of(1, 2)) {
            String note = "{'text':'met Lena Listed','author':'Lars Listed'}";
            String record =
                    "{'ward':'north','notes':[" + String.join(",", Collections.nCopies(noteCount, note)) + "]}\n";
            ingest("/lists/" + noteCount, policy, record.replace('\'', '"'));
        }

        ingest("/list-names/1", NAMES, "name,ward\nLena Listed,x\n");
        assertThat(getRemainder("/lists/1").getWithdrawnColumnsList()).hasSize(1);

        ingest("/list-names/2", NAMES, "name,ward\nLars Listed,x\n");
        assertThat(getRemainder("/lists/1")).isEqualTo(getRemainder("/lists/2"));
    }

    private static BlockRemainder getRemainder(String path) throws IOException {
        Ingester.withdrawOutdatedBlocks(cluster.transport, Duration.ofMinutes(1));
        return Iterables.getOnlyElement(
                cluster.catalog.getFile(path).getRemaindersByWithdrawnIdMap().values());
    }

    @Test
    void aReplacementAndARelabelKeepTheBlobsOfUnchangedBlocks() throws IOException {
        String policy = "{format: csv, block_megabytes: 1, columns: {visit: public, note: scan}}";
        String content = IntStream.range(0, 30_000)
                .mapToObj(row -> "v" + row + ",fine\n")
                .collect(Collectors.joining("", "visit,note\n", ""));
        ingest("/kept", policy, content);
        List<String> original = listBlobIds("/kept");
        assertThat(original).hasSizeGreaterThan(2);

        String corrected = content.replace("v29999,fine", "v29999,met Kendra Kept");
        ingest("/kept", policy, corrected);
        List<String> replaced = listBlobIds("/kept");
        ingest("/kept-names", NAMES, "name,ward\nKendra Kept,x\n");
        relabel("/kept", null);

        for (List<String> later : List.of(replaced, listBlobIds("/kept"))) {
            assertThat(later.subList(0, later.size() - 1)).isEqualTo(original.subList(0, original.size() - 1));
        }
        assertThat(List.of(
                        original.getLast(),
                        replaced.getLast(),
                        listBlobIds("/kept").getLast()))
                .doesNotHaveDuplicates();
        assertThat(cluster.readFile(cluster.catalog.getFile("/kept")))
                .asString(UTF_8)
                .isEqualTo(corrected);
    }

    private static List<String> listBlobIds(String path) throws IOException {
        return cluster.catalog.getFile(path).getBlocksList().stream()
                .map(Block::getBlobId)
                .toList();
    }

    @Test
    void anIngestFailsWhenItsSegmentsAreGone() throws IOException {
        Set<String> earlierPaths = Set.copyOf(cluster.catalog.listFilePaths(DictionaryPaths.CONTENTS));
        try (Ingester ingester = createIngester("sanitizing", () -> {
            List<String> paths = new ArrayList<>(cluster.catalog.listFilePaths(DictionaryPaths.CONTENTS));
            paths.removeAll(earlierPaths);
            cluster.catalog.changeDictionary(ChangeDictionary.newBuilder().addAllRemovedSegmentPaths(paths));
        })) {
            List<Source> sources = List.of(createSource("/restored", NAMES, "name,ward\nRita Restored,x\n"));
            assertThatThrownBy(() -> ingester.ingestFiles(sources, REPLACE)).hasMessageContaining("repeat the command");
        }

        assertThat(cluster.catalog.findStatus("/restored")).isEmpty();
    }

    @Test
    void aReleaseSanitizesEveryFileAgainstTheLastDictionary() throws IOException {
        Ingester.Options hold = new Ingester.Options(true, false, "");
        try (Ingester ingester = createIngester("", () -> {})) {
            ingester.ingestFiles(List.of(createSource("/held/outdated", NOTES, "visit,note\n1,fine\n")), hold);
            ingest("/labels/1", NAMES, "name,ward\nFirst Label,x\n");
            ingester.ingestFiles(List.of(createSource("/held/current", NOTES, "visit,note\n1,Lena Late\n")), hold);
        }

        try (Ingester ingester =
                createIngester("sanitizing", () -> ingest("/labels/2", NAMES, "name,ward\nLena Late,x\n"))) {
            ingester.releaseFiles("/held");
        }

        assertThat(isSecondFieldWithheld("/held/current")).isTrue();
    }

    @Test
    void anIngestFailsWhenASkippedFileChanges() throws IOException {
        String content = "visit,note\n1,first\n";
        ingest("/skipped/a", NOTES, content);
        List<Source> sources =
                List.of(createSource("/skipped/a", NOTES, content), createSource("/skipped/b", NOTES, content));

        try (Ingester ingester =
                createIngester("sanitizing", () -> ingest("/skipped/a", NOTES, "visit,note\n1,second\n"))) {
            assertThatThrownBy(() -> ingester.ingestFiles(sources, REPLACE)).hasMessageContaining("/skipped/a");
        }

        assertThat(cluster.catalog.findStatus("/skipped/b")).isEmpty();
    }

    @Test
    void aRepeatedIngestStoresALostBlockAndALostSegmentAgain() throws IOException {
        String content = "name,ward\nLouis Lost,x\n";
        FileEntry file = ingest("/lost", NAMES, content).ingested().getFirst();
        String segmentDirectory = DictionaryPaths.getContentDirectory(file.getContentHash());
        for (Block block : List.of(
                file.getBlocks(0),
                cluster.catalog.listFiles(segmentDirectory).getFirst().getBlocks(0))) {
            EmbeddedCluster.waitUntil("3 replicas", () -> cluster.countReplicas(block.getBlobId()) == 3);
            for (String workerId : cluster.listIds(Role.TRUSTED_WORKER)) {
                Files.delete(cluster.getReplicaPath(workerId, block.getBlobId()));
            }
        }
        for (String workerId : cluster.listIds(Role.TRUSTED_WORKER)) {
            cluster.stopNode(workerId);
            cluster.startNode(workerId);
        }

        assertThat(ingest("/lost", NAMES, content).ingested()).hasSize(1);

        assertThat(cluster.readFile(cluster.catalog.getFile("/lost")))
                .asString(UTF_8)
                .isEqualTo(content);
        assertThat(isInDictionary("Louis Lost")).isTrue();
    }

    @Test
    void purgeOfABaseErasesOnlyTheValuesThatNoOtherVersionHolds() throws IOException {
        ingest("/based/file", NAMES, "name,ward\nOswin Erased,a\nMarisol Kept,b\n");
        ingest("/based/file", NAMES, "name,ward\nMarisol Kept,b\n");
        relabel("/based/file", null);
        ingest("/based/other", NAMES, "name,ward\nTobiah Erased,a\nYara Shared,b\n");
        ingest("/based/other", NAMES, "name,ward\nYara Shared,b\n");
        cluster.catalog.renamePath("/based", "/rebased", false);
        ingest("/rebased/other", NAMES, "name,ward\nZeno Later,b\n");
        cluster.catalog.purgePath("/based");

        try (Ingester ingester = createIngester("", () -> {})) {
            assertThat(ingester.erasePurgedBases()).containsExactly("/rebased/other");
        }
        Ingester.erasePurgedEntries(cluster.transport);

        assertThat(isInDictionary("Oswin Erased")).isFalse();
        assertThat(isInDictionary("Marisol Kept")).isTrue();
        assertThat(isInDictionary("Yara Shared")).isTrue();
        cluster.catalog.purgePath("/rebased");
        Ingester.erasePurgedEntries(cluster.transport);
        assertThat(isInDictionary("Tobiah Erased")).isFalse();
        assertThat(isInDictionary("Marisol Kept")).isFalse();
    }

    @Test
    void purgeErasesTheBlobsOfAnInterruptedStream() throws Exception {
        String blobId;
        try (BlobOutputStream output = cluster.storage.createDeclaredBlobStream("/interrupted/file")) {
            output.write("unpublished".getBytes(UTF_8));
            blobId = output.finishFile("/interrupted/file").getBlocks(0).getBlobId();
        }
        EmbeddedCluster.waitUntil("3 replicas", () -> cluster.countReplicas(blobId) == 3);

        cluster.catalog.purgePath("/interrupted");

        EmbeddedCluster.waitUntil("no replica", () -> cluster.countReplicas(blobId) == 0);
    }

    @Test
    void anUpgradeWaitsForAWorkerThatIsSilentButNotDownYet(@TempDir Path directory) throws Exception {
        FileEntry.Builder file = ingest("/silent", NOTES, "visit,note\n2,fine\n").ingested().getFirst().toBuilder();
        ByteBuffer original = cluster.storage.blobs().readBlob(file.getBlocks(0));
        try (EmbeddedCluster earlier = new EmbeddedCluster(directory, 1, 3);
                Ingester ingester = createIngester(earlier, "", () -> {})) {
            String blobId = earlier.storage.blobs().writeBlob(original).getBlobId();
            EmbeddedCluster.waitUntil("3 replicas", () -> earlier.countReplicas(blobId) == 3);
            file.getBlocksBuilder(0)
                    .setBlobId(blobId)
                    .clearReplicas()
                    .addAllReplicas(earlier.listIds(Role.TRUSTED_WORKER));
            earlier.catalog.publishFiles(List.of(file.build()), ExistingFileRule.EXISTING_FILE_RULE_FAIL);
            earlier.stopNode("trusted-3");
            for (String workerId : List.of("trusted-1", "trusted-2")) {
                earlier.stopNode(workerId);
                Files.delete(earlier.getReplicaPath(workerId, blobId));
            }
            earlier.startNode("trusted-1");
            earlier.startNode("trusted-2");

            assertThatThrownBy(ingester::upgradeDictionary).hasMessageContaining("repeat this when all are UP");

            assertThat(earlier.catalog.listFilePaths(DictionaryPaths.STATE)).doesNotContain(DictionaryPaths.COMPLETE);
            assertThat(earlier.catalog.getFile("/silent").getWithdrawnIdsList()).isEmpty();
        }
    }

    @Test
    void anUpgradeWithdrawsTheBlocksOfAFileThatItCannotRead(@TempDir Path directory) throws Exception {
        FileEntry file =
                ingest("/upgraded", NOTES, "visit,note\n1,fine\n").ingested().getFirst();
        ByteBuffer original = cluster.storage.blobs().readBlob(file.getBlocks(0));
        try (EmbeddedCluster earlier = new EmbeddedCluster(directory, 1, 2);
                Ingester ingester = createIngester(earlier, "", () -> {})) {
            Block stored = earlier.storage.blobs().writeBlob(original);
            FileEntry.Builder readable = file.toBuilder();
            readable.getBlocksBuilder(0)
                    .setBlobId(stored.getBlobId())
                    .clearReplicas()
                    .addAllReplicas(stored.getReplicasList());
            FileEntry.Builder refused = readable.clone().setPath("/refused");
            refused.getTableBuilder().setPolicy(NAMES);
            earlier.catalog.publishFiles(
                    List.of(readable.build(), refused.build()), ExistingFileRule.EXISTING_FILE_RULE_FAIL);

            ingester.upgradeDictionary();

            assertThat(earlier.catalog.listFilePaths(DictionaryPaths.STATE)).contains(DictionaryPaths.COMPLETE);
            assertThat(earlier.catalog.getFile("/refused").getWithdrawnIdsList())
                    .hasSize(1);
            assertThat(earlier.catalog.getFile("/upgraded").getWithdrawnIdsList())
                    .isEmpty();
        }
    }
}
