package dev.cordon.tests.storage;

import static dev.cordon.tests.storage.DictionaryChangeTest.createSource;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cordon.ingest.block.OriginalBlock;
import dev.cordon.ingest.policy.PolicyParser;
import dev.cordon.loader.Ingester;
import dev.cordon.loader.Source;
import dev.cordon.loader.typed.FileInput;
import dev.cordon.loader.typed.TypedTableStream;
import dev.cordon.protocol.catalog.ChangeDictionary;
import dev.cordon.protocol.catalog.ExistingFileRule;
import dev.cordon.protocol.catalog.WithdrawnBlock;
import dev.cordon.protocol.files.BlockRemainder;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.storage.DictionaryPaths;
import dev.cordon.storage.PurgeReceipt;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecordBuilder;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a dataset withholds stays withheld through purges, releases, renames, and later files and policies. */
class WithheldFieldTest {
    private static final String NAMES = "{format: csv, columns: {name: sensitive, ward: public}}";
    private static final String NOTES =
            "{format: csv, subject: mrn, columns: {mrn: sensitive, note: scan, day: public}}";

    private static EmbeddedCluster cluster;
    private static Ingester ingester;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = new EmbeddedCluster(directory, 1, 2);
        ingester = DictionaryChangeTest.createIngester(cluster, "", () -> {});
    }

    @AfterAll
    static void stopCluster() {
        ingester.close();
        cluster.close();
    }

    private static void ingest(String path, String policy, String content) throws IOException {
        ingest(createSource(path, policy, content), false);
    }

    private static void ingest(Source source, boolean hold) throws IOException {
        ingester.ingestFiles(List.of(source), new Ingester.Options(hold, true, ""));
    }

    private static String formatNotes(int day, String... notes) {
        StringBuilder table = new StringBuilder("mrn,note,day\n");
        for (String note : notes) {
            table.append("M")
                    .append(note.hashCode() >>> 1)
                    .append(',')
                    .append(note)
                    .append(',')
                    .append(day)
                    .append('\n');
        }
        return table.toString();
    }

    /** The rows of the first block whose second field is withheld or withdrawn, once the search has ended. */
    private static int[] listWithheldRows(String path) throws IOException {
        assertThat(Ingester.withdrawOutdatedBlocks(cluster.transport, Duration.ofMinutes(1))
                        .getIsComplete())
                .isTrue();
        FileEntry file = cluster.catalog.getFile(path);
        OriginalBlock block = OriginalBlock.open(cluster.storage.blobs().readBlob(file.getBlocks(0)));
        return file.getRemaindersByWithdrawnIdMap().get(file.getBlocks(0).getSanitizedId())
                                instanceof BlockRemainder remainder
                        && remainder.getWithdrawnColumnsList().contains(1)
                ? IntStream.range(0, block.getRowCount()).toArray()
                : block.getSanitizedView().getWithheldRows(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Relabel", "Reload", "Release"})
    void anErasedNameStaysWithheld(String command) throws IOException {
        String name = "Tobiah " + command + "feather";
        String notes = "/erased-notes/" + command;
        ingest("/erased/" + command, NAMES, "name,ward\n" + name + ",x\n");
        ingest(createSource(notes, NOTES, formatNotes(1, "routine visit", "met " + name)), command.equals("Release"));
        cluster.catalog.purgePath("/erased/" + command);
        ingest("/others/" + command, NAMES, "name,ward\nOther " + command + "son,x\n");
        Ingester.erasePurgedEntries(cluster.transport);

        // The second round follows no purge.
        for (int day = 2; day < 4; day++) {
            switch (command) {
                case "Relabel" -> ingester.relabelFiles(notes, null);
                case "Reload" -> ingest(notes, NOTES, formatNotes(day, "new visit", "met " + name, "routine visit"));
                default -> ingester.releaseFiles(notes);
            }
            assertThat(listWithheldRows(notes)).containsExactly(1);
        }
    }

    /** Each file is a header, a record that leaves, and one with the erased name. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Renamed | mrn | mrn,text,day;M1,routine visit,1;M2,met %s,1
            Swapped | mrn | mrn,day,note;M1,routine visit,1;M2,met %s,1
            Edited  |     | mrn,text,day,bed;M1,routine visit,2,7;M2,met %s,2,7
            Recoded | mrn | mrn,note,day;M8,routine visit,1;M9,met %s,1
            """)
    void anErasedNameStaysWithheldInAnotherLayout(String change, String subject, String reloaded) throws IOException {
        String name = "Tobiah " + change + "feather";
        String policy = "{format: csv, default: scan, columns: {mrn: sensitive}%s}"
                .formatted(subject == null ? "" : ", subject: " + subject);
        ingest("/layout-names/" + change, NAMES, "name,ward\n" + name + ",x\n");
        ingest("/layout/" + change, policy, "mrn,note,day\nM1,routine visit,1\nM2,met " + name + ",1\n");
        cluster.catalog.purgePath("/layout-names/" + change);

        ingest("/layout/" + change, policy, reloaded.formatted(name).replace(';', '\n'));

        assertThat(listWithheldRows("/layout/" + change)).containsExactly(1);
    }

    @ParameterizedTest
    @CsvSource({"Same, note, 1", "Renamed, text, 1", "Edited, text, 2"})
    void aTextThatHasLeftIsKeptOnlyForItsSubject(String change, String column, int day) throws IOException {
        String rows = "mrn,%s,day\nQ1" + change + ",saw Ng today,%2$d\nQ2" + change + ",saw Ng today,%2$d\n";
        String path = "/own/" + change;
        ingest(
                "/own-names/" + change,
                "{format: csv, subject: mrn, columns: {mrn: sensitive}}",
                "mrn,name\nQ2" + change + ",Ng\n");
        ingest(path, NOTES, rows.formatted("note", 1));
        cluster.catalog.purgePath("/own-names/" + change);

        ingest(path, NOTES.replace("note:", column + ":"), rows.formatted(column, day) + "Q3,new visit,3\n");

        assertThat(listWithheldRows(path)).containsExactly(1);
    }

    /** No search of the earlier version has ended when the reload sanitizes its rows. */
    @ParameterizedTest
    @ValueSource(strings = {"Held", "Earlier", "Together", "Renamed", "Subject"})
    void aReloadDoesNotSingleOutAFieldThatHasLeft(String order) throws IOException {
        String path = "/compared/" + order;
        String name = order.equals("Subject") ? "Yu" : "Oswin " + order + "ore";
        String notes = "mrn,note,day\nC1%s,routine visit,1\nC2%<s,called %s,1\n".formatted(order, name);
        ingest(path, NOTES, notes);
        // A held file is not searched.
        cluster.catalog.setHeld(path, true);
        Source names = createSource(
                "/compared-names/" + order,
                "{format: csv, subject: mrn, columns: {mrn: sensitive}}",
                "mrn,name\nC2%s,%s\n".formatted(order, name));
        String column = order.equals("Renamed") ? "text" : "note";
        Source reloaded =
                createSource(path, NOTES.replace("note", column), notes.replace("note", column) + "C3,admitted,2\n");

        switch (order) {
            case "Held" -> {
                ingest(reloaded, true);
                ingest(names, true);
            }
            case "Together" ->
                ingester.ingestDatasets(
                        List.of(List.of(reloaded), List.of(names)), new Ingester.Options(false, true, ""));
            default -> {
                ingest(names, false);
                ingest(reloaded, false);
            }
        }
        ingester.releaseFiles(path);

        assertThat(listWithheldRows(path)).isEqualTo(order.equals("Held") ? new int[] {0, 1, 2} : new int[] {0, 1});
        ingester.relabelFiles(path, null);
        assertThat(listWithheldRows(path)).containsExactly(1);
    }

    /** The cause is a purged label, a withdrawal, or a label that no search has seen. The rows move to b.csv. */
    @ParameterizedTest
    @CsvSource({
        "Purged, false, true",
        "Purged, true, false",
        "Withdrawn, false, false",
        "Withdrawn, true, true",
        "Unsearched, false, true",
        "Unsearched, true, false"
    })
    void aFieldStaysWithheldInAnotherFileOfTheReload(String cause, boolean prunes, boolean hasSubject)
            throws IOException {
        String name = "Mila " + cause + prunes;
        String dataset = "/split/" + cause + prunes;
        String policy = hasSubject ? NOTES : NOTES.replace("subject: mrn,", "");
        Source names = createSource(dataset + "-names/a.csv", NAMES, "name,ward\n" + name + ",x\n");
        if (cause.equals("Purged")) {
            ingest(names, false);
        }
        ingest(dataset + "/a.csv", policy, formatNotes(1, "routine visit", "met " + name));
        if (cause.equals("Purged")) {
            cluster.catalog.purgePath(names.path());
        } else {
            cluster.catalog.setHeld(dataset + "/a.csv", cause.equals("Unsearched"));
            ingest(names, false);
            listWithheldRows(names.path());
        }

        // The second round moves the rows on, and follows no purge and no withdrawal.
        String previous = "/a.csv";
        for (String file : List.of("/b.csv", "/c.csv")) {
            List<Source> sources = new ArrayList<>(List.of(createSource(
                    dataset + file,
                    policy,
                    formatNotes(hasSubject ? 2 : 1, "routine visit", "met " + name, "new in " + file))));
            if (!prunes) {
                sources.add(createSource(dataset + previous, policy, formatNotes(1, "other visit")));
            }
            ingester.ingestFiles(sources, new Ingester.Options(false, true, prunes ? dataset : ""));
            previous = file;

            assertThat(listWithheldRows(dataset + file))
                    .isEqualTo(cause.equals("Purged") ? new int[] {1} : new int[] {0, 1});
        }
        ingester.relabelFiles(dataset, null);
        assertThat(listWithheldRows(dataset + previous)).containsExactly(1);
    }

    @Test
    void anErasedNameStaysWithheldInARecordWithoutASubjectThatIsEditedAndMoved() throws IOException {
        String policy = NOTES.replace("subject: mrn,", "");
        ingest("/edited-names", NAMES, "name,ward\nEdna Editmove,x\n");
        ingest("/edited/a.csv", policy, formatNotes(1, "routine visit", "met Edna Editmove"));
        cluster.catalog.purgePath("/edited-names");

        ingester.ingestFiles(
                List.of(createSource("/edited/b.csv", policy, formatNotes(2, "routine visit", "met Edna Editmove"))),
                new Ingester.Options(false, true, "/edited"));

        assertThat(listWithheldRows("/edited/b.csv")).containsExactly(1);
    }

    /** A rare quoted note keeps its whole record inside. */
    @ParameterizedTest
    @CsvSource({"Same, a.csv, true", "Sibling, b.csv, true", "Other, closed/b.csv, false"})
    void anErasedNameStaysWithheldWhereverTheReloadPutsIt(String kind, String target, boolean isQuoted)
            throws IOException {
        String directory = "/wherever/" + kind + "/";
        String name = "Quinn " + kind + "feather";
        String row = (isQuoted ? "W1,\"stable, met %s\",%d\n" : "W1,met %s,%d\n");
        String others = formatNotes(
                1,
                IntStream.range(0, 100)
                        .mapToObj(index -> "slept well" + "!".repeat(index))
                        .toArray(String[]::new));
        ingest("/wherever-names/" + kind, NAMES, "name,ward\n" + name + ",x\n");
        ingest(directory + "a.csv", NOTES, others + row.formatted(name, 1));
        cluster.catalog.purgePath("/wherever-names/" + kind);

        Map<String, String> contents = new HashMap<>(Map.of("a.csv", others));
        contents.put(target, others + row.formatted(name, 2));
        List<Source> sources = new ArrayList<>();
        for (Map.Entry<String, String> file : contents.entrySet()) {
            sources.add(createSource(directory + file.getKey(), NOTES, file.getValue()));
        }
        ingester.ingestFiles(sources, new Ingester.Options(false, true, ""));

        assertThat(cluster.catalog.getFile(directory + target).getBlocks(0).getRowCount())
                .isEqualTo(isQuoted ? 100 : 101);
        assertThat(listWithheldRows(directory + target)).isEqualTo(isQuoted ? new int[0] : new int[] {100});
    }

    @Test
    void aReloadDoesNotSingleOutARecordThatItLeavesOut() throws IOException {
        String notes = formatNotes(
                        1,
                        IntStream.range(0, 100)
                                .mapToObj(index -> "slept well" + "!".repeat(index))
                                .toArray(String[]::new))
                + "R1,\"stable, met Rhea Rarequote\",1\n";
        ingest("/rare/notes", NOTES, notes);

        ingester.ingestDatasets(
                List.of(
                        List.of(createSource("/rare/notes", NOTES, notes + "R2,admitted,2\n")),
                        List.of(createSource("/rare-names/a.csv", NAMES, "name,ward\nRhea Rarequote,x\n"))),
                new Ingester.Options(false, true, ""));

        assertThat(listWithheldRows("/rare/notes")).hasSize(100);
    }

    @Test
    void aReloadDoesNotSingleOutAFieldThatItsOwnRecordLabels() throws IOException {
        String policy = "{format: csv, columns: {name: sensitive, note: scan, day: public}}";
        String rows = "name,note,day\nMara Drevany,routine visit,1\n%s,called Otto Ownrecord,1\n";
        ingest("/own-record", policy, rows.formatted("Ansel Brightwater"));

        ingest("/own-record", policy, rows.formatted("Otto Ownrecord"));

        assertThat(listWithheldRows("/own-record")).containsExactly(0, 1);
    }

    @Test
    void aReloadWithholdsOnlyTheMatchingFieldOfANewRow() throws IOException {
        ingest("/appended/notes", NOTES, formatNotes(1, "routine visit"));
        ingest("/appended/names", NAMES, "name,ward\nAda Appended,x\n");

        ingest("/appended/notes", NOTES, formatNotes(1, "routine visit", "called Ada Appended"));

        assertThat(listWithheldRows("/appended/notes")).containsExactly(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Reload", "Purge"})
    void aBlocksOnlyVisibleColumnStaysWithdrawn(String command) throws IOException {
        String path = "/only/" + command;
        String policy = NOTES.replace("public", "sensitive");
        String name = "Olly Only" + command;
        ingest(path, policy, formatNotes(1, "routine visit", "called " + name));
        ingest("/only-names/" + command, NAMES, "name,ward\n" + name + ",x\n");
        listWithheldRows(path);
        assertThat(cluster.catalog.getFile(path).getWithdrawnIdsList()).hasSize(1);

        if (command.equals("Purge")) {
            cluster.catalog.purgePath("/only-names/" + command);
            ingester.relabelFiles(path, null);
        } else {
            ingest(path, policy, formatNotes(1, "routine visit", "called " + name, "new visit"));
        }

        assertThat(listWithheldRows(path)).containsExactly(0, 1);
    }

    @Test
    void anAllowedWordLeavesAfterAPurge() throws IOException {
        ingest("/allowed/names", NAMES, "name,ward\nEnglish,x\n");
        ingest("/allowed/erased", NAMES, "name,ward\nEdda Erased,x\n");
        ingest("/allowed/notes", NOTES, formatNotes(1, "English", "Edda Erased speaks English"));
        cluster.catalog.purgePath("/allowed/erased");
        cluster.catalog.changeDictionary(ChangeDictionary.newBuilder().addAllowedWords("english"));

        ingester.relabelFiles("/allowed/notes", null);

        assertThat(listWithheldRows("/allowed/notes")).containsExactly(1);
    }

    @ParameterizedTest
    @CsvSource({"Oswin Release, 2", "Oswin Purge, 2", "Oswin Reload, 2", "Oswin Relabel, 1"})
    void onlyARelabelWithTheLabelReturnsAWithdrawnColumn(String name, int withheldCount) throws IOException {
        String notes = "/withdrawn-notes/" + name;
        ingest(notes, NOTES, formatNotes(1, "routine visit", "called " + name));
        ingest("/withdrawn/" + name, NAMES, "name,ward\n" + name + ",x\n");
        assertThat(listWithheldRows(notes)).hasSize(2);

        if (name.endsWith("Release")) {
            cluster.catalog.setHeld(notes, true);
            ingester.releaseFiles(notes);
        } else if (name.endsWith("Reload")) {
            for (int day = 2; day < 4; day++) {
                ingest(notes, NOTES, formatNotes(day, "routine visit", "called " + name, "visit on day " + day));
                assertThat(listWithheldRows(notes)).hasSize(withheldCount);
            }
            ingester.relabelFiles(notes, null);
            assertThat(listWithheldRows(notes)).containsExactly(1);
            return;
        } else {
            if (name.endsWith("Purge")) {
                cluster.catalog.purgePath("/withdrawn/" + name);
            }
            ingester.relabelFiles(notes, null);
        }

        assertThat(listWithheldRows(notes)).hasSize(withheldCount);
    }

    @Test
    void aReleaseWithdrawsAWholeColumnOfABlockThatHasLeft() throws IOException {
        ingest("/left/notes", NOTES, formatNotes(1, "routine visit", "called Hilda Heldover"));
        cluster.catalog.setHeld("/left/notes", true);
        ingest("/left/names", NAMES, "name,ward\nHilda Heldover,x\n");
        listWithheldRows("/left/names");

        ingester.releaseFiles("/left/notes");

        assertThat(listWithheldRows("/left/notes")).containsExactly(0, 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"day=2", "state=MA"})
    void aMovedFileGivesNoPolicyToItsNewDataset(String partition) throws IOException {
        String root = "/moved-" + partition.length();
        ingest(root + "/visits/day=1/a.csv", NAMES, "name,ward\nMona Moved,x\n");
        ingest(root + "/wards/a.csv", "{format: csv, default: public}", "ward,beds\nx,1\n");
        cluster.catalog.makeDirectory(root + "/visits/" + partition);
        cluster.catalog.renamePath(root + "/wards/a.csv", root + "/visits/" + partition + "/a.csv", false);
        assertThatThrownBy(() -> ingester.findInheritedPolicy(root + "/visits/" + partition))
                .hasMessageContaining("different policies");

        cluster.catalog.deletePath(root + "/visits/day=1", true);
        ingester.relabelFiles(root, null);
        assertThatThrownBy(() -> ingester.findInheritedPolicy(root + "/visits/" + partition))
                .hasMessageContaining("were moved there");

        ingester.relabelFiles(root, PolicyParser.parse("{format: csv, default: public}"));
        assertThat(ingester.findInheritedPolicy(root + "/visits/" + partition)
                        .policy()
                        .text())
                .contains("public");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ward: sensitive}", "ward: scan}", "ward: public}, match_words: [name]"})
    void anIngestDoesNotLoosenARelabeledPolicy(String tightening) throws IOException {
        String dataset = "/tightened/table" + tightening.length();
        String strict = NAMES.replace("ward: public}", tightening);
        String content = "name,ward\nTina Tight,Yew Wing\n";
        ingest(dataset + "/day=1/a.csv", NAMES, content);
        ingester.relabelFiles(dataset, PolicyParser.parse(strict));
        ingest(dataset + "/day=2/a.csv", strict, content);
        cluster.catalog.deletePath(dataset + "/day=1", true);

        for (String path : List.of("/day=2/a.csv", "/day=3/a.csv")) {
            assertThatThrownBy(() -> ingest(dataset + path, NAMES + " # edited", content))
                    .hasMessageContaining("withholds less");
        }
        ingest(dataset + "/beds.csv", "{format: csv, default: public}", "ward,beds,floor\nx,1,2\n");
        ingester.relabelFiles(dataset + "/day=2", PolicyParser.parse(NAMES));
        ingest(dataset + "/day=3/a.csv", NAMES, content);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'string','double'",
                "'long','double','string'",
                "'double',{'type':'enum','name':'E','symbols':['A']},'string'"
            })
    void aPolicyNamesAUnionsBranchByItsType(String branches, @TempDir Path directory) throws IOException {
        ingest(createUnionSource("/unions/day=1/a", "'double','string'", directory), false);
        ingest(createUnionSource("/unions/day=2/a", "'null','double','string'", directory), false);

        assertThatThrownBy(() -> ingest(createUnionSource("/other-unions/a", branches, directory), false))
                .hasMessageContaining("members of 'result' by position");
    }

    private static void markUpgrade() throws IOException {
        cluster.catalog.publishFiles(
                List.of(FileEntry.newBuilder().setPath(DictionaryPaths.COMPLETE).build()),
                ExistingFileRule.EXISTING_FILE_RULE_REPLACE);
    }

    @Test
    void aReleaseSanitizesAFileThatWasHeldAtTheUpgrade() throws IOException {
        ingest("/upgraded/notes", NOTES, formatNotes(1, "routine visit", "called Ulla Upgraded"));
        cluster.catalog.setHeld("/upgraded/notes", true);
        markUpgrade();
        ingest("/upgraded/names", NAMES, "name,ward\nUlla Upgraded,x\n");

        ingester.releaseFiles("/upgraded/notes");

        assertThat(listWithheldRows("/upgraded/notes")).containsExactly(1);
    }

    @Test
    void aRelabelAfterAPurgeReturnsABlockThatAnUpgradeWithdrew() throws IOException {
        ingest("/whole/names", NAMES, "name,ward\nWanda Whole,x\n");
        ingest("/whole/notes", NOTES, formatNotes(1, "routine visit", "called Wanda Whole"));
        FileEntry file = cluster.catalog.getFile("/whole/notes");
        cluster.catalog.withdrawBlocks(List.of(WithdrawnBlock.newBuilder()
                .setFileVersion(file.getVersion())
                .setSanitizedId(file.getBlocks(0).getSanitizedId())
                .build()));
        markUpgrade();
        cluster.catalog.purgePath("/whole/names");

        ingester.relabelFiles("/whole/notes", null);

        assertThat(listWithheldRows("/whole/notes")).containsExactly(1);
    }

    @Test
    void aReplacementKeepsTheHold() throws IOException {
        ingest(createSource("/replaced/a.csv", NOTES, formatNotes(1, "routine visit")), true);

        ingest("/replaced/a.csv", NOTES, formatNotes(2, "routine visit"));

        assertThat(cluster.catalog.getFile("/replaced/a.csv").getHeld()).isTrue();
    }

    @Test
    void aRelabelRefusesAnEncodingThatNeedsAnotherConversion() throws IOException {
        ingest("/encoding/a.csv", NAMES, "name,ward\nEnna Coding,x\n");

        assertThatThrownBy(() -> ingester.relabelFiles(
                        "/encoding", PolicyParser.parse(NAMES.replace("csv,", "csv, encoding: gbk,"))))
                .hasMessageContaining("cordon ingest --replace");
    }

    @Test
    void aCorrectionKeepsTheBlobsOfItsSupersededSegmentWithoutABackup() throws IOException {
        ingest("/corrected/a.csv", NAMES.replace("public", "sensitive"), "name,ward\nCora Rected,Elm Wing\n");
        String directory = DictionaryPaths.getContentDirectory(
                cluster.catalog.getFile("/corrected/a.csv").getContentHash());
        FileEntry segment = cluster.catalog.listFiles(directory).getFirst();

        ingester.relabelFiles("/corrected", PolicyParser.parse(NAMES));
        PurgeReceipt.collectConfirmations(cluster.transport);

        assertThat(cluster.catalog.listFilePaths(directory)).doesNotContain(segment.getPath());
        assertThat(cluster.countReplicas(segment.getBlocks(0).getBlobId())).isEqualTo(2);
    }

    @Test
    void aPruneDeletesNoFileThatWasAddedMeanwhile() throws IOException {
        String content = "name,ward\nPia Pruned,x\n";
        List<Source> sources = List.of(createSource("/pruned/day=1/a.csv", NAMES, content));
        try (Ingester reload = DictionaryChangeTest.createIngester(
                cluster, "sanitizing", () -> ingest("/pruned/day=2/a.csv", NAMES, content))) {
            assertThatThrownBy(() -> reload.ingestFiles(sources, new Ingester.Options(false, true, "/pruned")))
                    .hasMessageContaining("another command added /pruned/day=2/a.csv");
        }

        assertThat(cluster.catalog.listFilePaths("/pruned")).containsExactly("/pruned/day=2/a.csv");
    }

    private static Source createUnionSource(String path, String branches, Path directory) throws IOException {
        Schema schema = new Schema.Parser()
                .parse("{'type':'record','name':'R','fields':[{'name':'result','type':[%s]}]}"
                        .formatted(branches)
                        .replace('\'', '"'));
        Path file = Files.createTempFile(directory, "", ".avro");
        try (var writer = new DataFileWriter<>(new GenericDatumWriter<>(schema)).create(schema, file.toFile())) {
            writer.append(new GenericRecordBuilder(schema).set("result", "text").build());
        }
        var policy = PolicyParser.parse("{format: avro, columns: {result.member0: public, result.member1: sensitive}}");
        return new Source(path, path, 1, policy, UTF_8, () -> TypedTableStream.open(FileInput.open(file), policy));
    }
}
