package dev.cordon.analysis.filter;

import dev.cordon.bytecode.ClassHierarchy;
import dev.cordon.bytecode.JobMethod;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;

/** Resolves calls among the methods that a mapper reaches. */
final class CallTargets implements Opcodes {
    private final ClassHierarchy hierarchy;
    private final Map<String, List<JobMethod>> methodsBySignature = new HashMap<>();
    private final Map<String, List<JobMethod>> callbacksByType = new HashMap<>();
    private final Map<Call, List<JobMethod>> targetsByCall = new HashMap<>();

    private record Call(String owner, String name, String descriptor, boolean isVirtual) {}

    CallTargets(ClassHierarchy hierarchy) {
        this.hierarchy = hierarchy;
    }

    /** Add all methods before the first query. */
    void addMethod(JobMethod method) {
        methodsBySignature
                .computeIfAbsent(method.node().name + method.node().desc, _ -> new ArrayList<>())
                .add(method);
    }

    List<JobMethod> listCallbacks(String type) {
        return callbacksByType.computeIfAbsent(
                type,
                _ -> methodsBySignature.values().stream()
                        .flatMap(List::stream)
                        .filter(method -> !method.hasAccess(ACC_STATIC)
                                && !method.node().name.matches("<init>|write|readFields")
                                && hierarchy.isSubtype(type, method.owner())
                                && hierarchy.mayBeCalledByLibrary(method.node().name, method.node().desc))
                        .toList());
    }

    List<JobMethod> listTargets(Handle handle) {
        return hierarchy.isAnalyzed(handle.getOwner())
                ? listTargets(
                        handle.getOwner(),
                        handle.getName(),
                        handle.getDesc(),
                        handle.getTag() == H_INVOKEVIRTUAL || handle.getTag() == H_INVOKEINTERFACE)
                : List.of();
    }

    List<JobMethod> listTargets(String owner, String name, String descriptor, boolean isVirtual) {
        return targetsByCall.computeIfAbsent(
                new Call(owner, name, descriptor, isVirtual), _ -> resolveCall(owner, name, descriptor, isVirtual));
    }

    private List<JobMethod> resolveCall(String owner, String name, String descriptor, boolean isVirtual) {
        JobMethod resolved = hierarchy.findAnalyzedMethod(owner, name, descriptor);
        return methodsBySignature.getOrDefault(name + descriptor, List.of()).stream()
                .filter(method -> (resolved != null && method.owner().equals(resolved.owner()))
                        || (isVirtual && hierarchy.isSubtype(method.owner(), owner)))
                .toList();
    }
}
