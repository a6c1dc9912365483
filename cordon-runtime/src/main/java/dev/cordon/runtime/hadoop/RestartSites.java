package dev.cordon.runtime.hadoop;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.cordon.analysis.JobCode;
import dev.cordon.jvm.ProcessStateGuard;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Handle;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Finds the call sites that may restart a job in a process of its own. Each change of a local file is one. */
public final class RestartSites {
    private static final Cache<JobCode, Boolean> RESULTS =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    private interface MethodFilter {
        boolean matches(String owner, String name, String descriptor);
    }

    private RestartSites() {}

    /** Whether {@code code} has such a site besides the one that is changing a local file, or may call that one again. */
    public static boolean hasSeveralSites(JobCode code) {
        return RESULTS.get(code, _ -> {
            List<String> callers = findCallers(code, RestartSites::mayRestartJob);
            Set<String> visitedMethods = new HashSet<>();
            // Each call of the method that contains the only site is a site too.
            while (callers.size() == 1 && visitedMethods.add(callers.getFirst())) {
                String method = callers.getFirst();
                callers =
                        findCallers(code, (owner, name, descriptor) -> method.equals(owner + "." + name + descriptor));
            }
            return callers.size() > 1;
        });
    }

    /**
     * Returns the enclosing methods of at most two calls of {@code targets}, as OWNER.NAME with the descriptor appended.
     * A call that {@link #mayRepeatCall may be repeated} counts twice.
     */
    private static List<String> findCallers(JobCode code, MethodFilter targets) {
        return code.getClassNames().stream()
                .flatMap(name -> Stream.ofNullable(code.findClassFile(name)))
                .flatMap(bytecode -> streamCallers(bytecode, targets))
                .limit(2)
                .toList();
    }

    private static Stream<String> streamCallers(byte[] bytecode, MethodFilter targets) {
        ClassNode node = new ClassNode();
        try {
            new ClassReader(bytecode).accept(node, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
        } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
            // No task can load this class.
            return Stream.empty();
        }
        return node.methods.stream()
                .flatMap(method -> Arrays.stream(method.instructions.toArray())
                        .filter(instruction -> isCallSite(instruction, targets))
                        .flatMap(call -> Collections.nCopies(
                                mayRepeatCall(method, call) ? 2 : 1, node.name + "." + method.name + method.desc)
                                .stream()));
    }

    /** Whether {@code call} creates a lambda, is in a loop, or is in a method that Hadoop calls for each record or key. */
    private static boolean mayRepeatCall(MethodNode method, AbstractInsnNode call) {
        if (call instanceof InvokeDynamicInsnNode || method.name.matches("map|reduce")) {
            return true;
        }
        int callIndex = method.instructions.indexOf(call);
        return Arrays.stream(method.instructions.toArray())
                .skip(callIndex)
                .anyMatch(later ->
                        later instanceof JumpInsnNode jump && method.instructions.indexOf(jump.label) < callIndex);
    }

    private static boolean isCallSite(AbstractInsnNode instruction, MethodFilter targets) {
        return switch (instruction) {
            case MethodInsnNode call -> targets.matches(call.owner, call.name, call.desc);
            case InvokeDynamicInsnNode site ->
                Arrays.stream(site.bsmArgs)
                        .anyMatch(argument -> argument instanceof Handle target
                                && targets.matches(target.getOwner(), target.getName(), target.getDesc()));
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
