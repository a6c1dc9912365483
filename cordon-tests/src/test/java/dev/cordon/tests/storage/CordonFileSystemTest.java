package dev.cordon.tests.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cordon.protocol.catalog.ExistingFileRule;
import dev.cordon.protocol.catalog.Publish;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.files.Table;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.CatalogClient;
import dev.cordon.storage.DictionaryPaths;
import dev.cordon.storage.VersionConflictException;
import dev.cordon.storage.hadoop.AccessListener;
import dev.cordon.storage.hadoop.ClusterOutputStream;
import dev.cordon.storage.hadoop.CordonFileSystem;
import dev.cordon.storage.hadoop.ReadSet;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsAction;
import org.apache.hadoop.util.functional.RemoteIterators;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CordonFileSystemTest {
    private static final List<String> OPENED_PATHS = new ArrayList<>();
    private static EmbeddedCluster cluster;
    private static FileSystem files;

    @BeforeAll
    static void startCluster(@TempDir java.nio.file.Path root) throws Exception {
        cluster = new EmbeddedCluster(root, 1, 2);
        files = CordonFileSystem.create(cluster.storage, new AccessListener() {
            @Override
            public void onFileOpened(FileEntry file) {
                OPENED_PATHS.add(file.getPath());
            }
        });
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void streamSeeksAcrossBlobsAndKeepsItsVersion() throws IOException {
        byte[] content = new byte[17 << 20];
        new Random(1).nextBytes(content);
        Path path = new Path("/seek/large");
        try (OutputStream output = files.create(path)) {
            output.write(content);
            assertThat(files.exists(path)).as("visible before close").isFalse();
        }
        assertThat(files.getFileStatus(path).getBlockSize()).isEqualTo(128L << 20);
        try (FSDataInputStream input = files.open(path)) {
            files.create(path, true).close();
            int offset = (16 << 20) - 5;
            input.seek(offset);
            assertThat(input.readNBytes(10)).isEqualTo(Arrays.copyOfRange(content, offset, offset + 10));
            input.seek(0);
            assertThat(Arrays.mismatch(input.readAllBytes(), content)).isEqualTo(-1);
            assertThatThrownBy(() -> input.seek(content.length + 1)).isInstanceOf(EOFException.class);
        }
        assertThat(files.getFileStatus(path).getLen()).isZero();
        assertThat(OPENED_PATHS).containsExactly("/seek/large");
    }

    @Test
    void listsGlobsRenamesAndDeletesAsHadoopDoes() throws IOException {
        for (String name : List.of("day=1/a.csv", "day=1/b c%.txt", "day=1.old/a.csv", "day=2/deep/a.csv")) {
            files.create(new Path("/tree/" + name)).close();
        }
        assertThat(files.listStatus(new Path("/tree/")))
                .extracting(status -> status.getPath().getName())
                .containsExactly("day=1", "day=1.old", "day=2");
        assertThat(files.globStatus(new Path("/tree/day=?/*.{csv,txt}")))
                .extracting(status -> status.getPath().toString())
                .containsExactly("cordon:/tree/day=1/a.csv", "cordon:/tree/day=1/b c%.txt");
        assertThat(RemoteIterators.toList(files.listFiles(new Path("/tree"), true)))
                .hasSize(4);
        assertThatThrownBy(() -> files.create(new Path("/tree/day=1/a.csv"), false))
                .isInstanceOf(FileAlreadyExistsException.class);
        assertThatThrownBy(() -> files.open(new Path("/tree/missing"))).isInstanceOf(FileNotFoundException.class);

        assertThat(files.rename(new Path("/tree/day=1"), new Path("/tree/day=2")))
                .isTrue();
        assertThat(files.exists(new Path("/tree/day=2/day=1/a.csv"))).isTrue();
        assertThat(files.rename(new Path("/tree/day=1.old/a.csv"), new Path("/tree/day=2/deep")))
                .isFalse();
        assertThatThrownBy(() -> files.delete(new Path("/tree"), false)).hasMessageContaining("not empty");
        assertThat(files.delete(new Path("/tree"), true)).isTrue();
        assertThat(files.delete(new Path("/tree"), true)).isFalse();
    }

    @Test
    void readerNeverMixesTwoVersionsOfATree() throws IOException {
        for (String nextName : List.of("a/1", "b/0", "added")) {
            replaceTree("/mixed", "a/0", "a/1", "b/0");
            FileSystem reader = CordonFileSystem.create(cluster.storage, new ReadSet(cluster.catalog));
            reader.open(new Path("/mixed/a/0")).close();
            replaceTree("/mixed", nextName);
            assertThatThrownBy(() -> reader.open(new Path("/mixed", nextName)))
                    .isInstanceOf(VersionConflictException.class);
        }
    }

    @Test
    void readerNeverMixesTwoDirectoriesThatWereSwapped() throws IOException {
        replaceTree("/swapped/next", "a/0", "b/0");
        replaceTree("/swapped/current", "a/0", "b/0");
        FileSystem reader = CordonFileSystem.create(cluster.storage, new ReadSet(cluster.catalog));
        reader.open(new Path("/swapped/current/a/0")).close();

        files.rename(new Path("/swapped/current"), new Path("/swapped/previous"));
        files.rename(new Path("/swapped/next"), new Path("/swapped/current"));

        assertThatThrownBy(() -> reader.open(new Path("/swapped/current/b/0")))
                .isInstanceOf(VersionConflictException.class);
    }

    @Test
    void replacementOfAFileInAnotherDirectoryFailsNoRead() throws IOException {
        replaceTree("/user/finance", "charges");
        replaceTree("/user/etl", "status");
        FileSystem reader = CordonFileSystem.create(cluster.storage, new ReadSet(cluster.catalog));
        reader.open(new Path("/user/etl/status")).close();

        replaceTree("/user/etl", "status");

        assertThat(reader.open(new Path("/user/finance/charges"))).isEmpty();
    }

    @Test
    void eachSyncPublishesAllBytesInFewBlobsUntilAnotherWriterTakesTheFile() throws IOException {
        Path path = new Path("/synced/ledger");
        ClusterOutputStream stream = (ClusterOutputStream) files.create(path).getWrappedStream();
        byte[] content = new byte[40];
        new Random(2).nextBytes(content);
        FileSystem reader = CordonFileSystem.create(cluster.storage, AccessListener.NONE);
        for (int index = 0; index < content.length; index++) {
            stream.write(content[index]);
            stream.publishWrittenBytes();
            assertThat(reader.open(path)).hasBinaryContent(Arrays.copyOf(content, index + 1));
            assertThat(cluster.catalog.getFile("/synced/ledger").getBlocksCount())
                    .isLessThan(7);
        }

        reader.create(path, true).close();
        stream.write(1);

        assertThatThrownBy(stream::publishWrittenBytes).hasMessageContaining("Another writer");
        assertThatThrownBy(stream::close).hasMessageContaining("Another writer");
    }

    @Test
    void syncsAndTheCloseOfAStreamFailNoReaderOfItsDirectory() throws IOException {
        files.create(new Path("/status/sibling")).close();
        ClusterOutputStream log =
                (ClusterOutputStream) files.create(new Path("/status/log")).getWrappedStream();
        log.write(1);
        log.publishWrittenBytes();
        FileSystem reader = CordonFileSystem.create(cluster.storage, new ReadSet(cluster.catalog));
        reader.listStatus(new Path("/status"));

        log.write(2);
        log.publishWrittenBytes();
        assertThat(reader.open(new Path("/status/sibling"))).isEmpty();
        log.write(3);
        log.close();
        assertThat(reader.open(new Path("/status/log"))).hasBinaryContent(new byte[] {1, 2, 3});

        files.create(new Path("/status/log"), true).close();
        assertThatThrownBy(() -> reader.open(new Path("/status/log"))).hasMessageContaining("was replaced");
    }

    @Test
    void pathStartsWithTheWorkingDirectoryAndItsCreatorHasAccess() throws IOException {
        Path created = files.makeQualified(new Path("concatenated"));
        files.mkdirs(created);

        assertThat(created.toString()).startsWith(files.getWorkingDirectory().toString());
        files.access(created, FsAction.WRITE);
        assertThat(cluster.catalog.findStatus("/concatenated")).isPresent();
        assertThatThrownBy(() -> files.access(new Path("/absent"), FsAction.READ))
                .isInstanceOf(FileNotFoundException.class);
    }

    @Test
    void readerNeverOpensNewFilesByAnOldListing() throws IOException {
        replaceTree("/listed", "0");
        FileSystem reader = CordonFileSystem.create(cluster.storage, new ReadSet(cluster.catalog));
        reader.globStatus(new Path("/listed/*"));
        replaceTree("/listed", "0", "1");
        assertThatThrownBy(() -> reader.open(new Path("/listed/0"))).hasMessageContaining("/listed/0 was replaced");
    }

    @Test
    void readerIgnoresItsOwnWritesAndUnrelatedChanges() throws IOException {
        replaceTree("/own", "0", "1");
        replaceTree("/unrelated", "0");
        FileSystem reader = CordonFileSystem.create(cluster.storage, new ReadSet(cluster.catalog));
        reader.listStatus(new Path("/own"));
        reader.open(new Path("/unrelated/0")).close();
        replaceTree("/unrelated", "0");
        reader.delete(new Path("/own/0"), false);
        try (OutputStream output = reader.create(new Path("/own/1"))) {
            output.write(7);
        }
        assertThat(reader.open(new Path("/own/1"))).hasBinaryContent(new byte[] {7});
    }

    @Test
    void walkFailsWhenItSeesAReloadButNotTheFilesThatItAdded() throws IOException {
        for (String addedName : List.of("c/0", "a/1", "0")) {
            FileSystem reader = startWalk("/walk/replaced", "a/0", "b/0");
            reloadTree("/walk/replaced", List.of("a/0"), "b/0", addedName);
            assertThatThrownBy(() -> readDirectory(reader, "/walk/replaced/b"))
                    .isInstanceOf(VersionConflictException.class)
                    .hasMessageContaining("/walk/replaced/" + addedName);
        }
    }

    @Test
    void walkFailsWhenAReloadPrecedesItsFirstFile() throws IOException {
        replaceTree("/walk/early", "a/0");
        FileSystem reader = CordonFileSystem.create(cluster.storage, new ReadSet(cluster.catalog));
        reader.listStatus(new Path("/walk/early"));
        replaceTree("/walk/early", "a/0", "b/0");
        assertThatThrownBy(() -> readDirectory(reader, "/walk/early/a")).isInstanceOf(VersionConflictException.class);
    }

    @Test
    void walkFailsWhenItSeesOnlyTheDeletionsOfAReload() throws IOException {
        FileSystem reader = startWalk("/walk/pruned", "a/0", "b/0", "b/1");
        reloadTree("/walk/pruned", List.of("a/0", "b/0"), "c/0");
        assertThatThrownBy(() -> readDirectory(reader, "/walk/pruned/b")).isInstanceOf(VersionConflictException.class);
    }

    @Test
    void walkFailsWhenAReloadDeletesAndAddsBeforeItsFirstFile() throws IOException {
        replaceTree("/walk/between", "a/0", "b/0", "b/1");
        FileSystem reader = CordonFileSystem.create(cluster.storage, new ReadSet(cluster.catalog));
        reader.listStatus(new Path("/walk/between"));
        reloadTree("/walk/between", List.of("a/0", "b/0"), "c/0");
        assertThatThrownBy(() -> readDirectory(reader, "/walk/between/b")).hasMessageContaining("/walk/between/c/0");
    }

    @Test
    void walkFailsWhenAReloadDeletesAListedDirectory() throws IOException {
        replaceTree("/walk/vanished", "a/0", "b/0");
        FileSystem reader = CordonFileSystem.create(cluster.storage, new ReadSet(cluster.catalog));
        reader.listStatus(new Path("/walk/vanished"));
        reloadTree("/walk/vanished", List.of("b/0"), "c/0");
        assertThatThrownBy(() -> reader.listStatus(new Path("/walk/vanished/a")))
                .isInstanceOf(FileNotFoundException.class);
        assertThatThrownBy(() -> readDirectory(reader, "/walk/vanished/b")).hasMessageContaining("/walk/vanished/c/0");
    }

    @Test
    void walkDoesNotDependOnModificationTimes() throws IOException {
        FileSystem reader = startWalk("/walk/touched", "a/0", "b/0", "b/1");
        reloadTree("/walk/touched", List.of("a/0", "b/0"), "c/0");
        files.setTimes(new Path("/walk/touched/b"), 1, -1);
        files.setTimes(new Path("/walk/touched/c/0"), Long.MAX_VALUE / 2, -1);
        assertThatThrownBy(() -> readDirectory(reader, "/walk/touched/b")).hasMessageContaining("/walk/touched/c/0");
    }

    @Test
    void walkIgnoresAnAppendedPartitionAndItsOwnRenames() throws IOException {
        FileSystem reader = startWalk("/walk/appended", "a/0", "b/0", "b/1");
        reloadTree("/walk/appended", List.of("a/0", "b/0", "b/1"), "c/0", "c/1");
        reader.rename(new Path("/walk/appended/b/1"), new Path("/walk/appended/1"));
        assertThat(readDirectory(reader, "/walk/appended/b")).hasSize(1);
        assertThat(readDirectory(reader, "/walk/appended/c")).hasSize(2);
    }

    @Test
    void walkIgnoresAFileThatWasAddedAfterADeletion() throws IOException {
        FileSystem reader = startWalk("/walk/unrelated", "a/0", "b/0", "b/1");
        reloadTree("/walk/unrelated", List.of("a/0", "b/0"));
        long deletionMillis = getEntry("/walk/unrelated/b").getDeletionCatalogMillis();
        do {
            replaceTree("/walk/unrelated/c", "0");
        } while (getEntry("/walk/unrelated/c/0").getModifiedCatalogMillis() <= deletionMillis);
        assertThat(readDirectory(reader, "/walk/unrelated/b")).hasSize(1);
    }

    private static FileEntry getEntry(String path) throws IOException {
        return cluster.catalog.findStatus(path).orElseThrow().getEntry();
    }

    /** Creates the tree, and returns a reader that has listed {@code directory} and read its subdirectory "a". */
    private static FileSystem startWalk(String directory, String... names) throws IOException {
        replaceTree(directory, names);
        FileSystem reader = CordonFileSystem.create(cluster.storage, new ReadSet(cluster.catalog));
        reader.listStatus(new Path(directory));
        readDirectory(reader, directory + "/a");
        return reader;
    }

    private static FileStatus[] readDirectory(FileSystem reader, String directory) throws IOException {
        FileStatus[] statuses = reader.listStatus(new Path(directory));
        for (FileStatus status : statuses) {
            reader.open(status.getPath()).close();
        }
        return statuses;
    }

    private static void replaceTree(String directory, String... names) throws IOException {
        reloadTree(directory, List.of(), names);
    }

    private static void reloadTree(String directory, List<String> keptNames, String... names) throws IOException {
        Publish.Builder publish = Publish.newBuilder()
                .setReplacedDirectory(directory)
                .setExistingFileRule(ExistingFileRule.EXISTING_FILE_RULE_REPLACE);
        Stream.of(names).forEach(name -> publish.addFilesBuilder().setPath(directory + "/" + name));
        for (String name : keptNames) {
            String path = directory + "/" + name;
            publish.putExpectedVersions(path, cluster.catalog.getFile(path).getVersion());
        }
        cluster.catalog.publishFiles(publish.build());
    }

    @Test
    void analystCannotChangeWhatLeavesTheTrustedPool(@TempDir java.nio.file.Path userDirectory) throws IOException {
        cluster.directory.provisionUser("ana", Role.ANALYST, userDirectory.resolve("ana"));
        FileEntry table = FileEntry.newBuilder()
                .setPath("/analyst/table")
                .setTable(Table.getDefaultInstance())
                .build();
        FileEntry segment = FileEntry.newBuilder()
                .setPath(DictionaryPaths.CONTENTS + "/ab/0")
                .build();
        try (Transport transport = Transport.open(userDirectory.resolve("ana"))) {
            CatalogClient analyst = new CatalogClient(transport.getCoordinator());
            analyst.makeDirectory("/analyst");
            for (FileEntry file : List.of(table, segment)) {
                assertThatThrownBy(
                                () -> analyst.publishFiles(List.of(file), ExistingFileRule.EXISTING_FILE_RULE_REPLACE))
                        .hasMessageContaining("Role analyst");
            }
            assertThatThrownBy(() -> analyst.setHeld("/analyst", false)).hasMessageContaining("Role analyst");
            cluster.catalog.publishFiles(List.of(segment), ExistingFileRule.EXISTING_FILE_RULE_FAIL);
            assertThatThrownBy(() -> analyst.deletePath("/.cordon", true)).hasMessageContaining("holds the dictionary");
        }
    }
}
