package dev.cordon.analysis;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Gives a mapper whose {@code run} is Hadoop's loop with another body a {@code map} that does the same for a line or a
 * row. The body is copied to a private method, whose loop gets one record for each call. {@code run} stays as it is,
 * since another record reader may throw or allocate in {@code getCurrentValue}.
 */
public final class RunOverrides implements Opcodes {
    private static final String MAPPER = "org/apache/hadoop/mapreduce/Mapper";
    private static final String CONTEXT = MAPPER + "$Context";
    private static final String RUN_DESCRIPTOR = "(L" + CONTEXT + ";)V";
    private static final String MAP_DESCRIPTOR = "(Ljava/lang/Object;Ljava/lang/Object;L" + CONTEXT + ";)V";
    private static final String LOOP_NAME = "cordon$runLoop";
    private static final String OBJECT = "Ljava/lang/Object;";

    private final ClassNode node;
    private final MethodNode run;
    private final InsnList instructions;

    private RunOverrides(ClassNode node, MethodNode run) {
        this.node = node;
        this.run = run;
        instructions = run.instructions;
    }

    /** Whether {@code method} is a {@code run} whose work on one record the class's {@code map} also does. */
    public static boolean isConverted(ClassNode node, MethodNode method) {
        return method.name.equals("run")
                && method.desc.equals(RUN_DESCRIPTOR)
                && findMethod(node, LOOP_NAME, RUN_DESCRIPTOR) != null;
    }

    /** Returns the class files that replace some of {@code classFiles}. */
    static Map<String, byte[]> convertOverrides(Map<String, byte[]> classFiles) {
        // No ClassReader is kept, since each caches its strings, which take more heap than its class file.
        Map<String, byte[]> mappers = new HashMap<>();
        Set<String> superNames = new HashSet<>();
        classFiles.forEach((name, classFile) -> {
            try {
                ClassReader reader = new ClassReader(classFile);
                superNames.add(reader.getSuperName());
                if (MAPPER.equals(reader.getSuperName())) {
                    mappers.put(name, classFile);
                }
            } catch (RuntimeException _) {
                // A malformed class fails the job only if the job loads it.
            }
        });
        // A subclass could override the new map method.
        mappers.keySet().removeAll(superNames);
        Map<String, byte[]> converted = new HashMap<>();
        mappers.forEach((name, classFile) -> {
            ClassReader reader = new ClassReader(classFile);
            ClassNode node = new ClassNode();
            reader.accept(node, 0);
            if (findMethod(node, "run", RUN_DESCRIPTOR) instanceof MethodNode run
                    && new RunOverrides(node, run).convert()) {
                ClassNode original = new ClassNode();
                reader.accept(original, 0);
                node.methods.add(findMethod(original, "run", RUN_DESCRIPTOR));
                ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
                node.accept(writer);
                converted.put(name, writer.toByteArray());
            }
        });
        return converted;
    }

    private static @Nullable MethodNode findMethod(ClassNode node, String name, String descriptor) {
        return node.methods.stream()
                .filter(method -> method.name.equals(name) && method.desc.equals(descriptor))
                .findFirst()
                .orElse(null);
    }

    private boolean convert() {
        List<MethodInsnNode> advances = listCalls(run, CONTEXT, "nextKeyValue");
        MethodNode map = findMethod(node, "map", MAP_DESCRIPTOR);
        if (advances.size() != 1
                || !(advances.getFirst().getNext() instanceof JumpInsnNode exit)
                || exit.getOpcode() != IFEQ
                || (map != null && (map.access & ACC_BRIDGE) == 0)
                || !hasStandardLoop(advances.getFirst(), exit)
                || node.methods.stream().anyMatch(method -> method != run && readsRecords(method))
                || node.methods.stream().anyMatch(this::callsFramework)) {
            return false;
        }
        for (String name : List.of("setup", "cleanup")) {
            listCalls(run, node.name, name).forEach(call -> instructions.set(call, new InsnNode(POP2)));
        }
        replaceWithField(advances.getFirst(), "cordon$hasRecord", "Z");
        listCalls(run, CONTEXT, "getCurrentKey").forEach(call -> replaceWithField(call, "cordon$key", OBJECT));
        listCalls(run, CONTEXT, "getCurrentValue").forEach(call -> replaceWithField(call, "cordon$value", OBJECT));
        InsnList consumeRecord = new InsnList();
        consumeRecord.add(new VarInsnNode(ALOAD, 0));
        consumeRecord.add(new InsnNode(ICONST_0));
        consumeRecord.add(new FieldInsnNode(PUTFIELD, node.name, "cordon$hasRecord", "Z"));
        instructions.insert(exit, consumeRecord);
        run.name = LOOP_NAME;
        run.access = ACC_PRIVATE | ACC_SYNTHETIC;
        node.methods.remove(map);
        addMapMethod();
        return true;
    }

    /** Whether the method calls setup, loops until the records end, and calls cleanup, and does nothing else. */
    private boolean hasStandardLoop(MethodInsnNode advance, JumpInsnNode exit) {
        int start = instructions.indexOf(advance.getPrevious());
        int end = instructions.indexOf(exit.label);
        StringBuilder outerCode = new StringBuilder();
        for (int index = 0; index < instructions.size(); index++) {
            AbstractInsnNode instruction = instructions.get(index);
            if (instruction instanceof VarInsnNode store && store.getOpcode() >= ISTORE && store.var < 2) {
                return false;
            } else if (index < start || index >= end) {
                outerCode.append(describeOuterInstruction(instruction));
            } else if (index == start) {
                outerCode.append("loop ");
            } else if (instruction != exit && leavesLoop(instruction, start, end)) {
                return false;
            }
        }
        AbstractInsnNode last = exit.label;
        while (last.getOpcode() < 0) {
            last = last.getPrevious();
        }
        String setup = findMethod(node, "setup", RUN_DESCRIPTOR) == null ? "(setup )?" : "setup ";
        String cleanup = findMethod(node, "cleanup", RUN_DESCRIPTOR) == null ? "(cleanup )?" : "cleanup ";
        return last.getOpcode() == GOTO
                && outerCode.toString().matches(setup + "loop " + cleanup + "(jump cleanup throw )?return ")
                && run.tryCatchBlocks.stream()
                        .allMatch(block -> block.type == null || instructions.indexOf(block.handler) < end);
    }

    private String describeOuterInstruction(AbstractInsnNode instruction) {
        return switch (instruction.getOpcode()) {
            case -1, ALOAD, ASTORE -> "";
            case GOTO -> "jump ";
            case ATHROW -> "throw ";
            case RETURN -> "return ";
            default ->
                instruction instanceof MethodInsnNode call
                                && call.owner.equals(node.name)
                                && call.desc.equals(RUN_DESCRIPTOR)
                                && call.getOpcode() == INVOKEVIRTUAL
                        ? call.name + " "
                        : "other ";
        };
    }

    /** Also true for a call of setup or cleanup. */
    private boolean leavesLoop(AbstractInsnNode instruction, int start, int end) {
        List<LabelNode> targets = new ArrayList<>();
        switch (instruction) {
            case JumpInsnNode jump -> targets.add(jump.label);
            case TableSwitchInsnNode table ->
                targets.addAll(Stream.concat(table.labels.stream(), Stream.of(table.dflt))
                        .toList());
            case LookupSwitchInsnNode table ->
                targets.addAll(Stream.concat(table.labels.stream(), Stream.of(table.dflt))
                        .toList());
            case MethodInsnNode call -> {
                return call.name.matches("setup|cleanup") && call.desc.equals(RUN_DESCRIPTOR);
            }
            default -> {
                return instruction.getOpcode() == RETURN;
            }
        }
        return targets.stream()
                .anyMatch(label -> instructions.indexOf(label) >= end || precedesInstruction(label, start));
    }

    private boolean precedesInstruction(LabelNode label, int start) {
        return IntStream.range(instructions.indexOf(label), start)
                .anyMatch(index -> instructions.get(index).getOpcode() >= 0);
    }

    private static boolean readsRecords(MethodNode method) {
        return !listCalls(method, CONTEXT, "nextKeyValue").isEmpty();
    }

    /** Whether the method calls one of those that the conversion replaces. */
    private boolean callsFramework(MethodNode method) {
        return Stream.concat(listCalls(method, node.name, "map").stream(), listCalls(method, node.name, "run").stream())
                .anyMatch(call -> call.desc.equals(MAP_DESCRIPTOR) || call.desc.equals(RUN_DESCRIPTOR));
    }

    private static List<MethodInsnNode> listCalls(MethodNode method, String owner, String name) {
        List<MethodInsnNode> calls = new ArrayList<>();
        for (AbstractInsnNode instruction : method.instructions) {
            if (instruction instanceof MethodInsnNode call
                    && call.owner.equals(owner)
                    && call.name.equals(name)
                    && (!name.matches("setup|cleanup") || call.desc.equals(RUN_DESCRIPTOR))) {
                calls.add(call);
            }
        }
        return calls;
    }

    private void replaceWithField(MethodInsnNode call, String name, String descriptor) {
        instructions.insertBefore(call, new InsnNode(POP));
        instructions.insertBefore(call, new VarInsnNode(ALOAD, 0));
        instructions.set(call, new FieldInsnNode(GETFIELD, node.name, name, descriptor));
    }

    private void addMapMethod() {
        MethodNode map = new MethodNode(ACC_PROTECTED | ACC_SYNTHETIC, "map", MAP_DESCRIPTOR, null, null);
        List<String> names = List.of("cordon$hasRecord", "cordon$key", "cordon$value");
        for (int index = 0; index < names.size(); index++) {
            String descriptor = index == 0 ? "Z" : OBJECT;
            node.fields.add(new FieldNode(ACC_PRIVATE | ACC_SYNTHETIC, names.get(index), descriptor, null, null));
            map.visitVarInsn(ALOAD, 0);
            map.instructions.add(index == 0 ? new InsnNode(ICONST_1) : new VarInsnNode(ALOAD, index));
            map.visitFieldInsn(PUTFIELD, node.name, names.get(index), descriptor);
        }
        map.visitVarInsn(ALOAD, 0);
        map.visitVarInsn(ALOAD, 3);
        map.visitMethodInsn(INVOKESPECIAL, node.name, run.name, RUN_DESCRIPTOR, false);
        map.visitInsn(RETURN);
        node.methods.add(map);
    }
}
