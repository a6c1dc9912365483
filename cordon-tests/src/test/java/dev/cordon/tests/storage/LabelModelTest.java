package dev.cordon.tests.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.cordon.ingest.block.OriginalBlock;
import dev.cordon.ingest.policy.PolicyParser;
import dev.cordon.loader.Ingester;
import dev.cordon.loader.Source;
import dev.cordon.protocol.files.FileEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Interleaves and interrupts the commands that change labels, and compares the blocks that belong in the untrusted pool
 * with a model of what is labeled.
 */
class LabelModelTest {
    private static final int STEP_COUNT = 40;
    private static final List<String> PATHS = List.of("/people/a", "/people/b", "/people/c");
    private static final List<String> NAMES = IntStream.range(0, 12)
            .mapToObj(index -> "Person " + (char) ('A' + index) + "ndor")
            .toList();
    private static final String STRICT = "{format: csv, columns: {name: sensitive, ward: public}}";
    private static final String LAX = "{format: csv, columns: {name: public, ward: public}}";
    private static final String WIDER = "{format: csv, columns: {name: sensitive, ward: public, bed: public}}";
    private static final String NOTES = "{format: csv, columns: {note: scan, visit: public}}";

    /** The names that each path's published versions have labeled, less those that a later one has published unlabeled. */
    private final SetMultimap<String, String> labeledNamesByPath = HashMultimap.create();

    private final List<String> history = new ArrayList<>();
    private EmbeddedCluster cluster;
    private Random random;
    private int shownCount;
    private int withheldCount;

    private interface Command {
        void runCommand(Ingester ingester) throws IOException;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void noReleasedBlockShowsALabeledName(int seed, @TempDir Path directory) throws Exception {
        random = new Random(seed);
        try (EmbeddedCluster started = new EmbeddedCluster(directory, 1, 2)) {
            cluster = started;
            for (int step = 0; step < STEP_COUNT; step++) {
                runRandomCommand(true);
                try (Ingester ingester = createIngester("", () -> {})) {
                    // A reload withholds the whole column after a later label, so a new file checks each name.
                    ingester.ingestFiles(
                            List.of(createNotes("/notes/last"), createNotes("/notes/new/a")),
                            new Ingester.Options(false, true, ""));
                }
                checkReleasedNotes();
                cluster.catalog.deletePath("/notes/new", true);
            }
        }
        assertThat(List.of(shownCount, withheldCount)).allMatch(count -> count > STEP_COUNT);
    }

    private void runRandomCommand(boolean mayOverlap) throws IOException {
        Command command = chooseCommand();
        String phase = random.nextBoolean() ? "sanitizing" : "reading labeled values";
        int fault = mayOverlap ? random.nextInt(3) : 0;
        try (Ingester ingester = createIngester(fault == 0 ? "" : phase, () -> {
            history.add((fault == 1 ? "interrupted while " : "overlapped while ") + phase);
            if (fault == 1) {
                throw new IOException("interrupted");
            }
            runRandomCommand(false);
        })) {
            command.runCommand(ingester);
        } catch (IOException | UncheckedIOException e) {
            history.add("failed: " + e.getMessage());
        }
        observePublishedFiles();
    }

    private Command chooseCommand() {
        String path = PATHS.get(random.nextInt(PATHS.size()));
        String target = PATHS.get(random.nextInt(PATHS.size()));
        String policy = List.of(STRICT, STRICT, LAX, WIDER).get(random.nextInt(4));
        // Few contents, so that paths share them.
        int firstName = 2 * random.nextInt(NAMES.size() / 2 - 1);
        int kind = random.nextInt(14);
        history.add("command %d on %s, %s with %s, names from %d".formatted(kind, path, target, policy, firstName));
        return switch (kind) {
            case 0, 1, 2, 3, 4 ->
                ingester -> ingest(
                        ingester,
                        path,
                        policy,
                        formatTable(
                                policy.equals(WIDER) ? "name,ward,bed" : "name,ward",
                                NAMES.subList(firstName, firstName + 3),
                                policy.equals(WIDER) ? ",w,b" : ",w"));
            case 5, 6, 7 -> ingester -> ingester.relabelFiles(path, PolicyParser.parse(policy));
            case 8 -> ingester -> ingester.relabelFiles("/", null);
            case 9 ->
                ingester ->
                        ingester.ingestFiles(List.of(createNotes("/notes/held")), new Ingester.Options(true, true, ""));
            case 10 -> ingester -> ingester.releaseFiles("/");
            case 11 -> _ -> cluster.catalog.deletePath(path, false);
            case 12 ->
                _ -> {
                    cluster.catalog.renamePath(path, target, true);
                    labeledNamesByPath.putAll(target, labeledNamesByPath.removeAll(path));
                };
            default ->
                _ -> {
                    cluster.catalog.purgePath(path);
                    labeledNamesByPath.removeAll(path);
                };
        };
    }

    private void observePublishedFiles() throws IOException {
        for (FileEntry file : cluster.catalog.findFiles(PATHS, true).values()) {
            List<String> names = NAMES.stream()
                    .filter(new String(cluster.readFile(file), UTF_8)::contains)
                    .toList();
            if (file.getTable().getPolicy().equals(LAX)) {
                labeledNamesByPath.get(file.getPath()).removeAll(names);
            } else {
                labeledNamesByPath.putAll(file.getPath(), names);
            }
        }
    }

    private void checkReleasedNotes() throws IOException {
        assertThat(Ingester.withdrawOutdatedBlocks(cluster.transport, Duration.ofMinutes(1))
                        .getIsComplete())
                .isTrue();
        for (FileEntry file : cluster.catalog.listReleasedFiles()) {
            if (file.getPath().startsWith("/notes/") && file.getWithdrawnIdsCount() == 0) {
                List<String> shownNames = new ArrayList<>(NAMES);
                for (int row : OriginalBlock.open(cluster.storage.blobs().readBlob(file.getBlocks(0)))
                        .getSanitizedView()
                        .getWithheldRows(0)) {
                    shownNames.remove(NAMES.get(row));
                    withheldCount++;
                }
                shownCount += shownNames.size();
                assertThat(shownNames)
                        .as("%s after %s", file.getPath(), String.join("\n", history))
                        .noneMatch(labeledNamesByPath::containsValue);
            }
        }
    }

    private Source createNotes(String path) throws IOException {
        return DictionaryChangeTest.createSource(
                path, NOTES, formatTable("note,visit", NAMES, " called," + history.size()));
    }

    private static String formatTable(String header, List<String> names, String rest) {
        return names.stream().map(name -> name + rest + "\n").collect(Collectors.joining("", header + "\n", ""));
    }

    private static void ingest(Ingester ingester, String path, String policy, String content) throws IOException {
        ingester.ingestFiles(
                List.of(DictionaryChangeTest.createSource(path, policy, content)),
                new Ingester.Options(false, true, ""));
    }

    private Ingester createIngester(String phase, DictionaryChangeTest.Action action) {
        return DictionaryChangeTest.createIngester(cluster, phase, action);
    }
}
