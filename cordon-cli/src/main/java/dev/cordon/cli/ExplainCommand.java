package dev.cordon.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.cordon.client.batch.Batch;
import dev.cordon.client.batch.Manifest;
import dev.cordon.client.driver.Driver;
import dev.cordon.client.driver.DriverResult;
import dev.cordon.client.driver.JobJar;
import dev.cordon.client.submit.ClusterRunner;
import dev.cordon.client.submit.JobListener;
import dev.cordon.client.submit.RunOptions;
import dev.cordon.protocol.job.JobExplanation;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.Placement;
import dev.cordon.protocol.job.PlacementReason;
import dev.cordon.protocol.transport.Failures;
import dev.cordon.protocol.transport.Transport;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code cordon explain}. It runs each driver up to its first submission, and changes nothing that a user sees. */
@Command(
        name = "explain",
        description = "Says what would run where, and why.",
        modelTransformer = DriverArguments.class)
final class ExplainCommand implements Callable<Integer>, JobListener {
    private static final RunOptions RUN_OPTIONS =
            new RunOptions(RunOptions.Mode.EXPLAIN, Placement.PLACEMENT_AUTO, "", Duration.ZERO, false, 0, true);
    private static final int MAX_CONCURRENCY = 8;

    @Spec
    @SuppressWarnings("NullAway.Init")
    CommandSpec command;

    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Mixin
    DeclarationOption declaration = new DeclarationOption();

    @Option(names = "--batch", paramLabel = "MANIFEST", description = "Explains every job of a manifest.")
    @Nullable
    Path manifestPath;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "Substitutes VALUE for $${NAME} in args.")
    Map<String, String> variables = new HashMap<>();

    @Option(names = "--json", description = "Prints JSON.")
    boolean isJson;

    @Parameters(paramLabel = "JAR CLASS ARGUMENT")
    List<String> words = new ArrayList<>();

    private final Map<String, Plan> plans = new ConcurrentSkipListMap<>();

    /** A driver that bypasses the cluster has an explanation with only a reason. The class is empty for none. */
    private record Plan(JobExplanation explanation, boolean usesCluster, String declaredCombinerClass) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (words.isEmpty() == (manifestPath == null)) {
            throw new ParameterException(command.commandLine(), "Give either JAR CLASS ARGUMENT... or --batch");
        }
        if (manifestPath != null && declaration.isDeclared) {
            throw new ParameterException(
                    command.commandLine(), "With --batch, give a job 'independent_libraries: true' in the manifest");
        }
        Map<String, DriverResult> results;
        PrintStream standardOutput = System.out;
        System.setOut(System.err);
        try (Transport transport = cluster.openTransport()) {
            results = runDrivers(new ClusterRunner(transport, RUN_OPTIONS, this));
        } finally {
            System.setOut(standardOutput);
        }
        if (isJson) {
            printJson();
        } else if (!plans.isEmpty()) {
            plans.forEach(ExplainCommand::printExplanation);
            System.out.println("Only a driver's first job is shown. Job output is wholly sensitive, so a later stage"
                    + " that reads it runs in the trusted pool.");
        }
        int exitStatus = 0;
        for (Map.Entry<String, DriverResult> entry : results.entrySet()) {
            DriverResult result = entry.getValue();
            if (!plans.containsKey(entry.getKey())) {
                String failure = result.isSuccess() ? "The driver submitted no job" : result.failure();
                System.err.println("cordon: " + entry.getKey() + ": " + failure);
                exitStatus = Math.max(exitStatus, Math.max(Failures.EXIT_FAILURE, result.exitStatus()));
            }
        }
        return exitStatus;
    }

    @Override
    public void onExplanation(Driver driver, JobSpec spec, JobExplanation explanation) {
        String combinerClass = spec.getSettingsOrDefault(
                MRJobConfig.COMBINE_CLASS_ATTR, spec.getSettingsOrDefault("mapred.combiner.class", ""));
        plans.putIfAbsent(driver.name(), new Plan(explanation, true, combinerClass));
    }

    @Override
    public void onOtherFramework(Driver driver, String description) {
        JobExplanation explanation = JobExplanation.newBuilder()
                .addReasons(PlacementReason.newBuilder()
                        .setMessage(description)
                        .setSuggestion("remove that setting, and create the job from new Configuration()"))
                .build();
        plans.putIfAbsent(driver.name(), new Plan(explanation, false, ""));
    }

    private Map<String, DriverResult> runDrivers(ClusterRunner runner) throws IOException, InterruptedException {
        if (manifestPath != null) {
            try (Batch batch = new Batch(Manifest.read(manifestPath, variables))) {
                return batch.run(runner, MAX_CONCURRENCY);
            }
        }
        try (JobJar jar = new JobJar(Path.of(words.getFirst()))) {
            Driver driver = Driver.parse(jar, words.subList(1, words.size()), 0)
                    .withIndependentLibraries(declaration.isDeclared);
            return Map.of(driver.name(), runner.run(driver));
        }
    }

    private static void printExplanation(String name, Plan plan) {
        JobExplanation explanation = plan.explanation();
        System.out.println(name);
        if (!plan.usesCluster()) {
            printReason("  Driver:   ", explanation.getReasons(0));
            System.out.println();
            return;
        }
        System.out.println("  Map:      "
                + (explanation.getMapsUntrusted()
                        ? "may run in the untrusted pool; rows that need a withheld field run in the trusted pool"
                        : "runs in the trusted pool"));
        if (explanation.getColumnsReadCount() > 0) {
            System.out.println("  Columns:  " + String.join(", ", explanation.getColumnsReadList()));
        }
        System.out.println("  Combiner: " + (explanation.getCombiner().isEmpty() ? "none" : explanation.getCombiner()));
        if (!plan.declaredCombinerClass().isEmpty()) {
            System.out.println("            the declared combiner " + plan.declaredCombinerClass()
                    + " is ignored, since it could change the output; Cordon derives one from the reducer");
        }
        System.out.println("  Reduce:   runs in the trusted pool"
                + (explanation.getSplitsReduce() ? "; a large partition may be split into key ranges" : ""));
        if (explanation.hasReduceSplitObstacle()) {
            printReason("  No split: ", explanation.getReduceSplitObstacle());
        }
        explanation.getReasonsList().forEach(reason -> printReason("  Reason:   ", reason));
        explanation
                .getLabeledWordsList()
                .forEach(word -> System.out.println("  Labeled:  '" + word.getWord() + "' at " + word.getLocation()));
        explanation.getUnapprovedCodeList().forEach(code -> System.out.println("  Approve:  " + code));
        if (explanation.getUnapprovedCodeCount() > 0) {
            System.out.println(
                    "            an administrator can approve jars and resources with 'cordon code approve FILE...'");
        }
        System.out.println();
    }

    private static void printReason(String label, PlacementReason reason) {
        System.out.println(label + reason.getMessage());
        if (!reason.getClassName().isEmpty()) {
            System.out.println("            at " + reason.getClassName()
                    + (reason.getMethodName().isEmpty() ? "" : "." + reason.getMethodName())
                    + (reason.getLine() > 0 ? ", line " + reason.getLine() : ""));
        }
        if (!reason.getSuggestion().isEmpty()) {
            System.out.println("            " + reason.getSuggestion());
        }
    }

    private void printJson() {
        ArrayNode json = Json.createArray();
        plans.forEach((name, plan) -> {
            JobExplanation explanation = plan.explanation();
            ObjectNode job = json.addObject()
                    .put("name", name)
                    .put("uses_cluster", plan.usesCluster())
                    .put("ignored_combiner", plan.declaredCombinerClass())
                    .put("maps_untrusted", explanation.getMapsUntrusted())
                    .put("combiner", explanation.getCombiner())
                    .put("splits_reduce", explanation.getSplitsReduce())
                    .put(
                            "reduce_split_obstacle",
                            explanation.getReduceSplitObstacle().getMessage());
            explanation.getColumnsReadList().forEach(job.putArray("columns_read")::add);
            explanation.getUnapprovedCodeList().forEach(job.putArray("unapproved_code")::add);
            ArrayNode words = job.putArray("labeled_words");
            explanation
                    .getLabeledWordsList()
                    .forEach(word ->
                            words.addObject().put("word", word.getWord()).put("location", word.getLocation()));
            ArrayNode reasons = job.putArray("reasons");
            for (PlacementReason reason : explanation.getReasonsList()) {
                reasons.addObject()
                        .put("message", reason.getMessage())
                        .put("class", reason.getClassName())
                        .put("method", reason.getMethodName())
                        .put("line", reason.getLine())
                        .put("suggestion", reason.getSuggestion());
            }
        });
        Json.print(json);
    }
}
