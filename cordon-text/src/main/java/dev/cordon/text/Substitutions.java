package dev.cordon.text;

import dev.cordon.bytecode.JobMethod;
import dev.cordon.bytecode.flow.MethodFrames;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.BasicValue;

/** Makes a job class instantiate faster equivalents of {@code HashMap}, {@code HashSet} and {@code StringBuilder}. */
public final class Substitutions implements Opcodes {
    private static final String BUILDER = Type.getInternalName(StringBuilder.class);
    private static final String TOKEN_BUILDER = Type.getInternalName(TokenBuilder.class);
    private static final Set<String> TOKEN_BUILDER_METHODS = Set.of(
            "<init>()V",
            "<init>(I)V",
            "append(C)Ljava/lang/StringBuilder;",
            "length()I",
            "isEmpty()Z",
            "setLength(I)V",
            "toString()Ljava/lang/String;");
    private static final Map<String, String> SUBCLASSES = Map.of(
            "java/util/HashMap", Type.getInternalName(FilteredHashMap.class),
            "java/util/HashSet", Type.getInternalName(FilteredHashSet.class));

    private Substitutions() {}

    /** Whether job code must see the superclass of {@code type} in its place. */
    public static boolean isSubstitute(Class<?> type) {
        return type == FilteredHashMap.class || type == FilteredHashSet.class;
    }

    public static void substituteClasses(ClassNode node) {
        for (MethodNode method : node.methods) {
            boolean replacesBuilders = hasOnlyTokenBuilders(node, method);
            for (AbstractInsnNode instruction : method.instructions) {
                if (instruction instanceof TypeInsnNode type && type.getOpcode() == NEW) {
                    type.desc = findSubclass(node, type.desc);
                } else if (instruction instanceof MethodInsnNode call && call.name.equals("<init>")) {
                    call.owner = findSubclass(node, call.owner);
                }
                if (replacesBuilders) {
                    replaceBuilder(instruction);
                }
            }
            CharacterTests.replaceSearches(node.name, method);
        }
    }

    /** In a subclass, a call of the superclass's constructor may initialize "this". */
    private static String findSubclass(ClassNode node, String internalName) {
        return internalName.equals(node.superName) ? internalName : SUBCLASSES.getOrDefault(internalName, internalName);
    }

    private static void replaceBuilder(AbstractInsnNode instruction) {
        if (instruction instanceof TypeInsnNode type && type.desc.equals(BUILDER)) {
            type.desc = TOKEN_BUILDER;
        } else if (instruction instanceof MethodInsnNode call && call.owner.equals(BUILDER)) {
            call.owner = TOKEN_BUILDER;
            call.desc = call.desc.replace(BUILDER, TOKEN_BUILDER);
        } else if (instruction instanceof FrameNode frame) {
            replaceBuilder(frame.local);
            replaceBuilder(frame.stack);
        }
    }

    private static void replaceBuilder(@Nullable List<Object> types) {
        if (types != null) {
            types.replaceAll(type -> BUILDER.equals(type) ? TOKEN_BUILDER : type);
        }
    }

    /** Whether the method has builders, creates all of them, and only calls {@link TokenBuilder}'s methods on them. */
    private static boolean hasOnlyTokenBuilders(ClassNode node, MethodNode method) {
        boolean createsBuilder = false;
        for (AbstractInsnNode instruction : method.instructions) {
            createsBuilder |= instruction instanceof TypeInsnNode type && type.desc.equals(BUILDER);
        }
        if (!createsBuilder || method.desc.contains(BUILDER)) {
            return false;
        }
        try {
            MethodFrames.compute(new JobMethod(node.name, method), new BuilderConfinement());
            return true;
        } catch (AnalyzerException _) {
            return false;
        }
    }

    /** Ends the analysis when a builder comes from elsewhere, or is used other than as a supported call's receiver. */
    @SuppressWarnings("ReferenceEquality")
    private static final class BuilderConfinement extends BasicInterpreter {
        private static final BasicValue CONFINED = new BasicValue(Type.getObjectType(TOKEN_BUILDER));

        BuilderConfinement() {
            super(ASM9);
        }

        @Override
        public BasicValue newValue(@Nullable Type type) {
            // The analyzer reports this as an AnalyzerException.
            if (type != null && type.getDescriptor().contains(BUILDER)) {
                throw new IllegalArgumentException("A builder has another origin");
            }
            return super.newValue(type);
        }

        @Override
        public BasicValue newOperation(AbstractInsnNode instruction) throws AnalyzerException {
            return instruction instanceof TypeInsnNode type && type.desc.equals(BUILDER)
                    ? CONFINED
                    : super.newOperation(instruction);
        }

        @Override
        public BasicValue copyOperation(AbstractInsnNode instruction, BasicValue value) throws AnalyzerException {
            // Valid code loads no such value, so it is a builder that was merged with another reference.
            if (value == BasicValue.UNINITIALIZED_VALUE) {
                throw new AnalyzerException(instruction, "A builder has another origin");
            }
            return value;
        }

        @Override
        public BasicValue unaryOperation(AbstractInsnNode instruction, BasicValue value) throws AnalyzerException {
            rejectBuilders(instruction, List.of(value));
            if (instruction instanceof TypeInsnNode type && type.desc.contains(BUILDER)) {
                throw new AnalyzerException(instruction, "The code tests for a builder");
            }
            return super.unaryOperation(instruction, value);
        }

        @Override
        public BasicValue binaryOperation(AbstractInsnNode instruction, BasicValue first, BasicValue second)
                throws AnalyzerException {
            rejectBuilders(instruction, List.of(first, second));
            return super.binaryOperation(instruction, first, second);
        }

        @Override
        public BasicValue ternaryOperation(
                AbstractInsnNode instruction, BasicValue array, BasicValue index, BasicValue element)
                throws AnalyzerException {
            rejectBuilders(instruction, List.of(element));
            return super.ternaryOperation(instruction, array, index, element);
        }

        @Override
        public BasicValue naryOperation(AbstractInsnNode instruction, List<? extends BasicValue> operands)
                throws AnalyzerException {
            if (instruction instanceof MethodInsnNode call && call.owner.equals(BUILDER)) {
                if (!TOKEN_BUILDER_METHODS.contains(call.name + call.desc) || operands.getFirst() != CONFINED) {
                    throw new AnalyzerException(instruction, "The builder call is not supported");
                }
                return call.name.equals("append") ? CONFINED : super.naryOperation(instruction, operands);
            }
            rejectBuilders(instruction, operands);
            return super.naryOperation(instruction, operands);
        }

        private static void rejectBuilders(AbstractInsnNode instruction, List<? extends BasicValue> operands)
                throws AnalyzerException {
            if (operands.contains(CONFINED) || operands.contains(BasicValue.UNINITIALIZED_VALUE)) {
                throw new AnalyzerException(instruction, "A builder escapes");
            }
        }
    }
}
