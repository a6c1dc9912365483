package dev.cordon.analysis.rewrite;

import dev.cordon.analysis.rewrite.ContainerCalls.Role;
import dev.cordon.analysis.rewrite.RuntimeClasses.ModelMethod;
import dev.cordon.bytecode.ClassHierarchy;
import dev.cordon.bytecode.JobField;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Guards every instruction of one method through which a placeholder could be observed. It adds no branch. */
final class MethodRewriter implements Opcodes {
    private static final Set<String> COLLECTOR_METHODS = Set.of(
            "org/apache/hadoop/mapreduce/Mapper$Context.write", "org/apache/hadoop/mapred/OutputCollector.collect");
    private static final Set<String> LAZY_BUILDER_METHODS = Set.of(
            "<init>(Ljava/lang/String;)V",
            "append(Ljava/lang/String;)Ljava/lang/StringBuilder;",
            "append(Ljava/lang/Object;)Ljava/lang/StringBuilder;");

    /** The types that a parser's real result may have, and its lazy one lacks or has differently. */
    private static final Pattern RESULT_CLASSES =
            Pattern.compile("java/util/(\\w+(List|Map)|Deque|Queue|Vector|RandomAccess)|.*/databind/node/TextNode");

    private final ClassHierarchy hierarchy;
    private final RuntimeClasses runtime;
    private final Bridges bridges;
    private final ClassNode owner;
    private final MethodNode method;
    private final InsnList instructions;
    private final MethodFlow flow;
    /** A library may read their fields by reflection. */
    private final Set<String> exposedClassNames;

    /** Null unless containers may hold placeholders. */
    private final @Nullable ContainerGuards containers;

    /** The allocations of builders whose appended placeholders may be kept aside. */
    private final Set<AbstractInsnNode> lazyBuilders = new HashSet<>();

    MethodRewriter(
            ClassHierarchy hierarchy,
            RuntimeClasses runtime,
            Bridges bridges,
            ClassNode owner,
            MethodNode method,
            Set<String> builderFields,
            Set<String> exposedClassNames) {
        this.exposedClassNames = exposedClassNames;
        this.hierarchy = hierarchy;
        this.runtime = runtime;
        this.bridges = bridges;
        this.owner = owner;
        this.method = method;
        instructions = method.instructions;
        TextDecoding.replaceDecodings(instructions);
        Comparisons.replaceOrderTests(instructions);
        Comparisons.replaceSearches(instructions, runtime);

        MethodFlow initialFlow = new MethodFlow(hierarchy, runtime, owner.name, method, builderFields);
        containers = runtime.allowsContainers() ? new ContainerGuards(runtime, hierarchy, method) : null;
        flow = containers == null && LoopHoisting.hoistGuards(instructions, initialFlow, runtime)
                ? new MethodFlow(hierarchy, runtime, owner.name, method, builderFields)
                : initialFlow;
    }

    /** Who may receive a method's result. */
    enum Caller {
        JOB,
        /** Library code, through a function whose caller guards the results that it reads. */
        GUARDED_LIBRARY,
        LIBRARY
    }

    void rewriteMethod(Caller caller) {
        List<AbstractInsnNode> reachable = new ArrayList<>(List.of(instructions.toArray()));
        reachable.removeIf(instruction -> !flow.isReachable(instruction));
        for (AbstractInsnNode instruction : reachable) {
            if (instruction instanceof MethodInsnNode call && isLazyAppend(call)) {
                lazyBuilders.addAll(flow.getOperand(call, 1).origins());
            } else if (instruction instanceof FieldInsnNode field && flow.readsBuilderField(field)) {
                lazyBuilders.add(field);
            }
        }
        for (AbstractInsnNode instruction : reachable) {
            switch (instruction) {
                case MethodInsnNode call -> rewriteCall(call);
                case InvokeDynamicInsnNode dynamic -> rewriteDynamicCall(dynamic);
                case FieldInsnNode field -> rewriteFieldAccess(field);
                case TypeInsnNode type when type.getOpcode() == NEW -> type.desc = getInstantiatedClass(type.desc);
                case TypeInsnNode type
                when type.getOpcode() != ANEWARRAY
                        && RESULT_CLASSES.matcher(type.desc).matches() ->
                    instructions.insertBefore(
                            type,
                            runtime.createGuardCall("unwrapResult", Bridges.getDescriptor(Object.class, Object.class)));
                case JumpInsnNode jump -> rewriteReferenceComparison(jump);
                default -> rewriteSimpleInstruction(instruction, caller);
            }
        }
    }

    private void rewriteSimpleInstruction(AbstractInsnNode instruction, Caller caller) {
        int opcode = instruction.getOpcode();
        if (opcode == ARETURN && caller == Caller.GUARDED_LIBRARY && containers != null) {
            containers.guardOperands(instruction, List.of(Type.getReturnType(method.desc)), Role.ELEMENT);
        } else if (opcode == ARETURN
                && caller != Caller.JOB
                && containers != null
                && isToString(method.name, method.desc)) {
            instructions.insertBefore(instruction, new VarInsnNode(ALOAD, 0));
            instructions.insertBefore(
                    instruction,
                    runtime.createContainerCall(
                            "returnString", Bridges.getDescriptor(String.class, String.class, Object.class)));
        } else if (opcode == ARETURN && caller != Caller.JOB) {
            guardOperands(instruction, List.of(Type.getReturnType(method.desc)), "materialize");
        } else if (opcode == ARRAYLENGTH && isSymbolic(instruction, 0)) {
            if (!Comparisons.fuseLength(instructions, instruction, runtime)) {
                instructions.set(instruction, runtime.createGuardCall("getLength", "([Ljava/lang/Object;)I"));
            }
        } else if (opcode == AALOAD && isSymbolic(instruction, 1)) {
            InsnList guard = createList(SWAP, DUP_X1, SWAP);
            guard.add(runtime.createGuardCall("translateIndex", "([Ljava/lang/Object;I)I"));
            instructions.insertBefore(instruction, guard);
        } else if (opcode == AASTORE && isSymbolic(instruction, 2)) {
            String descriptor = "([Ljava/lang/Object;ILjava/lang/Object;)V";
            instructions.set(
                    instruction,
                    containers != null
                            ? runtime.createContainerCall("storeElement", descriptor)
                            : runtime.createGuardCall("storeElement", descriptor));
        } else if (opcode == AASTORE && !flow.isConfined(flow.getOperand(instruction, 2))) {
            guardOperands(instruction, List.of(Types.OBJECT), "materialize");
        }
    }

    private void rewriteFieldAccess(FieldInsnNode field) {
        boolean isStore = field.getOpcode() == PUTFIELD || field.getOpcode() == PUTSTATIC;
        if (isStore && (runtime.confinesToLocals() || !isHiddenFromLibraries(field))) {
            guardOperands(field, List.of(Type.getType(field.desc)), "materialize");
        }
    }

    private boolean isHiddenFromLibraries(FieldInsnNode access) {
        return hierarchy.findField(access.owner, access.name) instanceof JobField field
                && hierarchy.isJobClass(field.owner())
                && !exposedClassNames.contains(field.owner());
    }

    private void rewriteReferenceComparison(JumpInsnNode jump) {
        if ((jump.getOpcode() == IF_ACMPEQ || jump.getOpcode() == IF_ACMPNE)
                && flow.getOperand(jump, 0).stringLike()
                && flow.getOperand(jump, 1).stringLike()) {
            instructions.insertBefore(
                    jump, runtime.createGuardCall("isSameObject", "(Ljava/lang/Object;Ljava/lang/Object;)Z"));
            jump.setOpcode(jump.getOpcode() == IF_ACMPEQ ? IFNE : IFEQ);
        }
    }

    private void rewriteCall(MethodInsnNode call) {
        List<Type> types = Types.getOperandTypes(call);
        if (runtime.isGuard(call)) {
            return;
        }
        if (types.isEmpty()) {
            applyModel(call, 0);
            return;
        }
        // A compiler may name the receiver's declared type as the owner.
        if (call.getOpcode() != INVOKESTATIC && (call.name + call.desc).equals("getClass()Ljava/lang/Class;")) {
            call.setOpcode(INVOKEVIRTUAL);
            call.owner = Types.OBJECT.getInternalName();
            call.itf = false;
        }
        FlowValue first = flow.getOperand(call, types.size() - 1);
        boolean mayHideLength = containers != null
                ? Comparisons.isLengthCall(call) || Comparisons.isBuilderLengthCall(call)
                : first.symbolic() && Comparisons.isLengthCall(call);
        if (mayHideLength
                && (Comparisons.fuseLength(instructions, call, runtime)
                        || Comparisons.fuseMinimum(instructions, call, runtime))) {
            return;
        }
        if (first.symbolic() && Comparisons.fuseFirstCharacter(instructions, call, runtime)) {
            return;
        }
        if (Comparisons.fuseOffset(instructions, call, runtime) || applyModel(call, types.size())) {
            return;
        }
        if (containers != null
                && call.getOpcode() == INVOKEVIRTUAL
                && hierarchy.isJobClass(call.owner)
                && isToString(call.name, call.desc)) {
            call.owner = Types.OBJECT.getInternalName();
            instructions.set(
                    call, Objects.requireNonNull(runtime.findModel(call)).createCall());
            return;
        }
        if (containers != null && call.owner.equals(Types.STRING_BUILDER) && containers.rewriteBuilderCall(call)) {
            return;
        }
        if (call.name.equals("<init>") && !getInstantiatedClass(call.owner).equals(call.owner)) {
            call.owner = getInstantiatedClass(call.owner);
        } else if (MethodFlow.isLoggingCall(call, first)) {
            guardLoggingCall(call, types);
        } else if (call.owner.equals(Types.STRING_BUILDER) && !Collections.disjoint(first.origins(), lazyBuilders)) {
            rewriteLazyBuilderCall(call, types);
        } else if (!hierarchy.isJobMethod(call.owner, call.name, call.desc)
                && !COLLECTOR_METHODS.contains(call.owner + "." + call.name)) {
            // Neither "this" nor an object whose class overrides every method needs a guard.
            if (containers != null && call.getOpcode() == INVOKESPECIAL && !call.name.equals("<init>")) {
                containers.guardThis(call);
            }
            boolean skipsReceiver = call.getOpcode() == INVOKESPECIAL
                    || (call.getOpcode() == INVOKEVIRTUAL
                            && (call.owner.equals(Types.LONG_WRITABLE)
                                    || call.owner.equals(Types.JSON_NODE)
                                    || (call.owner.equals("java/lang/Object") && call.name.equals("clone"))));
            guardOperands(call, types.subList(skipsReceiver ? 1 : 0, types.size()), "materialize");
        }
    }

    /** A format decides whether the call throws, so it must be the real string. */
    private void guardLoggingCall(MethodInsnNode call, List<Type> types) {
        int formatIndex = call.name.matches("printf|format") ? types.indexOf(Types.STRING) : -1;
        if (formatIndex > 0) {
            MethodInsnNode guard =
                    runtime.createGuardCall("materialize", Bridges.getDescriptor(String.class, String.class));
            OperandGuards.insertGuards(
                    method,
                    call,
                    types,
                    index -> index == formatIndex ? OperandGuards.createGuard(guard, Types.STRING) : new InsnList());
        }
        guardOperands(call, types.subList(1, types.size()), "materializeForLog");
    }

    private boolean applyModel(MethodInsnNode call, int operandCount) {
        ModelMethod model = runtime.findModel(call);
        if (model == null) {
            return false;
        }
        boolean hasSymbolicOperand = hasSymbolicOperand(call, operandCount);
        boolean applies = switch (model.use()) {
            case SYMBOLIC_OPERAND -> hasSymbolicOperand;
            case EVERY_CALL, VARIABLE_ARGUMENTS -> true;
            case DISCARDED_RESULT -> hasSymbolicOperand && call.getNext().getOpcode() == POP;
            case PARTIAL -> hasSymbolicOperand && bridges.canAddMethods();
            case PARTIAL_PARITY -> hasSymbolicOperand && bridges.canAddMethods() && Comparisons.usesLowestBit(call);

            case PARTIAL_EVERY_CALL -> bridges.canAddMethods();
        };
        if (applies && containers != null) {
            containers.guardModelCall(call);
        }
        if (applies) {
            instructions.set(
                    call,
                    model.use().isPartial()
                            ? bridges.bridgePartialModel(
                                    call, model, hierarchy.isJobMethod(call.owner, call.name, call.desc))
                            : model.createCall());
        }
        return applies;
    }

    private boolean isLazyAppend(MethodInsnNode call) {
        return call.owner.equals(Types.STRING_BUILDER)
                && LAZY_BUILDER_METHODS.contains(call.name + call.desc)
                && isSymbolic(call, 0)
                && flow.isConfined(flow.getOperand(call, 1));
    }

    private void rewriteLazyBuilderCall(MethodInsnNode call, List<Type> types) {
        MethodInsnNode append = runtime.createGuardCall(
                "appendLazily", Bridges.getDescriptor(StringBuilder.class, StringBuilder.class, Object.class));
        if (isLazyAppend(call) && call.name.equals("<init>")) {
            replaceBuilderConstructor(instructions, call, append);
        } else if (isLazyAppend(call)) {
            instructions.set(call, append);
        } else if (call.name.equals("setLength") || call.name.equals("toString")) {
            instructions.set(call, createBuilderGuard(runtime, call));
        } else if (call.name.equals("append") || call.name.equals("<init>")) {
            guardOperands(call, types.subList(1, types.size()), "materialize");
        } else {
            guardOperands(call, types, "materialize");
        }
    }

    /** Replaces a builder's constructor that takes text with the empty constructor and {@code append}. */
    static void replaceBuilderConstructor(InsnList instructions, MethodInsnNode call, MethodInsnNode append) {
        InsnList before = new InsnList();
        before.add(new MethodInsnNode(
                INVOKESTATIC,
                "java/util/Objects",
                "requireNonNull",
                Bridges.getDescriptor(Object.class, Object.class)));
        before.add(createList(SWAP, DUP_X1));
        instructions.insertBefore(call, before);
        call.desc = "()V";
        instructions.insert(call, append);
        instructions.insert(append, new InsnNode(POP));
    }

    /** Returns the guard that replaces a builder's {@code setLength} or {@code toString}. */
    static MethodInsnNode createBuilderGuard(RuntimeClasses runtime, MethodInsnNode call) {
        return call.name.equals("setLength")
                ? runtime.createGuardCall(
                        "setLength", Bridges.getDescriptor(void.class, StringBuilder.class, int.class))
                : runtime.createGuardCall("buildString", Bridges.getDescriptor(String.class, StringBuilder.class));
    }

    private void rewriteDynamicCall(InvokeDynamicInsnNode dynamic) {
        Type[] types = Type.getArgumentTypes(dynamic.desc);
        if (Bridges.isConcatenation(dynamic) && hasSymbolicOperand(dynamic, types.length)) {
            instructions.set(dynamic, bridges.bridgeConcatenation(dynamic));
        } else if (dynamic.bsm.getOwner().equals("java/lang/invoke/LambdaMetafactory")) {
            // Captured values go only to the implementation method, which is job code or a bridge.
            Handle implementation = (Handle) dynamic.bsmArgs[1];
            if (needsBridge(implementation)) {
                Type function = Type.getReturnType(dynamic.desc);
                boolean isGuarded = ContainerCalls.isFunction(function)
                        || hierarchy.isJobMethod(
                                function.getInternalName(), dynamic.name, ((Type) dynamic.bsmArgs[0]).getDescriptor());
                dynamic.bsmArgs[1] = bridges.bridgeHandle(
                        implementation, types, isGuarded ? Caller.GUARDED_LIBRARY : Caller.LIBRARY);
            }
            if (runtime.confinesToLocals()) {
                guardOperands(dynamic, List.of(types), "materialize");
            }
        } else {
            for (int index = 0; index < dynamic.bsmArgs.length; index++) {
                if (dynamic.bsmArgs[index] instanceof Handle getter
                        && getter.getTag() == H_GETFIELD
                        && runtime.needsGuard(Type.getType(getter.getDesc()))) {
                    dynamic.bsmArgs[index] = bridges.bridgeHandle(getter, new Type[0], Caller.LIBRARY);
                }
            }
            guardOperands(dynamic, List.of(types), "materialize");
        }
    }

    private boolean needsBridge(Handle handle) {
        MethodInsnNode call = Bridges.createCall(handle);
        return hierarchy.isJobMethod(call.owner, call.name, call.desc)
                ? runtime.needsGuard(Type.getReturnType(call.desc))
                : containers != null
                        || runtime.findModel(call) != null
                        || call.name.equals("getClass")
                        || Types.getOperandTypes(call).stream().anyMatch(Types::needsGuard);
    }

    /** Passes the symbolic ones among the topmost stack entries, which have {@code types}, through a guard. */
    private void guardOperands(AbstractInsnNode instruction, List<Type> types, String guardName) {
        if (containers != null && guardName.equals("materialize")) {
            if (instruction instanceof MethodInsnNode call) {
                containers.guardCall(call, types);
            } else {
                containers.guardOperands(instruction, types, Role.INSPECTED);
            }
            return;
        }
        OperandGuards.insertGuards(method, instruction, types, index -> {
            Type type = types.get(index);
            boolean hasOverload = guardName.equals("materialize")
                    && (type.equals(Types.STRING) || Types.isClass(type, Types.STRING_BUILDER));
            Type guarded = hasOverload ? type : Types.OBJECT;
            return needsGuard(instruction, types, index)
                    ? OperandGuards.createGuard(
                            runtime.createGuardCall(guardName, Type.getMethodDescriptor(guarded, guarded)), type)
                    : new InsnList();
        });
    }

    private boolean needsGuard(AbstractInsnNode instruction, List<Type> types, int index) {
        FlowValue value = flow.getOperand(instruction, types.size() - 1 - index);
        Type type = types.get(index);
        if (Types.isClass(type, Types.STRING_BUILDER)) {
            return !Collections.disjoint(value.origins(), lazyBuilders);
        }
        // A confined array of variable arguments may hold placeholders.
        boolean mayHoldPlaceholders =
                type.getSort() == Type.ARRAY && !value.origins().isEmpty();
        return Types.needsGuard(type) && (value.symbolic() || mayHoldPlaceholders);
    }

    private boolean hasSymbolicOperand(AbstractInsnNode instruction, int operandCount) {
        for (int depth = 0; depth < operandCount; depth++) {
            if (isSymbolic(instruction, depth)) {
                return true;
            }
        }
        return false;
    }

    private boolean isSymbolic(AbstractInsnNode instruction, int depth) {
        return flow.getOperand(instruction, depth).symbolic();
    }

    /** In a subclass's constructor, a call of the superclass constructor may initialize "this". */
    private String getInstantiatedClass(String internalName) {
        String substitute = runtime.findSubstitute(internalName);
        boolean mayInitializeThis = method.name.equals("<init>") && internalName.equals(owner.superName);
        return substitute == null || mayInitializeThis ? internalName : substitute;
    }

    private static boolean isToString(String name, String descriptor) {
        return name.equals("toString") && descriptor.equals("()Ljava/lang/String;");
    }

    private static InsnList createList(int... opcodes) {
        InsnList list = new InsnList();
        for (int opcode : opcodes) {
            list.add(new InsnNode(opcode));
        }
        return list;
    }
}
