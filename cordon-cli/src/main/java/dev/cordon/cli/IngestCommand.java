package dev.cordon.cli;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.cordon.client.TemporaryFiles;
import dev.cordon.ingest.label.LabelSummary;
import dev.cordon.ingest.policy.Policy;
import dev.cordon.ingest.policy.PolicyParser;
import dev.cordon.loader.DryRun;
import dev.cordon.loader.ExternalFileClient;
import dev.cordon.loader.Ingester;
import dev.cordon.loader.InheritedPolicy;
import dev.cordon.loader.Source;
import dev.cordon.loader.SourceList;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.CatalogClient;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "ingest", description = "Adds files to a directory of the cluster, under a label policy.")
@SuppressWarnings("NullAway.Init")
final class IngestCommand implements Callable<Integer> {
    private static final String STANDARD_INPUT = "-";

    @Spec
    CommandSpec command;

    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Mixin
    IngestOptions options = new IngestOptions();

    @Option(
            names = "--policy",
            paramLabel = "FILE",
            description = "Default: the policy of the dataset that PATH is in.")
    @Nullable
    Path policyFile;

    @Option(
            names = "--datasets",
            description =
                    "Loads several tables in one step: each source directory NAME goes to PATH/NAME, and --policy is a directory with its NAME.yaml.")
    boolean hasDatasets;

    @Option(names = "--replace", description = "Replaces files that exist with other content or another policy.")
    boolean replace;

    @Option(names = "--prune", description = "With --replace: deletes every other file below PATH in the same step.")
    boolean prune;

    @Option(names = "--hold", description = "Uploads nothing until 'cordon release PATH'.")
    boolean hold;

    @Option(names = "--sharded", description = "Each trusted worker has files of its own at the URIs, and reads those.")
    boolean sharded;

    @Option(names = "--dry-run", description = "Shows the share withheld from each column, and why. Needs no cluster.")
    boolean dryRun;

    @Option(names = "--name", paramLabel = "NAME", description = "The file name for the source '-'.")
    @Nullable
    String standardInputName;

    @Parameters(
            arity = "2..*",
            paramLabel = "SOURCE... PATH",
            hideParamSyntax = true,
            description =
                    "Local files, directories or '-' for standard input, or else URIs (hdfs://, s3a://, file://), which the trusted workers read; then the directory in the cluster.")
    List<String> arguments;

    /** @param policy null to inherit it */
    private record Dataset(
            String directory,
            List<String> sourceArguments,
            @Nullable Policy policy) {}

    @Override
    public Integer call() throws IOException {
        checkUsage(!prune || replace, "--prune needs --replace");
        checkUsage(!hold || !options.waitForUpload, "--hold uploads nothing, so it excludes --wait");
        checkUsage(arguments.getLast().startsWith("/"), "PATH must be an absolute path in the cluster");
        checkUsage(
                arguments.contains(STANDARD_INPUT) == (standardInputName != null),
                "The source '-' and --name need each other");
        checkUsage(
                standardInputName == null || standardInputName.matches("[^/.][^/]*"),
                "--name must be a file name that has no '/' and does not start with '.'");
        List<String> sourceArguments = arguments.subList(0, arguments.size() - 1);
        boolean hasUris = sourceArguments.stream().anyMatch(ExternalFileClient::isUri);
        checkUsage(
                !hasUris || sourceArguments.stream().allMatch(ExternalFileClient::isUri),
                "Give either local sources or URIs");
        checkUsage(hasUris || !sharded, "--sharded needs URIs, such as file:///data/shard");
        checkUsage(!hasUris || !dryRun, "--dry-run reads only local files; copy a sample to this machine");
        String directory = new IngestOptions.ClusterPathConverter().convert(arguments.getLast());
        checkUsage(
                !hasDatasets || !(prune || dryRun || standardInputName != null),
                "--datasets excludes --prune, --dry-run and the source '-'");
        List<Dataset> datasets = hasDatasets
                ? listDatasets(sourceArguments, directory)
                : List.of(new Dataset(directory, sourceArguments, policyFile == null ? null : readPolicy(policyFile)));
        if (dryRun) {
            checkUsage(policyFile != null, "--dry-run needs --policy");
            printSummaries(
                    listSources(Objects.requireNonNull(datasets.getFirst().policy()), datasets.getFirst())
                            .getSources());
            return 0;
        }
        try (Transport transport = cluster.openTransport();
                ProgressBar bar = new ProgressBar();
                Ingester ingester = options.createIngester(transport, bar)) {
            List<InheritedPolicy> inheritedPolicies = new ArrayList<>();
            List<SourceList> sourceLists = new ArrayList<>();
            for (Dataset dataset : datasets) {
                InheritedPolicy inherited =
                        dataset.policy() == null ? ingester.findInheritedPolicy(dataset.directory()) : null;
                Policy policy = inherited == null ? Objects.requireNonNull(dataset.policy()) : inherited.policy();
                sourceLists.add(
                        hasUris ? listExternalSources(transport, policy, dataset) : listSources(policy, dataset));
                if (inherited != null) {
                    inherited.verifySources(sourceLists.getLast().getSources());
                    inheritedPolicies.add(inherited);
                    bar.printLine("Using the policy of the files below " + inherited.directory());
                }
            }
            List<String> prunedPaths = prune
                    ? sourceLists
                            .getFirst()
                            .listPrunedPaths(new CatalogClient(transport.getCoordinator()).listFilePaths(directory))
                    : List.of();
            List<List<Source>> sources =
                    sourceLists.stream().map(SourceList::getSources).toList();
            Ingester.Result result = ingester.ingestDatasets(
                    sources,
                    new Ingester.Options(
                            hold, replace, prune ? directory : "", prune ? prunedPaths : null, inheritedPolicies));
            Map<String, Source> sourcesByPath = Maps.uniqueIndex(Iterables.concat(sources), Source::path);
            prunedPaths.forEach(path -> bar.printLine("Deleted " + path + ": no source has it"));
            for (FileEntry file : result.skipped()) {
                boolean samePolicy = file.getTable()
                        .getPolicyHash()
                        .equals(Objects.requireNonNull(sourcesByPath.get(file.getPath()))
                                .policy()
                                .computeHash());
                bar.printLine("Skipped " + file.getPath() + ": it exists with the same content"
                        + (samePolicy ? "" : ". It keeps its earlier policy; give --replace to apply this one")
                        + describeHold(file));
            }
            options.reportLabels(transport, ingester, bar);
            options.awaitUpload(
                    transport,
                    Stream.concat(result.ingested().stream(), result.skipped().stream())
                            .toList(),
                    bar);
            bar.close();
            long heldCount =
                    result.ingested().stream().filter(FileEntry::getHeld).count();
            System.out.println("Ingested " + IngestOptions.describeFiles(result.ingested())
                    + (hold ? ", held" : heldCount > 0 ? ", %,d still held".formatted(heldCount) : ""));
        }
        return 0;
    }

    /** Sources of the same name are one dataset. */
    private List<Dataset> listDatasets(List<String> sourceArguments, String directory) throws IOException {
        checkUsage(
                policyFile == null || Files.isDirectory(policyFile),
                "With --datasets, --policy is a directory of NAME.yaml files");
        Map<String, List<String>> argumentsByName = new LinkedHashMap<>();
        for (String argument : sourceArguments) {
            String name = argument.replaceFirst("/+$", "").replaceFirst("(?s).*/", "");
            checkUsage(
                    name.matches("[^._].*")
                            && (ExternalFileClient.isUri(argument) || Files.isDirectory(Path.of(argument))),
                    "With --datasets, a source is a directory that ends with its dataset's name, not '" + argument
                            + "'");
            argumentsByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(argument);
        }
        List<Dataset> datasets = new ArrayList<>();
        for (Map.Entry<String, List<String>> named : argumentsByName.entrySet()) {
            datasets.add(new Dataset(
                    new IngestOptions.ClusterPathConverter().convert(directory + "/" + named.getKey()),
                    named.getValue(),
                    policyFile == null ? null : readPolicy(policyFile.resolve(named.getKey() + ".yaml"))));
        }
        return datasets;
    }

    private static Policy readPolicy(Path file) throws IOException {
        Policy policy = PolicyParser.read(file);
        if (policy.subject() == null
                && !(policy.matchWords().isEmpty() && policy.commonValues().isEmpty())) {
            System.err.println("cordon: warning: the policy has no subject, so match_words and common_values withhold"
                    + " a value only within its own record");
        }
        return policy;
    }

    private String describeHold(FileEntry skipped) {
        if (skipped.getHeld()) {
            return hold ? "" : ". It is still held";
        }
        return hold ? ". It is not held, since it has left already" : "";
    }

    private static void printSummaries(List<Source> sources) throws IOException {
        LabelSummary summary;
        try (ProgressBar bar = new ProgressBar()) {
            summary = DryRun.summarizeSources(sources, IngestOptions.createProgress(bar));
        }
        System.out.println((sources.size() == 1 ? sources.getFirst().name() : sources.size() + " files") + ": "
                + summary.formatTable());
        System.out.println("Nothing was ingested. The labeled values of other datasets may withhold more.");
    }

    private SourceList listSources(Policy policy, Dataset dataset) throws IOException {
        SourceList sources = new SourceList(policy, dataset.directory());
        for (String argument : dataset.sourceArguments()) {
            Path path = Path.of(argument);
            if (argument.equals(STANDARD_INPUT)) {
                sources.addFile(spoolStandardInput(), "standard input", String.valueOf(standardInputName));
            } else if (Files.isDirectory(path)) {
                sources.addDirectory(path);
            } else {
                sources.addFile(path, argument, String.valueOf(path.getFileName()));
            }
        }
        return sources;
    }

    private SourceList listExternalSources(Transport transport, Policy policy, Dataset dataset) throws IOException {
        SourceList sources = new SourceList(policy, dataset.directory());
        sources.setRequiresDirectories(hasDatasets);
        ExternalFileClient external = new ExternalFileClient(transport);
        for (String uri : dataset.sourceArguments()) {
            if (sharded) {
                external.addShardedFiles(uri, sources);
            } else {
                external.addSharedFiles(uri, sources);
            }
        }
        return sources;
    }

    /** An ingest reads its sources more than once. Only the owner can read the temporary file. */
    private static Path spoolStandardInput() throws IOException {
        Path file = TemporaryFiles.createFile(".input");
        try (OutputStream output = Files.newOutputStream(file)) {
            System.in.transferTo(output);
        }
        return file;
    }

    private void checkUsage(boolean condition, String problem) {
        if (!condition) {
            throw new ParameterException(command.commandLine(), problem);
        }
    }
}
