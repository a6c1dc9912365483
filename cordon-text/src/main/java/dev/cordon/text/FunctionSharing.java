package dev.cordon.text;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Label;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Wraps the {@link PureFunctions} of one class, so that they ask {@link SharedCalls} before they compute. The class's
 * calls of such functions whose lists it only reads get the shared list itself.
 */
public final class FunctionSharing implements Opcodes {
    private static final Type CALLS = Type.getType(SharedCalls.class);
    private static final Method FIND_NEXT_RESULT = Method.getMethod("Object findNextResult(String, String)");
    private static final Method FIND_RESULT = Method.getMethod("Object findResult(String, String)");
    private static final Method ADD_RESULT = Method.getMethod("Object addResult(Object, String, String)");
    private static final Method SELECT_ARGUMENT = Method.getMethod("String selectArgument(String, String)");
    private static final Method CUT_LIST = Method.getMethod("Object cutList(String, String)");
    private static final Method CUT_VIEW = Method.getMethod("Object cutView(String, String)");
    private static final Method FIND_VIEW = Method.getMethod("Object findView(String, String)");
    private static final Method REPLACE_WITH_VIEW = Method.getMethod("Object replaceWithView(Object, String, String)");
    private static final Pattern LIST_FUNCTION =
            Pattern.compile("\\(Ljava/lang/String;\\)Ljava/util/(List|Collection);");

    private final ClassNode node;
    private final Function<String, @Nullable ClassNode> jobClasses;
    private final Map<MethodNode, PureFunction> functions = new LinkedHashMap<>();
    private final Map<MethodInsnNode, PureFunction> viewCalls = new LinkedHashMap<>();

    /** @param mapping set if the function has a {@link TokenizerProof} */
    private record PureFunction(String hash, @Nullable String mapping) {}

    /**
     * Analyzes {@code node}, which must not be rewritten yet.
     *
     * @param jobClasses returns a new node for the internal name of a job class, or null for a library class
     * @param allowsViews whether job code may receive a list whose class is not the JDK's
     */
    public FunctionSharing(ClassNode node, Function<String, @Nullable ClassNode> jobClasses, boolean allowsViews) {
        this.node = node;
        Map<String, @Nullable ClassNode> parsedClasses = new HashMap<>();
        this.jobClasses = name -> parsedClasses.computeIfAbsent(name, jobClasses);
        if ((node.access & ACC_INTERFACE) != 0) {
            return;
        }
        for (MethodNode method : node.methods) {
            if (analyzeFunction(node, method) instanceof PureFunction function) {
                functions.put(method, function);
            }
            for (AbstractInsnNode instruction : method.instructions) {
                if (allowsViews
                        && instruction instanceof MethodInsnNode call
                        && findListFunction(call) instanceof PureFunction function
                        && ListViews.isOnlyRead(node.name, method, call)) {
                    viewCalls.put(call, function);
                }
            }
        }
    }

    private @Nullable PureFunction analyzeFunction(ClassNode owner, MethodNode method) {
        if (!(PureFunctions.hashFunction(jobClasses, owner, method) instanceof String hash)) {
            return null;
        }
        boolean mayBeTokenizer = (owner.version & 0xffff) >= V1_7 && method.desc.contains(")Ljava/util/");
        return new PureFunction(hash, mayBeTokenizer ? TokenizerProof.findMapping(owner.name, method) : null);
    }

    /** Returns null unless {@code call} can be omitted, which must not omit a class's initializer either. */
    private @Nullable PureFunction findListFunction(MethodInsnNode call) {
        if (call.getOpcode() != INVOKESTATIC
                || call.itf
                || !LIST_FUNCTION.matcher(call.desc).matches()
                || !(jobClasses.apply(call.owner) instanceof ClassNode owner)
                || !(call.owner.equals(node.name) || !PureFunctions.hasInitializer(owner))) {
            return null;
        }
        return owner.methods.stream()
                .filter(method -> method.name.equals(call.name) && method.desc.equals(call.desc))
                .filter(method -> (method.access & ACC_STATIC) != 0)
                .findFirst()
                .map(method -> analyzeFunction(owner, method))
                .orElse(null);
    }

    /**
     * Moves each pure method's code to a private method, and adds a wrapper under the original name.
     *
     * @param argumentLookup a static call that maps the argument to its real string, or to null to share nothing
     */
    public void wrapFunctions(MethodInsnNode argumentLookup) {
        functions.forEach((body, function) -> {
            MethodNode wrapper = new MethodNode(body.access, body.name, body.desc, body.signature, null);
            body.name += "$compute";
            body.access = (body.access & ACC_STATIC) | ACC_PRIVATE | ACC_SYNTHETIC;
            writeWrapper(wrapper, body, function, argumentLookup);
            node.methods.add(wrapper);
        });
        viewCalls.forEach((call, function) -> {
            MethodNode bridge = new MethodNode(
                    ACC_PRIVATE | ACC_STATIC | ACC_SYNTHETIC,
                    "cordon$view" + node.methods.size(),
                    call.desc,
                    null,
                    null);
            writeViewBridge(bridge, call, function, argumentLookup);
            node.methods.add(bridge);
            call.owner = node.name;
            call.name = bridge.name;
        });
    }

    private void writeWrapper(
            MethodNode wrapper, MethodNode body, PureFunction function, MethodInsnNode argumentLookup) {
        boolean isStatic = (body.access & ACC_STATIC) != 0;
        int argumentSlot = isStatic ? 0 : 1;
        int realSlot = argumentSlot + 1;
        Type resultType = Type.getReturnType(body.desc);
        GeneratorAdapter code = new GeneratorAdapter(wrapper, wrapper.access, wrapper.name, wrapper.desc);
        Label found = new Label();
        if (resultType.getSort() < Type.ARRAY) {
            writeLookup(code, FIND_NEXT_RESULT, function.hash, argumentSlot, found);
        }
        code.loadArg(0);
        argumentLookup.accept(wrapper);
        wrapper.visitVarInsn(ASTORE, realSlot);
        if (function.mapping != null) {
            writeLookup(code, CUT_LIST, function.mapping, realSlot, found);
        }
        writeLookup(code, FIND_RESULT, function.hash, realSlot, found);
        if (!isStatic) {
            code.loadThis();
        }
        wrapper.visitVarInsn(ALOAD, realSlot);
        code.loadArg(0);
        code.invokeStatic(CALLS, SELECT_ARGUMENT);
        wrapper.visitMethodInsn(isStatic ? INVOKESTATIC : INVOKESPECIAL, node.name, body.name, body.desc, false);
        code.valueOf(resultType);
        code.push(function.hash);
        wrapper.visitVarInsn(ALOAD, realSlot);
        code.invokeStatic(CALLS, ADD_RESULT);
        writeReturn(code, resultType, found);
    }

    private void writeViewBridge(
            MethodNode bridge, MethodInsnNode call, PureFunction function, MethodInsnNode argumentLookup) {
        int realSlot = 1;
        GeneratorAdapter code = new GeneratorAdapter(bridge, bridge.access, bridge.name, bridge.desc);
        Label found = new Label();
        code.loadArg(0);
        argumentLookup.accept(bridge);
        bridge.visitVarInsn(ASTORE, realSlot);
        if (function.mapping != null) {
            writeLookup(code, CUT_VIEW, function.mapping, realSlot, found);
        }
        writeLookup(code, FIND_VIEW, function.hash, realSlot, found);
        code.loadArg(0);
        call.accept(bridge);
        code.push(function.hash);
        bridge.visitVarInsn(ALOAD, realSlot);
        code.invokeStatic(CALLS, REPLACE_WITH_VIEW);
        writeReturn(code, Type.getReturnType(call.desc), found);
    }

    /** Jumps to {@code found} with the result of {@code lookup}, unless that is null. */
    private static void writeLookup(GeneratorAdapter code, Method lookup, String operation, int slot, Label found) {
        code.push(operation);
        // The adapter would renumber the variable.
        code.getDelegate().visitVarInsn(ALOAD, slot);
        code.invokeStatic(CALLS, lookup);
        code.dup();
        code.ifNonNull(found);
        code.pop();
    }

    private void writeReturn(GeneratorAdapter code, Type resultType, Label found) {
        code.mark(found);
        if ((node.version & 0xffff) >= V1_6) {
            code.getDelegate().visitFrame(F_SAME1, 0, null, 1, new Object[] {Type.getInternalName(Object.class)});
        }
        code.unbox(resultType);
        code.returnValue();
    }
}
