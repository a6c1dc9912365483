package dev.cordon.text;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Label;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Wraps the {@link PureFunctions} of one class, so that they ask {@link SharedCalls} before they compute. */
public final class FunctionSharing implements Opcodes {
    private static final Type CALLS = Type.getType(SharedCalls.class);
    private static final Method FIND_RESULT = Method.getMethod("Object findResult(String, String)");
    private static final Method ADD_RESULT = Method.getMethod("Object addResult(Object, String, String)");
    private static final Method SELECT_ARGUMENT = Method.getMethod("String selectArgument(String, String)");

    private final ClassNode node;
    private final Map<MethodNode, String> hashes = new LinkedHashMap<>();

    /**
     * Analyzes {@code node}, which must not be rewritten yet.
     *
     * @param jobClasses returns a new node for the internal name of a job class, or null for a library class
     */
    public FunctionSharing(ClassNode node, Function<String, @Nullable ClassNode> jobClasses) {
        this.node = node;
        Map<String, @Nullable ClassNode> parsedClasses = new HashMap<>();
        for (MethodNode method : node.methods) {
            if ((node.access & ACC_INTERFACE) == 0
                    && PureFunctions.hashFunction(name -> parsedClasses.computeIfAbsent(name, jobClasses), node, method)
                            instanceof String hash) {
                hashes.put(method, hash);
            }
        }
    }

    /**
     * Moves each pure method's code to a private method, and adds a wrapper under the original name.
     *
     * @param argumentLookup a static call that maps the argument to its real string, or to null to share nothing
     */
    public void wrapFunctions(MethodInsnNode argumentLookup) {
        hashes.forEach((body, hash) -> {
            MethodNode wrapper = new MethodNode(body.access, body.name, body.desc, body.signature, null);
            body.name += "$compute";
            body.access = (body.access & ACC_STATIC) | ACC_PRIVATE | ACC_SYNTHETIC;
            writeWrapper(wrapper, body, hash, argumentLookup);
            node.methods.add(wrapper);
        });
    }

    private void writeWrapper(MethodNode wrapper, MethodNode body, String hash, MethodInsnNode argumentLookup) {
        boolean isStatic = (body.access & ACC_STATIC) != 0;
        int argumentSlot = isStatic ? 0 : 1;
        int realSlot = argumentSlot + 1;
        Type resultType = Type.getReturnType(body.desc);
        GeneratorAdapter code = new GeneratorAdapter(wrapper, wrapper.access, wrapper.name, wrapper.desc);
        code.loadArg(0);
        argumentLookup.accept(wrapper);
        wrapper.visitVarInsn(ASTORE, realSlot);
        code.push(hash);
        wrapper.visitVarInsn(ALOAD, realSlot);
        code.invokeStatic(CALLS, FIND_RESULT);
        code.dup();
        Label found = new Label();
        code.ifNonNull(found);

        code.pop();
        if (!isStatic) {
            code.loadThis();
        }
        wrapper.visitVarInsn(ALOAD, realSlot);
        code.loadArg(0);
        code.invokeStatic(CALLS, SELECT_ARGUMENT);
        wrapper.visitMethodInsn(isStatic ? INVOKESTATIC : INVOKESPECIAL, node.name, body.name, body.desc, false);
        code.valueOf(resultType);
        code.push(hash);
        wrapper.visitVarInsn(ALOAD, realSlot);
        code.invokeStatic(CALLS, ADD_RESULT);

        code.mark(found);
        if ((node.version & 0xffff) >= V1_6) {
            wrapper.visitFrame(F_SAME1, 0, null, 1, new Object[] {Type.getInternalName(Object.class)});
        }
        code.unbox(resultType);
        code.returnValue();
    }
}
