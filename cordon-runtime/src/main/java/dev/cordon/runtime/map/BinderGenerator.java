package dev.cordon.runtime.map;

import dev.cordon.runtime.symbolic.BindingModels;
import dev.cordon.runtime.symbolic.GsonModels;
import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.Label;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Adds the static methods that create an object of one of the job's classes from the current line. The first parameters
 * of each are the library's object and the line.
 */
final class BinderGenerator implements Opcodes {
    /** Replaces a call of the library, whose parameters it has. */
    static final String RECORD_BINDER = "cordon$bind";

    /** Its further parameters are whether names have underscores, and the object's index, which is negative for null. */
    private static final String OBJECT_BINDER = "cordon$bindObject";

    private static final Type MODELS = Type.getType(BindingModels.class);
    private static final Type STRING = Type.getType(String.class);
    private static final Type ARRAY_LIST = Type.getType(ArrayList.class);

    private final ClassNode node;
    private final Type type;
    private final Type library;
    private final boolean isGson;

    /** {@code library} is the class of Jackson or Gson whose call is replaced. */
    BinderGenerator(ClassNode node, Type library, boolean isGson) {
        this.node = node;
        this.library = library;
        this.isGson = isGson;
        type = Type.getObjectType(node.name);
    }

    /** Adds a {@link #RECORD_BINDER} with {@code descriptor}, unless there is one. */
    void addRecordBinder(String descriptor) {
        if (hasMethod(new Method(RECORD_BINDER, descriptor))) {
            return;
        }
        GeneratorAdapter code = addMethod(new Method(RECORD_BINDER, descriptor));
        Label start = new Label();
        Label handler = new Label();
        code.visitTryCatchBlock(start, handler, handler, "java/lang/Exception");
        code.mark(start);
        code.loadArgs(0, 2);
        code.loadArg(0);
        if (isGson) {
            code.invokeVirtual(library, Method.getMethod("boolean usesUnderscores()"));
        } else {
            code.invokeStatic(MODELS, new Method("usesUnderscores", Type.BOOLEAN_TYPE, new Type[] {library}));
        }
        code.loadArg(1);
        code.invokeStatic(MODELS, Method.getMethod("int beginRecord(String)"));
        code.invokeStatic(type, getObjectBinder(type));
        code.returnValue();
        // The library wraps an exception of a constructor in one of its own.
        code.mark(handler);
        addFrame(F_SAME1, List.of(), "java/lang/Exception");
        code.invokeStatic(Type.getType(GsonModels.class), Method.getMethod("Error deferRow()"));
        code.throwException();
    }

    /** Adds an {@link #OBJECT_BINDER}, unless there is one. */
    void addObjectBinder(ClassBinding binding) {
        if (hasMethod(getObjectBinder(type))) {
            return;
        }
        GeneratorAdapter code = addMethod(getObjectBinder(type));
        node.methods.getLast().maxStack += 2 * binding.parameters().size();
        Label isPresent = new Label();
        code.loadArg(3);
        code.ifZCmp(IFGE, isPresent);
        code.visitInsn(ACONST_NULL);
        code.returnValue();
        code.mark(isPresent);
        addFrame(F_SAME, List.of());
        code.newInstance(type);
        code.dup();
        for (ClassBinding.Property parameter : binding.parameters()) {
            switch (parameter.type().getSort()) {
                case Type.OBJECT -> code.visitInsn(ACONST_NULL);
                case Type.BOOLEAN -> code.push(false);
                default -> {
                    code.push(0);
                    code.cast(Type.INT_TYPE, parameter.type());
                }
            }
            readProperty(code, parameter, !isGson);
        }
        code.invokeConstructor(type, new Method("<init>", binding.getConstructorDescriptor()));
        for (ClassBinding.Property field : binding.fields()) {
            code.dup();
            code.dup();
            code.getField(type, field.fieldName(), field.type());
            readProperty(code, field, true);
            code.putField(type, field.fieldName(), field.type());
        }
        if (!binding.ignoresOtherMembers()) {
            code.loadArgs(0, 2);
            code.loadArg(3);
            code.invokeStatic(
                    MODELS,
                    new Method("rejectOtherMembers", Type.VOID_TYPE, new Type[] {library, STRING, Type.INT_TYPE}));
        }
        code.returnValue();
    }

    /** Replaces the value on the stack, which is the one for an absent member, by the member's. */
    private void readProperty(GeneratorAdapter code, ClassBinding.Property property, boolean nullIsZero) {
        if (!property.isList() && !property.holdsObjects()) {
            code.valueOf(property.type());
            loadMember(code, property);
            code.push(-1);
            readScalar(code, property, nullIsZero);
            return;
        }
        Method reader = new Method("cordon$bind" + node.methods.size(), property.type(), new Type[] {
            library, STRING, Type.BOOLEAN_TYPE, Type.INT_TYPE, property.type()
        });
        for (int index = 0; index < 4; index++) {
            code.loadArg(index);
            code.swap();
        }
        code.invokeStatic(type, reader);
        generateNestedReader(addMethod(reader), property);
    }

    /** Local variable 4 is the value for an absent member, 5 an object's index or a list's length, 6 the list, and 7 an index in it. */
    private void generateNestedReader(GeneratorAdapter code, ClassBinding.Property property) {
        MethodNode method = node.methods.getLast();
        loadMember(code, property);
        if (property.isList()) {
            code.invokeStatic(MODELS, Method.getMethod("int countElements(String, String, String, boolean, int)"));
        } else {
            code.push(-1);
            findObject(code);
        }
        method.visitVarInsn(ISTORE, 5);
        Label isPresent = new Label();
        method.visitVarInsn(ILOAD, 5);
        code.push(BindingModels.ABSENT);
        code.ifICmp(IFNE, isPresent);
        code.loadArg(4);
        code.returnValue();
        code.mark(isPresent);
        addFrame(F_APPEND, List.of(INTEGER));
        if (property.isList()) {
            readElements(code, method, property);
        } else {
            code.loadArgs(0, 3);
            method.visitVarInsn(ILOAD, 5);
            code.invokeStatic(property.type(), getObjectBinder(property.type()));
        }
        code.returnValue();
    }

    private void readElements(GeneratorAdapter code, MethodNode method, ClassBinding.Property property) {
        Label isArray = new Label();
        method.visitVarInsn(ILOAD, 5);
        code.ifZCmp(IFGE, isArray);
        code.visitInsn(ACONST_NULL);
        code.returnValue();
        code.mark(isArray);
        addFrame(F_SAME, List.of());
        code.newInstance(ARRAY_LIST);
        code.dup();
        code.invokeConstructor(ARRAY_LIST, Method.getMethod("void <init>()"));
        method.visitVarInsn(ASTORE, 6);
        code.push(0);
        method.visitVarInsn(ISTORE, 7);
        Label loop = code.mark();
        Label end = new Label();
        addFrame(F_APPEND, List.of(ARRAY_LIST.getInternalName(), INTEGER));
        method.visitVarInsn(ILOAD, 7);
        method.visitVarInsn(ILOAD, 5);
        code.ifICmp(IFGE, end);
        method.visitVarInsn(ALOAD, 6);
        if (property.holdsObjects()) {
            code.loadArgs(0, 3);
        } else {
            code.visitInsn(ACONST_NULL);
        }
        loadMember(code, property);
        method.visitVarInsn(ILOAD, 7);
        if (property.holdsObjects()) {
            findObject(code);
            code.invokeStatic(property.valueType(), getObjectBinder(property.valueType()));
        } else {
            readScalar(code, property, true);
        }
        code.invokeVirtual(ARRAY_LIST, Method.getMethod("boolean add(Object)"));
        code.pop();
        method.visitIincInsn(7, 1);
        code.goTo(loop);
        code.mark(end);
        addFrame(F_SAME, List.of());
        method.visitVarInsn(ALOAD, 6);
    }

    /** Loads the operands by which the models find a member. */
    private static void loadMember(GeneratorAdapter code, ClassBinding.Property property) {
        code.loadArg(1);
        code.push(property.name());
        code.push(property.underscoredName());
        code.loadArgs(2, 2);
    }

    private static void findObject(GeneratorAdapter code) {
        code.invokeStatic(MODELS, Method.getMethod("int findObject(String, String, String, boolean, int, int)"));
    }

    private static void readScalar(GeneratorAdapter code, ClassBinding.Property property, boolean nullIsZero) {
        code.push(ClassBinding.findTypeIndex(property.valueType()));
        code.push(nullIsZero);
        code.invokeStatic(
                MODELS,
                Method.getMethod("Object readMember(Object, String, String, String, boolean, int, int, int, boolean)"));
        code.unbox(property.valueType());
    }

    private Method getObjectBinder(Type owner) {
        return new Method(OBJECT_BINDER, owner, new Type[] {library, STRING, Type.BOOLEAN_TYPE, Type.INT_TYPE});
    }

    private boolean hasMethod(Method expected) {
        return node.methods.stream().anyMatch(method -> new Method(method.name, method.desc).equals(expected));
    }

    private GeneratorAdapter addMethod(Method declaration) {
        MethodNode method = new MethodNode(
                ACC_PUBLIC | ACC_STATIC | ACC_SYNTHETIC,
                declaration.getName(),
                declaration.getDescriptor(),
                null,
                null);
        method.visitMaxs(14, 8);
        node.methods.add(method);
        return new GeneratorAdapter(method, method.access, method.name, method.desc);
    }

    /** Adds a frame to the method that was added last. */
    private void addFrame(int frameType, List<Object> locals, Object... stack) {
        if ((node.version & 0xFFFF) >= V1_6) {
            node.methods.getLast().visitFrame(frameType, locals.size(), locals.toArray(), stack.length, stack);
        }
    }
}
