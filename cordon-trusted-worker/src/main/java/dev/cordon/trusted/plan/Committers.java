package dev.cordon.trusted.plan;

import dev.cordon.analysis.JobCode;
import dev.cordon.bytecode.ClassHierarchy;
import dev.cordon.bytecode.JobMethod;
import dev.cordon.jvm.JvmOptions;
import dev.cordon.protocol.task.JobPlan;
import dev.cordon.storage.hadoop.ClusterFileSystem;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitterFactory;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.output.PathOutputCommitterFactory;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;

/**
 * Decides how a job's output is committed. Tasks commit on their own only under Hadoop's FileOutputCommitter on the
 * job's output directory, of which each attempt has a private copy, or under a committer that does nothing.
 */
record Committers(JobCode code, JobWiring wiring) {
    private static final String LIBRARY = "org/apache/hadoop/mapreduce/";
    private static final String OLD_COMMITTER = "org.apache.hadoop.mapred.FileOutputCommitter";

    /** The classes whose getOutputCommitter is known. */
    private static final Set<String> PLAIN_FORMATS = Set.of(
            LIBRARY + "lib/output/FileOutputFormat",
            LIBRARY + "lib/output/NullOutputFormat",
            LIBRARY + "lib/db/DBOutputFormat");

    JobPlan.Builder addToPlan(JobPlan.Builder plan) {
        boolean isPlain = isPlain();
        boolean hasOneJvm = haveStagesOneJvm();
        return plan.setHasOwnCommitter(!isPlain)
                .setHasDifferentJvmOptions(!hasOneJvm)
                .setMapsInCommitTask(!isPlain && hasJobMethods() && hasOneJvm);
    }

    boolean isPlain() {
        JobConf configuration = wiring.configuration();
        String output = configuration.get(FileOutputFormat.OUTDIR, "");
        String scheme = ClusterFileSystem.ROOT_URI.getScheme();
        if (!output.isEmpty()
                && new Path(output).toUri().getScheme() instanceof String named
                && !named.equals(scheme)) {
            return false;
        }
        boolean usesNewApi = wiring.hasReducer() ? configuration.getUseNewReducer() : configuration.getUseNewMapper();
        return configuration
                        .getTrimmed("mapred.output.committer.class", OLD_COMMITTER)
                        .equals(OLD_COMMITTER)
                && Stream.of(
                                PathOutputCommitterFactory.COMMITTER_FACTORY_CLASS,
                                String.format(PathOutputCommitterFactory.COMMITTER_FACTORY_SCHEME_PATTERN, scheme))
                        .map(name -> configuration.getTrimmed(name, ""))
                        .allMatch(name -> name.isEmpty() || name.equals(FileOutputCommitterFactory.class.getName()))
                && (!usesNewApi || hasPlainFormat());
    }

    private boolean hasPlainFormat() {
        String format = wiring.getBaseOutputFormat();
        JobMethod method = code.getHierarchy()
                .findMethod(format.replace('.', '/'), "getOutputCommitter", "(L" + LIBRARY + "TaskAttemptContext;)");
        return method != null && PLAIN_FORMATS.contains(method.owner());
    }

    /** Whether a committer in the job's jars acts before the map stage, or after its failure. */
    private boolean hasJobMethods() {
        ClassHierarchy hierarchy = code.getHierarchy();
        return hierarchy.listClassesWith("setupJob").stream().anyMatch(type -> declaresMethod(type.name, "setupJob"))
                || hierarchy.listClassesWith("abortJob").stream()
                        .anyMatch(type -> declaresMethod(type.name, "abortJob"));
    }

    private boolean declaresMethod(String className, String methodName) {
        return code.getHierarchy().isSubtype(className, LIBRARY + "OutputCommitter")
                && code.readClass(className) instanceof ClassNode node
                && node.methods.stream()
                        .filter(method -> method.name.equals(methodName))
                        .flatMap(method -> Arrays.stream(method.instructions.toArray()))
                        .anyMatch(instruction ->
                                instruction.getOpcode() > 0 && instruction.getOpcode() != Opcodes.RETURN);
    }

    private boolean haveStagesOneJvm() {
        JvmOptions map = JvmOptions.forMapTasks(wiring.configuration());
        JvmOptions reduce = JvmOptions.forReduceTasks(wiring.configuration());
        return !wiring.hasReducer()
                || List.of(map.properties(), map.flags(), map.environment())
                        .equals(List.of(reduce.properties(), reduce.flags(), reduce.environment()));
    }
}
