package dev.cordon.runtime.hadoop;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.cordon.analysis.JobCode;
import dev.cordon.jvm.ProcessStateGuard;
import java.util.Arrays;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Handle;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Finds the call sites that may restart a job in a process of its own. Each change of a local file is one. */
public final class RestartSites {
    private static final Cache<JobCode, Boolean> RESULTS =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    private RestartSites() {}

    /** Whether {@code code} has such a site besides the one that is changing a local file. */
    public static boolean hasSeveralSites(JobCode code) {
        return RESULTS.get(
                code,
                _ -> code.getClassNames().stream()
                        .flatMap(name -> Stream.ofNullable(code.findClassFile(name)))
                        .flatMap(RestartSites::streamInstructions)
                        .filter(RestartSites::isRestartSite)
                        .skip(1)
                        .findAny()
                        .isPresent());
    }

    private static Stream<AbstractInsnNode> streamInstructions(byte[] bytecode) {
        ClassNode node = new ClassNode();
        try {
            new ClassReader(bytecode).accept(node, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
        } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
            // No task can load this class.
            return Stream.empty();
        }
        return node.methods.stream().flatMap(method -> Arrays.stream(method.instructions.toArray()));
    }

    private static boolean isRestartSite(AbstractInsnNode instruction) {
        return switch (instruction) {
            case MethodInsnNode call -> mayRestartJob(call.owner, call.name, call.desc);
            case InvokeDynamicInsnNode site ->
                Arrays.stream(site.bsmArgs)
                        .anyMatch(argument -> argument instanceof Handle target
                                && mayRestartJob(target.getOwner(), target.getName(), target.getDesc()));
            default -> false;
        };
    }

    /** An exit fails the job. Hadoop's MapReduce classes take the paths of a job's input and output, which are in the cluster. */
    private static boolean mayRestartJob(String owner, String name, String descriptor) {
        return (ProcessStateGuard.findEffect(owner, name) != null && !name.matches("exit|halt"))
                || (name.equals("start") && descriptor.equals("()V"))
                || owner.equals("java/sql/DriverManager")
                || LocalFileRewriter.usesSocket(owner, name)
                || (!owner.startsWith("org/apache/hadoop/mapred")
                        && LocalFileRewriter.mayChangeFile(owner + "." + name + descriptor));
    }
}
