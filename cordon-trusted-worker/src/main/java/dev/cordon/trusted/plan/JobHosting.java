package dev.cordon.trusted.plan;

import dev.cordon.analysis.JobCode;
import dev.cordon.jvm.ConstantPool;
import dev.cordon.jvm.HadoopClassPath;
import dev.cordon.jvm.JvmOptions;
import dev.cordon.protocol.JobPlans;
import dev.cordon.protocol.MapStrategy;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.PlacementReason;
import dev.cordon.protocol.task.Isolation;
import dev.cordon.protocol.task.JobPlan;
import dev.cordon.runtime.hadoop.isolation.StringPool;
import dev.cordon.runtime.job.ComputeEnvironment;
import java.util.Collections;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.hadoop.mapred.JobConf;

/** Decides which JVMs may run a job. */
public final class JobHosting {
    private static final Set<String> PROPERTY_READERS = Set.of("getInteger", "getLong", "getBoolean");

    /** Tells Integer.getInteger and its like from the methods of Configuration. */
    private static final Pattern PROPERTY_READER_DESCRIPTOR =
            Pattern.compile("\\(Ljava/lang/String;(\\)Z|.*\\)Ljava/lang/(Integer|Long);)");

    private JobHosting() {}

    /** Adds the planning worker's environment, and gives the job its own process if its JVM options or its use of interned strings need one. */
    public static JobPlan addToPlan(JobPlan plan, JobSpec spec, JobCode code, JobConf configuration) {
        JobPlan described = plan.toBuilder()
                .putAllEnvironment(ComputeEnvironment.describe(code))
                .build();
        Predicate<String> mayReadProperty = name -> readsProperties(code)
                || spec.getSettingsMap().values().stream().anyMatch(value -> value.contains("${" + name + "}"));
        Predicate<String> usesInstallationOption = name -> namesOption(code, spec, name);
        Optional<String> option = JvmOptions.forMapTasks(configuration)
                .findUnsharedOption(mayReadProperty, usesInstallationOption)
                .or(() -> JvmOptions.forReduceTasks(configuration)
                        .findUnsharedOption(mayReadProperty, usesInstallationOption));
        Optional<PlacementReason> reason = option.flatMap(name -> Reasons.create(
                        "the job runs in a process of its own, because it sets " + name + " for its tasks",
                        "remove the option, or make the time zone, locale or charset the cluster's"))
                .or(() -> (!plan.getMapperTraits().getDeterministic()
                                        || MapStrategy.of(plan).getBlockPlan().getTrapReasonsCount() > 0)
                                && testsStringPool(code)
                        ? Reasons.create(
                                "the job runs in a process of its own, because it compares a string with the result of its intern",
                                "keep the strings that the mapper has seen in a HashSet")
                        : Optional.empty());
        if (reason.isEmpty()) {
            return described;
        }
        JobPlan.Builder isolated = JobPlans.isolate(described, spec, Isolation.ISOLATION_PROCESS).toBuilder();
        isolated.getExplanationBuilder().addReasons(reason.get());
        return isolated.build();
    }

    /** Whether the job could see what other jobs have interned. */
    private static boolean testsStringPool(JobCode code) {
        return code.getHierarchy().listClassesWith("intern").stream()
                .flatMap(node -> node.methods.stream())
                .anyMatch(StringPool::testsStringPool);
    }

    /** Whether a setting or a class names the property or variable, or a class searches it for a native library. */
    private static boolean namesOption(JobCode code, JobSpec spec, String name) {
        Pattern reference = Pattern.compile("\\$\\{(env\\.)?" + Pattern.quote(name) + "\\W");
        return spec.getSettingsMap().values().stream()
                        .anyMatch(value ->
                                value.equals(name) || reference.matcher(value).find())
                || hasConstant(code, name)
                || (name.matches("(?i).*library.path") && hasConstant(code, "loadLibrary"));
    }

    private static boolean hasConstant(JobCode code, String text) {
        return code.listClassNamesWith(text).stream()
                .filter(name -> !HadoopClassPath.isProvidedLibrary(name))
                .anyMatch(name -> ConstantPool.listStrings(Objects.requireNonNull(code.findClassFile(name)))
                        .contains(text));
    }

    private static boolean readsProperties(JobCode code) {
        return Stream.concat(Stream.of("getPropert"), PROPERTY_READERS.stream())
                .flatMap(symbol -> code.listClassNamesWith(symbol).stream())
                .filter(name -> !HadoopClassPath.isProvidedLibrary(name))
                .map(name -> ConstantPool.listStrings(Objects.requireNonNull(code.findClassFile(name))))
                .anyMatch(strings -> (strings.contains("java/lang/System")
                                && (strings.contains("getProperty") || strings.contains("getProperties")))
                        || (!Collections.disjoint(strings, PROPERTY_READERS)
                                && strings.stream().anyMatch(PROPERTY_READER_DESCRIPTOR.asMatchPredicate())));
    }
}
