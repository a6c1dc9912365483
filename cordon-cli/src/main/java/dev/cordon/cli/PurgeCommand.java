package dev.cordon.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.cordon.loader.Ingester;
import dev.cordon.protocol.catalog.ChangeResult;
import dev.cordon.protocol.catalog.DerivedOutput;
import dev.cordon.protocol.transport.Failures;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.CatalogClient;
import dev.cordon.storage.PurgeReceipt;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "purge",
        description = "Erases a path with its old versions, replicas, dictionary entries and sanitized copies.")
final class PurgeCommand implements Callable<Integer> {
    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Option(names = "--json", description = "Prints the receipt as JSON.")
    boolean isJson;

    @ArgGroup(multiplicity = "1")
    Target target = new Target();

    static final class Target {
        @Parameters(
                paramLabel = "PATH",
                converter = IngestOptions.ClusterPathConverter.class,
                description = "An absolute path in the cluster. It may have been deleted already.")
        String path = "";

        @Option(
                names = "--status",
                description =
                        "Purges nothing. Lists the nodes that have erased all earlier purges, and fails unless all have.")
        boolean isStatus;
    }

    @Override
    public Integer call() throws IOException {
        try (Transport transport = cluster.openTransport()) {
            ObjectNode json = Json.createObject();
            List<String> lines = new ArrayList<>();
            boolean hasDerivedOutputs = false;
            if (!target.isStatus) {
                String path = target.path;
                ChangeResult result = new CatalogClient(transport.getCoordinator()).purgePath(path);
                if (result.equals(ChangeResult.getDefaultInstance())) {
                    throw new FileNotFoundException(path + " has no file and no old version");
                }
                describePurge(path, result, json, lines);
                hasDerivedOutputs = result.getDerivedOutputsCount() > 0 || result.getRedactedJobCount() > 0;
            }
            boolean isDictionaryErased = true;
            ArrayNode sharingPaths = json.putArray("dictionary_kept_by");
            try (ProgressBar bar = new ProgressBar();
                    Ingester ingester = new Ingester(transport, null, IngestOptions.createProgress(bar))) {
                // A file that cannot be rescanned must not keep the other purged values.
                Ingester.erasePurgedEntries(transport);
                for (String path : ingester.erasePurgedBases()) {
                    sharingPaths.add(path);
                    lines.add("Kept in the dictionary: the values of a purged version, which old versions of " + path
                            + " may share. A purge of that path erases them.");
                }
                Ingester.erasePurgedEntries(transport);
            } catch (IOException e) {
                isDictionaryErased = false;
                lines.add("The dictionary still holds hashes of purged values (" + e.getMessage()
                        + "). 'cordon purge --status' erases them.");
            }
            json.put("dictionary_erased", isDictionaryErased);
            PurgeReceipt receipt = PurgeReceipt.collectConfirmations(transport);
            receipt.confirmedNodeIds().forEach(json.putArray("confirmed_nodes")::add);
            receipt.pendingNodeIds().forEach(json.putArray("pending_nodes")::add);
            lines.add("Erased on: " + String.join(", ", receipt.confirmedNodeIds()));
            if (!receipt.pendingNodeIds().isEmpty()) {
                lines.add("Not confirmed, and erased on return: " + String.join(", ", receipt.pendingNodeIds())
                        + ". Check with 'cordon purge --status', from a directory that lists every node."
                        + " A trusted worker is not confirmed until its earlier detached runs have ended.");
            }
            if (isJson) {
                Json.print(json);
            } else {
                lines.forEach(System.out::println);
            }
            if (hasDerivedOutputs && !System.out.checkError()) {
                acknowledgePurge(transport, target.path);
            }
            return !isDictionaryErased
                            || (target.isStatus && !receipt.pendingNodeIds().isEmpty())
                    ? Failures.EXIT_FAILURE
                    : 0;
        }
    }

    /** The purge is complete without the acknowledgement, so a failure does not change the exit status. */
    private static void acknowledgePurge(Transport transport, String path) {
        try {
            new CatalogClient(transport.getCoordinator()).acknowledgePurge(path);
        } catch (IOException e) {
            System.err.println(
                    "cordon: warning: the next purge of " + path + " may list these outputs again. " + e.getMessage());
        }
    }

    private static void describePurge(String path, ChangeResult result, ObjectNode json, List<String> lines) {
        Instant now = Instant.now();
        json.put("path", path)
                .put("time", now.toString())
                .put("file_versions", result.getFileCount())
                .put("blocks", result.getPurgedBlockCount())
                .put("stored_bytes", result.getPurgedStoredBytes())
                .put("dictionary_segments", result.getPurgedDictionarySegmentCount());
        lines.add("Purged %s at %s".formatted(path, now));
        lines.add("  File versions:       %d".formatted(result.getFileCount()));
        lines.add("  Blocks:              %d (%d bytes for each replica)"
                .formatted(result.getPurgedBlockCount(), result.getPurgedStoredBytes()));
        lines.add("  Dictionary segments: %d".formatted(result.getPurgedDictionarySegmentCount()));
        ArrayNode outputs = json.putArray("derived_outputs");
        for (DerivedOutput output : result.getDerivedOutputsList()) {
            outputs.addObject().put("job_id", output.getJobId()).put("output_path", output.getOutputPath());
            lines.add("Not purged: %s, which job %d derived from this data"
                    .formatted(output.getOutputPath(), output.getJobId()));
        }
    }
}
