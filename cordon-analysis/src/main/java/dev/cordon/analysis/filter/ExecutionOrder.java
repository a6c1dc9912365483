package dev.cordon.analysis.filter;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.cordon.bytecode.ClassHierarchy;
import dev.cordon.bytecode.JobMethod;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Decides whether one operation of a mapper may run after another one for the same record. */
final class ExecutionOrder implements Opcodes {
    private final ClassHierarchy hierarchy;
    private final SetMultimap<JobMethod, Operation> callSites = HashMultimap.create();
    private final Set<JobMethod> lambdaTargets = new HashSet<>();

    ExecutionOrder(ClassHierarchy hierarchy, CallTargets callTargets, List<Operation> operations) {
        this.hierarchy = hierarchy;
        for (Operation operation : operations) {
            if (operation.instruction() instanceof MethodInsnNode call) {
                boolean isVirtual = call.getOpcode() == INVOKEVIRTUAL || call.getOpcode() == INVOKEINTERFACE;
                callTargets
                        .listTargets(call.owner, call.name, call.desc, isVirtual)
                        .forEach(target -> callSites.put(target, operation));
            } else if (operation.instruction() instanceof InvokeDynamicInsnNode lambda
                    && lambda.bsm.getOwner().equals(Operation.LAMBDA_FACTORY)) {
                lambdaTargets.addAll(callTargets.listTargets((Handle) lambda.bsmArgs[1]));
            }
        }
    }

    /** The callees of a {@code map} method do not count if {@code write} is in it, since their call sites do. Lambdas do. */
    boolean mayFollow(Operation read, Operation write) {
        if (isMap(write.method())) {
            return lambdaTargets.contains(read.method()) || mayFollowKnownCall(read, write, new HashSet<>());
        }
        return !runsOncePerRecord(read.method()) || mayFollowCall(read, write, new HashSet<>());
    }

    /** Whether {@code read} may follow {@code operation}, or a call of the job, such as {@code super.map}, that leads to it. */
    private boolean mayFollowKnownCall(Operation read, Operation operation, Set<JobMethod> visitedMethods) {
        JobMethod method = operation.method();
        return (method.equals(read.method()) && read.mayFollow(operation))
                || lambdaTargets.contains(method)
                || (visitedMethods.add(method)
                        && callSites.get(method).stream()
                                // Each iteration of run reads a new record.
                                .filter(call -> !call.method().node().name.equals("run"))
                                .anyMatch(call -> mayFollowKnownCall(read, call, visitedMethods)));
    }

    /** Whether {@code read} may follow {@code operation}, or a call that leads to it. True if a caller is unknown. */
    private boolean mayFollowCall(Operation read, Operation operation, Set<JobMethod> visitedMethods) {
        JobMethod method = operation.method();
        if (method.equals(read.method())) {
            return read.mayFollow(operation);
        }
        if (!callSites.containsKey(method)
                || lambdaTargets.contains(method)
                || hierarchy.mayBeCalledByLibrary(method.node().name, method.node().desc)) {
            return true;
        }
        return visitedMethods.add(method)
                && callSites.get(method).stream().anyMatch(call -> mayFollowCall(read, call, visitedMethods));
    }

    /** Whether {@code method} is a {@code map} that the job's code calls only from its bridge method. */
    private boolean runsOncePerRecord(JobMethod method) {
        return isMap(method)
                && !lambdaTargets.contains(method)
                && callSites.get(method).stream()
                        .map(Operation::method)
                        .allMatch(caller -> caller.hasAccess(ACC_BRIDGE)
                                && !callSites.containsKey(caller)
                                && !lambdaTargets.contains(caller));
    }

    private static boolean isMap(JobMethod method) {
        return method.node().name.equals("map");
    }
}
