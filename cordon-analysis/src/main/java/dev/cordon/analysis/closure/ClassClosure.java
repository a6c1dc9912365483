package dev.cordon.analysis.closure;

import com.google.protobuf.ByteString;
import dev.cordon.bytecode.ClassHierarchy;
import dev.cordon.bytecode.JobMethod;
import dev.cordon.bytecode.LibraryRules;
import dev.cordon.protocol.untrusted.ClassFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.AnnotationVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.AnnotationNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InnerClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.MultiANewArrayInsnNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Writes class files that hold only the reached methods and what linking them needs. A method that is never reached
 * becomes a trap if code names it, if it may override one that code or a library calls, or if it initializes a class.
 * Annotations, signatures, source names and local variable names are left out. {@link CodeRedactor} removes the line numbers.
 */
public final class ClassClosure {
    private final ClassHierarchy hierarchy;
    private final Set<JobMethod> reachedMethods;
    private final Set<String> exposedNames;
    private final Set<String> classNames = new TreeSet<>();
    private final Set<JobMethod> declaredMethods = new HashSet<>();
    private final Set<String> fields = new HashSet<>();

    private ClassClosure(ClassHierarchy hierarchy, Set<JobMethod> reachedMethods, Set<String> exposedNames) {
        this.exposedNames = exposedNames;
        this.hierarchy = hierarchy;
        this.reachedMethods = new HashSet<>(reachedMethods);
    }

    /** Returns the class files in name order; equal arguments give equal bytes. */
    public static List<ClassFile> extractClasses(
            ClassHierarchy hierarchy, Set<JobMethod> reachedMethods, Collection<String> rootClassNames) {
        return extractClasses(hierarchy, reachedMethods, rootClassNames, Set.of());
    }

    /** The classes with {@code exposedNames} keep all their members, signatures and visible annotations, for reflection. */
    public static List<ClassFile> extractClasses(
            ClassHierarchy hierarchy,
            Set<JobMethod> reachedMethods,
            Collection<String> rootClassNames,
            Set<String> exposedNames) {
        ClassClosure closure = new ClassClosure(hierarchy, reachedMethods, exposedNames);
        // The nodes are shared, and ASM keeps write state in their labels.
        synchronized (hierarchy) {
            rootClassNames.forEach(name -> closure.addClass(name.replace('.', '/')));
            reachedMethods.forEach(closure::addBody);
            exposedNames.forEach(closure::addMembers);
            closure.addImplicitMethods();
            List<ClassFile> classFiles = new ArrayList<>();
            for (String name : closure.classNames) {
                ClassNode node = hierarchy.findAnalyzedClass(name);
                if (node != null) {
                    classFiles.add(ClassFile.newBuilder()
                            .setInternalName(name)
                            .setBytecode(ByteString.copyFrom(closure.writeClass(node)))
                            .build());
                }
            }
            return classFiles;
        }
    }

    private void addClass(String name) {
        ClassNode node = hierarchy.isJobClass(name) ? hierarchy.findAnalyzedClass(name) : null;
        if (node == null || !classNames.add(name)) {
            return;
        }
        addClass(node.superName);
        node.interfaces.forEach(this::addClass);
        // A library calls values() by reflection, also on a class object that the analysis cannot trace to a literal.
        if (node.superName.equals("java/lang/Enum")
                && hierarchy.findAnalyzedMethod(name, "values", "()[L" + name + ";") instanceof JobMethod values
                && reachedMethods.add(values)) {
            addBody(values);
        }
        if (node.nestHostClass != null) {
            addClass(node.nestHostClass);
        }
        if (node.outerClass != null) {
            addClass(node.outerClass);
        }
        for (InnerClassNode inner : node.innerClasses) {
            if (inner.name.equals(name) && inner.outerName != null) {
                addClass(inner.outerName);
            }
        }
    }

    private void addMembers(String name) {
        ClassNode node = Objects.requireNonNull(hierarchy.findClass(name));
        addClass(name);
        addSignature(node.signature);
        for (FieldNode field : node.fields) {
            addField(name, field.name, field.desc);
            addSignature(field.signature);
        }
        for (MethodNode method : node.methods) {
            addMethod(name, method.name, method.desc);
            addSignature(method.signature);
        }
    }

    private void addSignature(@Nullable String signature) {
        new Remapper(Opcodes.ASM9) {
            @Override
            public String map(String internalName) {
                addClass(internalName);
                return internalName;
            }
        }.mapSignature(signature, false);
    }

    /** Declares the methods that the JVM may select or run although no instruction names them. */
    private void addImplicitMethods() {
        for (int previousCount = -1; previousCount < declaredMethods.size(); ) {
            previousCount = declaredMethods.size();
            Set<String> calledSignatures = listCalledSignatures();
            for (String name : List.copyOf(classNames)) {
                for (MethodNode method : Objects.requireNonNull(hierarchy.findClass(name)).methods) {
                    if (method.name.equals("<clinit>")
                            || (isVirtual(method) && calledSignatures.contains(method.name + method.desc))) {
                        addMethod(name, method.name, method.desc);
                    }
                }
            }
        }
    }

    /** The names and descriptors of the virtual methods that are declared so far, or by a library supertype. */
    private Set<String> listCalledSignatures() {
        Stream<MethodNode> inherited = classNames.stream()
                .flatMap(name -> hierarchy.getSupertypes(name).stream())
                .filter(type -> !hierarchy.isJobClass(type))
                .distinct()
                .flatMap(type -> Stream.ofNullable(hierarchy.findClass(type)))
                .flatMap(node -> node.methods.stream());
        return Stream.concat(inherited, declaredMethods.stream().map(JobMethod::node))
                .filter(method -> isVirtual(method) && !method.name.equals("finalize"))
                .map(method -> method.name + method.desc)
                .collect(Collectors.toSet());
    }

    private static boolean isVirtual(MethodNode method) {
        return (method.access & (Opcodes.ACC_STATIC | Opcodes.ACC_PRIVATE)) == 0 && !method.name.equals("<init>");
    }

    private void addType(Type type) {
        switch (type.getSort()) {
            case Type.METHOD -> {
                addType(type.getReturnType());
                for (Type argument : type.getArgumentTypes()) {
                    addType(argument);
                }
            }
            case Type.ARRAY -> addType(type.getElementType());
            case Type.OBJECT -> addClass(type.getInternalName());
            default -> {}
        }
    }

    private void addMethod(String owner, String name, String descriptor) {
        addType(Type.getObjectType(owner));
        addType(Type.getMethodType(descriptor));
        JobMethod method = hierarchy.findAnalyzedMethod(owner, name, descriptor);
        if (method != null) {
            declaredMethods.add(method);
        }
    }

    private void addField(String owner, String name, String descriptor) {
        addClass(owner);
        addType(Type.getType(descriptor));
        fields.add(hierarchy.findFieldOwner(owner, name) + "." + name);
    }

    private void addBody(JobMethod method) {
        addMethod(method.owner(), method.node().name, method.node().desc);
        for (TryCatchBlockNode block : method.node().tryCatchBlocks) {
            if (block.type != null) {
                addClass(block.type);
            }
        }
        for (AbstractInsnNode instruction : method.node().instructions) {
            switch (instruction) {
                case MethodInsnNode call -> addMethod(call.owner, call.name, call.desc);
                case FieldInsnNode field -> addField(field.owner, field.name, field.desc);
                case TypeInsnNode type -> addType(Type.getObjectType(type.desc));
                case MultiANewArrayInsnNode array -> addType(Type.getType(array.desc));
                case LdcInsnNode constant -> addConstant(constant.cst);
                case InvokeDynamicInsnNode dynamic -> {
                    addType(Type.getMethodType(dynamic.desc));
                    List.of(dynamic.bsmArgs).forEach(this::addConstant);
                }
                case FrameNode frame -> {
                    addFrameTypes(frame.local == null ? List.of() : frame.local);
                    addFrameTypes(frame.stack == null ? List.of() : frame.stack);
                }
                default -> {}
            }
        }
    }

    private void addFrameTypes(List<Object> types) {
        for (Object type : types) {
            if (type instanceof String name) {
                addType(Type.getObjectType(name));
            }
        }
    }

    private void addConstant(Object constant) {
        if (constant instanceof Type type) {
            addType(type);
        } else if (constant instanceof Handle handle && handle.getTag() < Opcodes.H_INVOKEVIRTUAL) {
            addField(handle.getOwner(), handle.getName(), handle.getDesc());
        } else if (constant instanceof Handle handle) {
            addMethod(handle.getOwner(), handle.getName(), handle.getDesc());
        }
    }

    private byte[] writeClass(ClassNode node) {
        ClassWriter writer = new ClassWriter(0);
        boolean isExposed = exposedNames.contains(node.name);
        writer.visit(
                node.version,
                node.access,
                node.name,
                isExposed ? node.signature : null,
                node.superName,
                node.interfaces.toArray(String[]::new));
        if (node.nestHostClass != null) {
            writer.visitNestHost(node.nestHostClass);
        }
        // Without this attribute, a local or anonymous class has the names of a top-level one.
        if (node.outerClass != null) {
            writer.visitOuterClass(node.outerClass, null, null);
        }
        if (isExposed) {
            copyAnnotations(node.visibleAnnotations, writer::visitAnnotation);
        }
        if (node.nestMembers != null) {
            node.nestMembers.stream().filter(classNames::contains).forEach(writer::visitNestMember);
        }
        for (InnerClassNode inner : node.innerClasses) {
            if (classNames.contains(inner.name)) {
                inner.accept(writer);
            }
        }
        if (isExposed && node.recordComponents != null) {
            node.recordComponents.forEach(component -> copyAnnotations(
                    component.visibleAnnotations,
                    writer.visitRecordComponent(component.name, component.descriptor, component.signature)
                            ::visitAnnotation));
        }
        for (FieldNode field : node.fields) {
            if (isExposed) {
                copyAnnotations(
                        field.visibleAnnotations,
                        writer.visitField(field.access, field.name, field.desc, field.signature, field.value)
                                ::visitAnnotation);
            } else if (fields.contains(node.name + "." + field.name)) {
                writer.visitField(field.access, field.name, field.desc, null, field.value);
            }
        }
        for (MethodNode method : node.methods) {
            JobMethod key = new JobMethod(node.name, method);
            if (declaredMethods.contains(key)) {
                writeMethod(writer, method, reachedMethods.contains(key), isExposed);
            }
        }
        return writer.toByteArray();
    }

    private static void copyAnnotations(
            @Nullable List<AnnotationNode> annotations, BiFunction<String, Boolean, AnnotationVisitor> target) {
        if (annotations != null) {
            annotations.forEach(annotation -> annotation.accept(target.apply(annotation.desc, true)));
        }
    }

    private static void copyMetadata(MethodNode method, MethodVisitor output) {
        if (method.parameters != null) {
            method.parameters.forEach(parameter -> parameter.accept(output));
        }
        if (method.annotationDefault != null) {
            AnnotationNode holder = new AnnotationNode("");
            holder.values = Arrays.asList(null, method.annotationDefault);
            holder.accept(output.visitAnnotationDefault());
        }
        copyAnnotations(method.visibleAnnotations, output::visitAnnotation);
        if (method.visibleParameterAnnotations != null) {
            output.visitAnnotableParameterCount(method.visibleAnnotableParameterCount, true);
            IntStream.range(0, method.visibleParameterAnnotations.length)
                    .forEach(index -> copyAnnotations(
                            method.visibleParameterAnnotations[index],
                            (descriptor, isVisible) -> output.visitParameterAnnotation(index, descriptor, isVisible)));
        }
    }

    private static void writeMethod(ClassWriter writer, MethodNode method, boolean isReached, boolean isExposed) {
        MethodVisitor output = writer.visitMethod(
                method.access & ~Opcodes.ACC_NATIVE,
                method.name,
                method.desc,
                isExposed ? method.signature : null,
                null);
        if (isExposed) {
            copyMetadata(method, output);
        }
        if ((method.access & Opcodes.ACC_ABSTRACT) != 0) {
            return;
        }
        output.visitCode();
        if (isReached) {
            method.instructions.resetLabels();
            for (TryCatchBlockNode block : method.tryCatchBlocks) {
                output.visitTryCatchBlock(
                        block.start.getLabel(), block.end.getLabel(), block.handler.getLabel(), block.type);
            }
            for (AbstractInsnNode instruction : method.instructions) {
                instruction.visibleTypeAnnotations = null;
                instruction.invisibleTypeAnnotations = null;
                instruction.accept(output);
            }
        } else {
            output.visitMethodInsn(
                    Opcodes.INVOKESTATIC, LibraryRules.TRAPS, "abandonRun", "()Ljava/lang/Error;", false);
            output.visitInsn(Opcodes.ATHROW);
        }
        output.visitMaxs(
                Math.max(1, method.maxStack),
                Math.max(method.maxLocals, Type.getArgumentsAndReturnSizes(method.desc) >> 2));
    }
}
