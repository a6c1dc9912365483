package dev.cordon.analysis.rewrite;

import dev.cordon.analysis.JobCode;
import dev.cordon.analysis.parser.ParserMethods;
import dev.cordon.analysis.rewrite.MethodRewriter.Caller;
import dev.cordon.bytecode.ClassHierarchy;
import dev.cordon.text.FunctionSharing;
import dev.cordon.text.Substitutions;
import dev.cordon.text.TextRewriter;
import dev.cordon.text.TokenLoops;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.SimpleRemapper;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Rewrites job classes to run on placeholder strings. A call into library code is either replaced by a {@link Model} or
 * preceded by guards that materialize its operands. Thread-safe.
 */
public final class SymbolicRewriter {
    private final JobCode code;
    private final RuntimeClasses runtime;
    private final ClassHierarchy hierarchy;
    private final Map<String, byte[]> rewrittenClasses = new HashMap<>();

    public SymbolicRewriter(JobCode code, RuntimeClasses runtime) {
        this.code = code;
        this.runtime = runtime;
        hierarchy = code.getHierarchy();
    }

    public synchronized byte[] rewriteClass(String internalName) {
        return rewrittenClasses.computeIfAbsent(internalName, this::createClassFile);
    }

    private byte[] createClassFile(String internalName) {
        ClassNode node = Objects.requireNonNull(code.readClass(internalName));
        // The guards of containers know only the library's own collections and builders.
        FunctionSharing sharing = new FunctionSharing(
                node,
                name -> code.findClassFile(name) == null ? null : code.readClass(name),
                !runtime.allowsContainers());
        if (runtime.allowsContainers()) {
            guardClass(node);
        } else {
            Substitutions.substituteClasses(node);
            TokenLoops loops = new TokenLoops(node, runtime::createGuardCall);
            guardClass(node);
            loops.insertSkips();
        }
        sharing.wrapFunctions(
                runtime.createGuardCall("findRealString", Bridges.getDescriptor(String.class, String.class)));
        for (MethodNode method : node.methods) {
            TextRewriter.markConsumedMatchers(method);
            if (ParserMethods.hasParserSignature(method) && (method.access & Opcodes.ACC_SYNTHETIC) == 0) {
                ParserEntries.insertEntry(node, method, runtime);
            }
        }
        // Regular expression calls are redirected after the guards, so their operands are real strings.
        ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
        node.accept(new ClassRemapper(
                new TextRewriter(writer), new SimpleRemapper(Opcodes.ASM9, runtime.getReplacements())));
        return writer.toByteArray();
    }

    private void guardClass(ClassNode node) {
        Bridges bridges = new Bridges(node, runtime);
        Set<String> exposedNames = code.getLibraries().exposedClassNames();
        boolean isExposed = exposedNames.contains(node.name);
        Set<String> builderFields =
                isExposed ? Set.of() : BuilderFields.findConfinedFields(code, hierarchy, runtime, node);
        for (MethodNode method : List.copyOf(node.methods)) {
            if (method.instructions.size() > 0) {
                boolean isStatic = (method.access & Opcodes.ACC_STATIC) != 0;
                HandlerGuards.insertGuards(method, runtime);
                MissingLoggers.removeCalls(method.instructions, code);
                new MethodRewriter(hierarchy, runtime, bridges, node, method, builderFields, exposedNames)
                        .rewriteMethod(
                                (isExposed && (method.access & Opcodes.ACC_SYNTHETIC) == 0)
                                                || (!isStatic
                                                        && hierarchy.mayBeCalledByLibrary(method.name, method.desc))
                                        ? Caller.LIBRARY
                                        : Caller.JOB);
            }
        }
        bridges.getHandleBridges()
                .forEach((bridge, caller) -> new MethodRewriter(
                                hierarchy, runtime, bridges, node, bridge, Set.of(), exposedNames)
                        .rewriteMethod(caller));
    }
}
