package dev.cordon.analysis.reducer;

import dev.cordon.analysis.reducer.symbolic.Ordering;
import dev.cordon.analysis.reducer.symbolic.Term;
import dev.cordon.analysis.reducer.symbolic.Terms;
import dev.cordon.analysis.reducer.symbolic.UnprovenException;
import dev.cordon.analysis.reducer.symbolic.ValueFunctions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;

/** Compiles terms to a {@link ValueEvaluator}. Each term gets a local, so the stack is empty at each branch. */
final class EvaluatorGenerator implements Opcodes {
    /** Keeps the method small enough for the JIT compiler. */
    private static final int MAXIMUM_LOCALS = 500;

    private static final Type OWNER = Type.getObjectType(ValueEvaluator.CLASS_NAME);
    private static final Method EVALUATE = new Method("evaluate", "([J[B[II[[J[[Ljava/lang/Object;)V");
    private static final Method EVALUATE_VALUE = new Method("evaluateValue", "(J[BIII[[J[[Ljava/lang/Object;)V");
    private static final int INDEX_SLOT = 5;
    private static final int NUMBERS_SLOT = 6;
    private static final int OBJECTS_SLOT = 7;

    private final MethodVisitor code;
    private Map<Term, Integer> slots = new HashMap<>();
    private int nextSlot = OBJECTS_SLOT + 1;

    private EvaluatorGenerator(MethodVisitor code) {
        this.code = code;
    }

    static byte[] generate(
            CombinerLayout layout,
            boolean readsEntries,
            Collection<Term> checks,
            List<Term> numbers,
            List<Term> objects) {
        ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_FRAMES) {
            @Override
            protected String getCommonSuperClass(String first, String second) {
                return Terms.OBJECT.getInternalName();
            }
        };
        String[] interfaces = {Type.getInternalName(ValueEvaluator.class)};
        writer.visit(
                V17,
                ACC_PUBLIC | ACC_FINAL,
                ValueEvaluator.CLASS_NAME,
                null,
                Terms.OBJECT.getInternalName(),
                interfaces);
        Method constructor = new Method("<init>", "()V");
        GeneratorAdapter method = new GeneratorAdapter(ACC_PUBLIC, constructor, null, null, writer);
        method.loadThis();
        method.invokeConstructor(Terms.OBJECT, constructor);
        finishMethod(method);
        method = new GeneratorAdapter(ACC_PUBLIC, new Method("getLayout", "()Ljava/lang/String;"), null, null, writer);
        method.push(layout.format());
        finishMethod(method);
        generateLoop(new GeneratorAdapter(ACC_PUBLIC, EVALUATE, null, null, writer), readsEntries);
        MethodVisitor body = writer.visitMethod(
                ACC_PRIVATE | ACC_STATIC, EVALUATE_VALUE.getName(), EVALUATE_VALUE.getDescriptor(), null, null);
        EvaluatorGenerator generator = new EvaluatorGenerator(body);
        checks.forEach(generator::evaluate);
        generator.storeColumns(numbers, NUMBERS_SLOT, LASTORE);
        generator.storeColumns(objects, OBJECTS_SLOT, AASTORE);
        body.visitInsn(RETURN);
        body.visitMaxs(0, 0);
        return writer.toByteArray();
    }

    private static void finishMethod(GeneratorAdapter method) {
        method.returnValue();
        method.endMethod();
    }

    private static void generateLoop(GeneratorAdapter method, boolean readsEntries) {
        int index = method.newLocal(Type.INT_TYPE);
        method.push(0);
        method.storeLocal(index);
        Label end = method.newLabel();
        Label header = method.mark();
        method.loadLocal(index);
        method.loadArg(3);
        method.ifICmp(GeneratorAdapter.GE, end);
        if (readsEntries) {
            method.loadArg(0);
            method.loadLocal(index);
            method.arrayLoad(Type.LONG_TYPE);
        } else {
            method.push(0L);
        }
        method.loadArg(1);
        for (int distance = 0; distance < 2; distance++) {
            method.push(distance);
            if (!readsEntries) {
                method.loadLocal(index);
                method.math(GeneratorAdapter.ADD, Type.INT_TYPE);
                method.loadArg(2);
                method.swap();
                method.arrayLoad(Type.INT_TYPE);
            }
        }
        method.loadLocal(index);
        method.loadArgs(4, 2);
        method.invokeStatic(OWNER, EVALUATE_VALUE);
        method.iinc(index, 1);
        method.goTo(header);
        method.mark(end);
        finishMethod(method);
    }

    private void storeColumns(List<Term> columns, int arraySlot, int storeOpcode) {
        for (int column = 0; column < columns.size(); column++) {
            evaluate(columns.get(column));
            code.visitVarInsn(ALOAD, arraySlot);
            code.visitIntInsn(SIPUSH, column);
            code.visitInsn(AALOAD);
            code.visitVarInsn(ILOAD, INDEX_SLOT);
            load(columns.get(column));
            code.visitInsn(storeOpcode);
        }
    }

    private void load(Term term) {
        if (term == Terms.NULL || term.getKind() == Term.Kind.TUPLE) {
            code.visitInsn(ACONST_NULL);
        } else if (term.isConstant()) {
            code.visitLdcInsn(term.getDetail());
        } else {
            int slot = term.getKind() == Term.Kind.INPUT ? (int) term.getDetail() : slots.getOrDefault(term, -1);
            code.visitVarInsn(term.getType().getOpcode(ILOAD), slot);
        }
    }

    private void evaluate(Term term) {
        if (term.isConstant() || term.getKind() == Term.Kind.INPUT || slots.containsKey(term)) {
            return;
        }
        if (term.getKind() == Term.Kind.TUPLE) {
            term.getArguments().forEach(this::evaluate);
            return;
        }
        switch (term.getKind()) {
            case CHOICE -> pushChoice(term);
            case THROWS -> pushThrows(term);
            default -> {
                term.getArguments().forEach(this::evaluate);
                pushResult(term);
            }
        }
        if (nextSlot > MAXIMUM_LOCALS) {
            throw new UnprovenException(
                    "the loop computes too much from each value", "Compute it in the mapper instead.");
        }
        code.visitVarInsn(term.getType().getOpcode(ISTORE), nextSlot);
        slots.put(term, nextSlot);
        nextSlot += term.getType().getSize();
    }

    /** Evaluates a term on a branch, whose locals are not assigned afterwards. */
    private void pushOnBranch(Term term) {
        Map<Term, Integer> outer = slots;
        slots = new HashMap<>(outer);
        evaluate(term);
        load(term);
        slots = outer;
    }

    private void pushChoice(Term choice) {
        Label otherwise = new Label();
        Label end = new Label();
        evaluate(choice.getArgument(0));
        load(choice.getArgument(0));
        code.visitJumpInsn(IFEQ, otherwise);
        pushOnBranch(choice.getArgument(1));
        code.visitJumpInsn(GOTO, end);
        code.visitLabel(otherwise);
        pushOnBranch(choice.getArgument(2));
        code.visitLabel(end);
    }

    private void pushThrows(Term term) {
        Label start = new Label();
        Label handler = new Label();
        Label end = new Label();
        Term operation = term.getArgument(0);
        // An exception in an operand is not one of this operation.
        operation.getArguments().forEach(this::evaluate);
        code.visitTryCatchBlock(start, handler, handler, (String) term.getDetail());
        code.visitLabel(start);
        pushOnBranch(operation);
        code.visitInsn(operation.getType().getSize() == 2 ? POP2 : POP);
        code.visitInsn(ICONST_0);
        code.visitJumpInsn(GOTO, end);
        code.visitLabel(handler);
        code.visitInsn(POP);
        code.visitInsn(ICONST_1);
        code.visitLabel(end);
    }

    private void pushResult(Term term) {
        if (term.getDetail() instanceof Handle target) {
            pushCall(target, term.getArguments());
        } else if (term.getDetail() instanceof Ordering ordering) {
            pushComparison(ordering, term.getArgument(0), term.getArgument(1));
        } else if (term.getKind() == Term.Kind.TEST) {
            code.visitIntInsn(BIPUSH, (int) term.getDetail());
            load(term.getArgument(0));
            if (term.getArgument(0).getDetail() == Ordering.NATURAL) {
                code.visitMethodInsn(INVOKESTATIC, "java/lang/Integer", "signum", "(I)I", false);
            }
            for (int opcode : new int[] {ICONST_1, IADD, ISHR, ICONST_1, IAND}) {
                code.visitInsn(opcode);
            }
        } else {
            term.getArguments().forEach(this::load);
            code.visitInsn((int) term.getDetail());
        }
    }

    private void pushComparison(Ordering ordering, Term left, Term right) {
        load(left);
        if (ordering == Ordering.NULLNESS) {
            code.visitMethodInsn(INVOKESTATIC, "java/util/Objects", "nonNull", "(Ljava/lang/Object;)Z", false);
            return;
        } else if (ordering == Ordering.NATURAL) {
            load(right);
            code.visitMethodInsn(INVOKEINTERFACE, "java/lang/Comparable", "compareTo", "(Ljava/lang/Object;)I", true);
            return;
        }
        int sort = left.getType().getSort();
        int widening = sort == Type.INT ? I2L : sort == Type.FLOAT ? F2D : NOP;
        code.visitInsn(widening);
        load(right);
        code.visitInsn(widening);
        if (ordering == Ordering.INTEGER) {
            code.visitInsn(LCMP);
        } else if (ordering == Ordering.TOTAL) {
            code.visitMethodInsn(INVOKESTATIC, "java/lang/Double", "compare", "(DD)I", false);
        } else {
            code.visitMethodInsn(
                    INVOKESTATIC, Type.getInternalName(ValueFunctions.class), "compareFloating", "(DD)I", false);
        }
    }

    private void pushCall(Handle target, List<Term> arguments) {
        if (target.getTag() == H_GETSTATIC) {
            code.visitFieldInsn(GETSTATIC, target.getOwner(), target.getName(), target.getDesc());
            return;
        }
        List<Type> types = new ArrayList<>(List.of(Type.getArgumentTypes(target.getDesc())));
        int opcode = INVOKESTATIC;
        if (target.getTag() == H_NEWINVOKESPECIAL) {
            code.visitTypeInsn(NEW, target.getOwner());
            code.visitInsn(DUP);
            opcode = INVOKESPECIAL;
        } else if (target.getTag() != H_INVOKESTATIC) {
            types.addFirst(Type.getObjectType(target.getOwner()));
            opcode = target.isInterface() ? INVOKEINTERFACE : INVOKEVIRTUAL;
        }
        for (int index = 0; index < arguments.size(); index++) {
            load(arguments.get(index));
            if (arguments.get(index).isReference()
                    && !arguments.get(index).getType().equals(types.get(index))) {
                code.visitTypeInsn(CHECKCAST, types.get(index).getInternalName());
            }
        }
        if (target.getOwner().equals("java/lang/String")
                && target.getName().equals("split")
                && target.getDesc().equals("(Ljava/lang/String;)[Ljava/lang/String;")) {
            code.visitMethodInsn(
                    INVOKESTATIC,
                    Type.getInternalName(ValueFunctions.class),
                    "splitString",
                    "(Ljava/lang/String;Ljava/lang/String;)[Ljava/lang/String;",
                    false);
        } else {
            code.visitMethodInsn(opcode, target.getOwner(), target.getName(), target.getDesc(), target.isInterface());
        }
    }
}
