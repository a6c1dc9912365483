package dev.cordon.trusted.plan.record;

import dev.cordon.runtime.avro.SpecificRecord;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Label;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;

/** Generates the static methods that replace the getters of generated records. Each reads a field by a key that is no name. */
final class AccessorClasses implements Opcodes {
    private static final Type RECORD = Type.getType(SpecificRecord.class);
    private static final Type STRING = Type.getType(String.class);
    private static final Method GET_FIELD = Method.getMethod("Object getField(String)");
    private static final Method GET_SYMBOL = Method.getMethod("String getSymbol(String)");

    private final AvroLibrary library;
    private final Map<List<Object>, String> keysByField = new HashMap<>();
    private final Map<String, Map<Method, String>> keysByAccessor = new TreeMap<>();

    AccessorClasses(AvroLibrary library) {
        this.library = library;
    }

    /** Returns null unless the method is a plain getter. */
    @Nullable
    Handle findAccessor(GeneratedClass type, String name, String descriptor) {
        int fieldIndex = type.findGetterField(name, descriptor);
        if (fieldIndex < 0) {
            return null;
        }
        Type result = Type.getReturnType(descriptor);
        Method accessor = new Method(
                name,
                library.findStandIn(result.getInternalName()) instanceof Class<?> standIn
                                && result.getSort() == Type.OBJECT
                        ? Type.getType(standIn)
                        : result,
                new Type[] {RECORD});
        String owner = type.node().name + "$Accessors";
        String key = keysByField.computeIfAbsent(List.of(type.node().name, fieldIndex), _ -> "#" + keysByField.size());
        keysByAccessor.computeIfAbsent(owner, _ -> new LinkedHashMap<>()).put(accessor, key);
        return new Handle(H_INVOKESTATIC, owner, name, accessor.getDescriptor(), false);
    }

    /** Returns null if no accessor reads the field. */
    @Nullable
    String findKey(GeneratedClass type, int fieldIndex) {
        return keysByField.get(List.of(type.node().name, fieldIndex));
    }

    Map<String, byte[]> generateClasses() {
        Map<String, byte[]> classFiles = new HashMap<>();
        keysByAccessor.forEach((owner, accessors) -> {
            ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_FRAMES);
            writer.visit(V17, ACC_PUBLIC | ACC_FINAL, owner, null, "java/lang/Object", null);
            accessors.forEach((accessor, key) ->
                    writeAccessor(new GeneratorAdapter(ACC_PUBLIC | ACC_STATIC, accessor, null, null, writer), key));
            classFiles.put(owner, writer.toByteArray());
        });
        return classFiles;
    }

    private void writeAccessor(GeneratorAdapter body, String key) {
        Type result = body.getReturnType();
        body.loadArg(0);
        body.push(key);
        if (result.getSort() == Type.OBJECT && library.findGeneratedClass(result.getInternalName()) != null) {
            Label isNull = body.newLabel();
            body.invokeVirtual(RECORD, GET_SYMBOL);
            body.dup();
            body.ifNull(isNull);
            body.invokeStatic(result, new Method("valueOf", result, new Type[] {STRING}));
            body.returnValue();
            body.mark(isNull);
            body.pop();
            body.visitInsn(ACONST_NULL);
        } else {
            body.invokeVirtual(RECORD, GET_FIELD);
            body.unbox(result);
        }
        body.returnValue();
        body.endMethod();
    }
}
