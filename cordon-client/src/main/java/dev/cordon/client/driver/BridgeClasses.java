package dev.cordon.client.driver;

import com.google.common.hash.Hashing;
import dev.cordon.jvm.ConstantPool;
import dev.cordon.jvm.MethodReferences;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Gives a driver's method references {@linkplain MethodReferences bridges}, so that {@link DriverCalls} sees their operands. A
 * thread that called a bridge in the referring class would wait for that class's initializer, which may wait for the thread. So the
 * bridges are in a class of their own, which the loader of the referring class must define.
 */
final class BridgeClasses implements Opcodes {
    /** A name includes a hash of the referring class, so the loaders of different jars can share this. */
    private static final Map<String, byte[]> CLASS_FILES_BY_NAME = new ConcurrentHashMap<>();

    private BridgeClasses() {}

    /** Returns {@code bytecode} with references to its bridges. */
    static byte[] addBridges(byte[] bytecode) {
        if (!ConstantPool.listStrings(bytecode).contains("java/lang/invoke/LambdaMetafactory")) {
            return bytecode;
        }
        ClassNode node = new ClassNode();
        new ClassReader(bytecode).accept(node, 0);
        int methodCount = node.methods.size();
        // A target in the same package may be private, and its own code is rewritten.
        MethodReferences.addBridges(
                node,
                target -> DriverCalls.requiresBridge(target)
                        && !getPackage(target.substring(0, target.indexOf('.'))).equals(getPackage(node.name)));
        List<MethodNode> bridges = node.methods.subList(methodCount, node.methods.size());
        if (bridges.isEmpty()) {
            return writeClass(node);
        }
        ClassNode holder = new ClassNode();
        String name = node.name + "$$Bridges"
                + Hashing.sha256().hashBytes(bytecode).toString().substring(0, 16);
        holder.visit(V1_8, ACC_FINAL | ACC_SYNTHETIC, name, null, "java/lang/Object", null);
        holder.methods.addAll(bridges);
        bridges.clear();
        holder.methods.forEach(bridge -> bridge.access &= ~ACC_PRIVATE);
        node.methods.forEach(method -> redirectReferences(method, holder));
        CLASS_FILES_BY_NAME.put(name.replace('/', '.'), writeClass(holder));
        return writeClass(node);
    }

    /** Returns the class file, which is not yet rewritten, if {@code className} names a class of bridges. */
    static byte @Nullable [] findClassFile(String className) {
        return CLASS_FILES_BY_NAME.get(className);
    }

    private static void redirectReferences(MethodNode method, ClassNode holder) {
        for (AbstractInsnNode instruction : method.instructions) {
            Object[] arguments = instruction instanceof InvokeDynamicInsnNode site ? site.bsmArgs : new Object[0];
            for (int index = 0; index < arguments.length; index++) {
                if (arguments[index] instanceof Handle target
                        && holder.methods.stream().anyMatch(bridge -> bridge.name.equals(target.getName()))) {
                    arguments[index] =
                            new Handle(H_INVOKESTATIC, holder.name, target.getName(), target.getDesc(), false);
                }
            }
        }
    }

    private static String getPackage(String internalName) {
        return internalName.substring(0, internalName.lastIndexOf('/') + 1);
    }

    private static byte[] writeClass(ClassNode node) {
        ClassWriter writer = new ClassWriter(0);
        node.accept(writer);
        return writer.toByteArray();
    }
}
