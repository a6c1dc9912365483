package dev.cordon.analysis.rewrite;

import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.MethodInsnNode;

/** The run-time classes against which rewritten code links. */
public final class RuntimeClasses {
    private final String guards;
    private final String parsers;
    private final Map<String, String> replacements;
    private final boolean confinesToLocals;

    /** Null unless containers may hold placeholders. */
    private final @Nullable String containerGuards;

    private final Map<String, String> substitutes = new HashMap<>();
    private final Map<String, ModelMethod> models = new HashMap<>();

    record ModelMethod(String owner, String name, String descriptor, Model.Use use) {
        MethodInsnNode createCall() {
            return new MethodInsnNode(Opcodes.INVOKESTATIC, owner, name, descriptor, false);
        }
    }

    private RuntimeClasses(RuntimeClasses original, boolean confinesToLocals, @Nullable String containerGuards) {
        guards = original.guards;
        parsers = original.parsers;
        replacements = original.replacements;
        this.confinesToLocals = confinesToLocals;
        this.containerGuards = containerGuards;
        substitutes.putAll(original.substitutes);
        models.putAll(original.models);
    }

    /**
     * Indexes the classes.
     *
     * @param guards declares the static methods that the rewrite inserts
     * @param substitutes each is instantiated in place of its superclass, and its constructors accept placeholders
     * @param parsers declares the methods that {@link ParserEntries} inserts
     * @param modelClasses declare the {@link Model} methods
     * @param replacements job code refers to each value in place of its key, which is a final library class
     */
    public RuntimeClasses(
            Class<?> guards,
            Class<?> parsers,
            List<Class<?>> substitutes,
            List<Class<?>> modelClasses,
            Map<Class<?>, Class<?>> replacements) {
        this.parsers = Type.getInternalName(parsers);
        this.replacements = new HashMap<>();
        replacements.forEach((type, replacement) ->
                this.replacements.put(Type.getInternalName(type), Type.getInternalName(replacement)));
        confinesToLocals = false;
        containerGuards = null;
        this.guards = Type.getInternalName(guards);
        addClasses(substitutes, modelClasses);
    }

    private void addClasses(List<Class<?>> substitutes, List<Class<?>> modelClasses) {
        for (Class<?> substitute : substitutes) {
            this.substitutes.put(Type.getInternalName(substitute.getSuperclass()), Type.getInternalName(substitute));
        }
        for (Class<?> modelClass : modelClasses) {
            for (Method method : modelClass.getMethods()) {
                if (method.getAnnotation(Model.class) instanceof Model model) {
                    addModel(method, model);
                }
            }
        }
    }

    /**
     * Returns the variant for mappers with state, under which a placeholder lives only in local variables: no library
     * object is substituted, and whatever a field or a lambda keeps is materialized.
     */
    public RuntimeClasses confineToLocals() {
        RuntimeClasses variant = new RuntimeClasses(this, true, null);
        // A reader detects that its row has ended.
        variant.substitutes.keySet().retainAll(Set.of("java/io/StringReader"));
        // A model that returns a library object other than a string or an array may return a view of placeholders.
        variant.models.values().removeIf(model -> model.descriptor.matches(".*\\)Ljava/util/.*"));
        return variant;
    }

    /**
     * Returns the variant under which arrays, collections, streams and builders may hold the placeholders of withheld
     * fields. It has more guards, and so is slower.
     *
     * @param guardClass declares the guards of {@link ContainerCalls.Role}
     *
     */
    public RuntimeClasses allowContainers(Class<?> guardClass, List<Class<?>> moreModelClasses) {

        RuntimeClasses variant = new RuntimeClasses(this, false, Type.getInternalName(guardClass));

        variant.addClasses(List.of(), moreModelClasses);
        return variant;
    }

    /** Returns a variant that also has {@code moreSubstitutes}, and the {@link Model} methods of {@code moreModelClasses}. */
    public RuntimeClasses addModels(List<Class<?>> moreSubstitutes, List<Class<?>> moreModelClasses) {
        RuntimeClasses variant = new RuntimeClasses(this, confinesToLocals, containerGuards);
        variant.addClasses(moreSubstitutes, moreModelClasses);
        return variant;
    }

    boolean allowsContainers() {
        return containerGuards != null;
    }

    MethodInsnNode createContainerCall(String name, String descriptor) {
        return new MethodInsnNode(
                Opcodes.INVOKESTATIC, Objects.requireNonNull(containerGuards), name, descriptor, false);
    }

    MethodInsnNode createParserCall(String name, String descriptor) {
        return new MethodInsnNode(Opcodes.INVOKESTATIC, parsers, name, descriptor, false);
    }

    Map<String, String> getReplacements() {
        return replacements;
    }

    boolean isGuard(MethodInsnNode call) {
        return call.owner.equals(guards);
    }

    /** Whether a value of {@code type} must be guarded before library code sees it. */
    boolean needsGuard(Type type) {
        return allowsContainers() ? ContainerCalls.mayReachPlaceholder(type) : Types.needsGuard(type);
    }

    boolean confinesToLocals() {
        return confinesToLocals;
    }

    MethodInsnNode createGuardCall(String name, String descriptor) {
        return new MethodInsnNode(Opcodes.INVOKESTATIC, guards, name, descriptor, false);
    }

    @Nullable
    String findSubstitute(String internalName) {
        return substitutes.get(internalName);
    }

    @Nullable
    ModelMethod findModel(MethodInsnNode call) {
        return call.getOpcode() == Opcodes.INVOKESPECIAL ? null : models.get(call.owner + "." + call.name + call.desc);
    }

    private void addModel(Method method, Model model) {
        MethodType type = MethodType.methodType(method.getReturnType(), method.getParameterTypes());
        ModelMethod target = new ModelMethod(
                Type.getInternalName(method.getDeclaringClass()),
                method.getName(),
                type.descriptorString(),
                model.use());
        if (model.use().isPartial()) {
            type = type.changeReturnType(type.unwrap().returnType());
        }

        String[] owners = model.owners();
        if (owners.length == 0) {
            owners = new String[] {Type.getInternalName(type.parameterType(0))};
            type = type.dropParameterTypes(0, 1);
        }
        String name = model.name().isEmpty() ? method.getName() : model.name();
        for (String owner : owners) {
            String key = owner + "." + name + type.descriptorString();
            for (Map.Entry<String, String> replacement : replacements.entrySet()) {
                key = key.replace(replacement.getValue(), replacement.getKey());
            }
            models.put(key, target);
        }
    }
}
