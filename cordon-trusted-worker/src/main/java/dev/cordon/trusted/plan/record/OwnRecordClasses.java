package dev.cordon.trusted.plan.record;

import dev.cordon.bytecode.JobMethod;
import dev.cordon.bytecode.MemberUse;
import dev.cordon.runtime.avro.OwnRecord;
import java.util.ArrayList;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Turns a generated record into an {@link OwnRecord}. It keeps the constructors, getters and setters. */
final class OwnRecordClasses implements Opcodes {
    private static final Type OWN_RECORD = Type.getType(OwnRecord.class);
    private static final Method WRITE = Method.getMethod("void write(java.io.DataOutput)");
    private static final Method WRITE_PART = Method.getMethod("void write(java.io.DataOutput, Object)");

    private OwnRecordClasses() {}

    static void convertClass(ClassNode node, int tag) {
        for (MethodNode method : node.methods) {
            for (AbstractInsnNode instruction : method.instructions) {
                if (instruction instanceof MethodInsnNode call
                        && call.owner.equals(node.superName)
                        && call.name.equals("<init>")) {
                    call.owner = OWN_RECORD.getInternalName();
                }
            }
        }
        node.superName = OWN_RECORD.getInternalName();
        node.interfaces = new ArrayList<>();
        node.signature = null;
        node.fields.removeIf(field -> (field.access & ACC_STATIC) != 0);
        node.methods.removeIf(method -> isRemoved(node, method));
        node.methods.add(generateWrite(node, tag));
    }

    /** A call of a removed method is unproven, so a trap replaces it. */
    private static boolean isRemoved(ClassNode node, MethodNode method) {
        return (method.access & ACC_STATIC) != 0
                || method.name.matches("get|put")
                || MemberUse.listUses(new JobMethod(node.name, method)).stream()
                        .anyMatch(use -> use.owner().startsWith(AvroLibrary.PACKAGE)
                                || (use.instruction().getOpcode() == GETSTATIC
                                        && use.owner().equals(node.name)));
    }

    private static MethodNode generateWrite(ClassNode node, int tag) {
        MethodNode method = new MethodNode(ACC_PUBLIC, WRITE.getName(), WRITE.getDescriptor(), null, null);
        GeneratorAdapter body = new GeneratorAdapter(ACC_PUBLIC, WRITE, method);
        body.loadArg(0);
        body.push(tag);
        body.valueOf(Type.INT_TYPE);
        body.invokeStatic(OWN_RECORD, WRITE_PART);
        for (FieldNode field : node.fields) {
            body.loadArg(0);
            body.loadThis();
            body.getField(Type.getObjectType(node.name), field.name, Type.getType(field.desc));
            body.valueOf(Type.getType(field.desc));
            body.invokeStatic(OWN_RECORD, WRITE_PART);
        }
        body.returnValue();
        // The collector and a long; the receiver and the collector.
        method.maxStack = 3;
        method.maxLocals = 2;
        return method;
    }
}
