package dev.cordon.analysis.closure;

import dev.cordon.bytecode.ClassHierarchy;
import dev.cordon.bytecode.JobMethod;
import dev.cordon.bytecode.LibraryRules;
import dev.cordon.bytecode.MemberUse;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.BasicValue;
import org.objectweb.asm.tree.analysis.Frame;

/** Finds the arguments by which a declared library's reflection could reach a stand-in. It tracks static types. */
final class DeclaredArguments extends BasicInterpreter {
    private DeclaredArguments() {
        super(ASM9);
    }

    /** Returns a call whose parameter of the type {@code Object}, or of a stand-in's, gets a value that may hold a stand-in. */
    static Optional<AbstractInsnNode> findObjectArgument(ClassHierarchy hierarchy, JobMethod method) {
        List<MemberUse> calls = MemberUse.listUses(method).stream()
                .filter(use -> use.isCall()
                        && hierarchy.isDeclaredLibrary(use.owner())
                        && Stream.of(Type.getArgumentTypes(use.descriptor())).anyMatch(DeclaredArguments::isOpen))
                .toList();
        if (calls.isEmpty()) {
            return Optional.empty();
        }
        Frame<BasicValue>[] frames;
        try {
            frames = new Analyzer<>(new DeclaredArguments()).analyze(method.owner(), method.node());
        } catch (AnalyzerException e) {
            throw new IllegalStateException("The mapper's analysis has interpreted the same method", e);
        }
        // The arguments of a method reference are unknown.
        return calls.stream()
                .map(MemberUse::instruction)
                .filter(instruction -> !(instruction instanceof MethodInsnNode call)
                        || passesObject(call, frames[method.node().instructions.indexOf(call)]))
                .findFirst();
    }

    @Override
    public @Nullable BasicValue newValue(@Nullable Type type) {
        return type != null && type.getSort() >= Type.ARRAY ? new BasicValue(type) : super.newValue(type);
    }

    @Override
    public @Nullable BasicValue binaryOperation(AbstractInsnNode instruction, BasicValue first, BasicValue second)
            throws AnalyzerException {
        return instruction.getOpcode() == AALOAD
                        && first.getType() instanceof Type array
                        && array.getSort() == Type.ARRAY
                ? newValue(Type.getType(array.getDescriptor().substring(1)))
                : super.binaryOperation(instruction, first, second);
    }

    @Override
    public BasicValue merge(BasicValue first, BasicValue second) {
        return !first.equals(second) && first.isReference() && second.isReference()
                ? BasicValue.REFERENCE_VALUE
                : super.merge(first, second);
    }

    private static boolean passesObject(MethodInsnNode call, @Nullable Frame<BasicValue> frame) {
        Type[] parameters = Type.getArgumentTypes(call.desc);
        for (int index = 0; frame != null && index < parameters.length; index++) {
            BasicValue argument = frame.getStack(frame.getStackSize() - parameters.length + index);
            if (isOpen(parameters[index]) && !isPlain(getElementType(argument.getType()))) {
                return true;
            }
        }
        return false;
    }

    private static boolean isOpen(Type parameter) {
        Type type = getElementType(parameter);
        return type.getInternalName().equals(ClassHierarchy.OBJECT) || isStandIn(type);
    }

    private static boolean isPlain(Type type) {
        return LibraryRules.isImmutable(type) && !isStandIn(type);
    }

    private static boolean isStandIn(Type type) {
        return type.getInternalName().startsWith(ClassObservations.STAND_IN_PREFIX);
    }

    private static Type getElementType(Type type) {
        return type.getSort() == Type.ARRAY ? type.getElementType() : type;
    }
}
