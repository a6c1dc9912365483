package dev.cordon.analysis.mapper;

import dev.cordon.analysis.JobCode;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodNode;

/** Resolves a job's classes, methods and fields as the virtual machine does. Names are internal names. */
public final class ClassHierarchy {
    static final String OBJECT = "java/lang/Object";

    private final JobCode code;
    private final Map<String, Optional<ClassNode>> classes = new ConcurrentHashMap<>();
    private final Map<String, Set<String>> supertypes = new ConcurrentHashMap<>();

    ClassHierarchy(JobCode code) {
        this.code = code;
    }

    public boolean isJobClass(String name) {
        return code.findClassFile(name) != null;
    }

    /** Returns the shared node of a job class or of one of Hadoop's own mappers; null for any other class. */
    public @Nullable ClassNode findClass(@Nullable String name) {
        if (name == null) {
            return null;
        }
        return classes.computeIfAbsent(name, this::readAnalyzedClass).orElse(null);
    }

    private Optional<ClassNode> readAnalyzedClass(String name) {
        boolean isAnalyzed = isJobClass(name) ? !LibraryRules.isLogging(name) : LibraryRules.isHadoopJobCode(name);
        return Optional.ofNullable(isAnalyzed ? code.readClass(name) : null);
    }

    /** Returns {@code name} and all its supertypes, each class before its superclass. */
    Set<String> getSupertypes(String name) {
        Set<String> known = supertypes.get(name);
        if (known != null) {
            return known;
        }
        Set<String> names = new LinkedHashSet<>();
        names.add(name);
        ClassNode node = findClass(name);
        Class<?> library = node == null ? findLibraryClass(name) : null;
        if (node != null) {
            names.addAll(getSupertypes(node.superName));
            node.interfaces.forEach(parent -> names.addAll(getSupertypes(parent)));
        } else if (library != null) {
            if (library.getSuperclass() != null) {
                names.addAll(getSupertypes(Type.getInternalName(library.getSuperclass())));
            }
            for (Class<?> parent : library.getInterfaces()) {
                names.addAll(getSupertypes(Type.getInternalName(parent)));
            }
        }
        names.add(OBJECT);
        supertypes.put(name, names);
        return names;
    }

    public boolean isSubtype(String name, String supertype) {
        return getSupertypes(name).contains(supertype);
    }

    static @Nullable Class<?> findLibraryClass(String name) {
        try {
            return Class.forName(name.replace('/', '.'), false, ClassHierarchy.class.getClassLoader());
        } catch (ClassNotFoundException | LinkageError e) {
            return null;
        }
    }

    /** The nearest superclass that is not analyzed, or {@code name} itself if it is not. */
    String getLibrarySuperclass(String name) {
        ClassNode node = findClass(name);
        return node == null ? name : getLibrarySuperclass(node.superName);
    }

    /** Returns the method that {@code owner} declares or inherits, or null when only library code can declare it. */
    public @Nullable JobMethod findMethod(String owner, String name, String descriptor) {
        return findMethod(owner, name, descriptor, 0);
    }

    /** As {@link #findMethod}, for a virtual call on an instance of exactly {@code type}. */
    @Nullable
    JobMethod findOverride(String type, String name, String descriptor) {
        JobMethod method = findMethod(type, name, descriptor, Opcodes.ACC_PRIVATE | Opcodes.ACC_STATIC);
        return method == null || method.hasAccess(Opcodes.ACC_ABSTRACT) ? null : method;
    }

    private @Nullable JobMethod findMethod(String owner, String name, String descriptor, int skippedAccess) {
        for (ClassNode node = findClass(owner); node != null; node = findClass(node.superName)) {
            JobMethod method = findDeclaredMethod(node, name, descriptor);
            if (method != null && !method.hasAccess(skippedAccess)) {
                return method;
            }
        }
        JobMethod mostSpecific = null;
        for (String supertype : getSupertypes(owner)) {
            ClassNode node = findClass(supertype);
            JobMethod method = node == null ? null : findDeclaredMethod(node, name, descriptor);
            if (method != null
                    && !method.hasAccess(Opcodes.ACC_PRIVATE | Opcodes.ACC_STATIC)
                    && (mostSpecific == null || isSubtype(supertype, mostSpecific.owner()))) {
                mostSpecific = method;
            }
        }
        return mostSpecific;
    }

    static @Nullable JobMethod findDeclaredMethod(ClassNode node, String name, String descriptor) {
        for (MethodNode method : node.methods) {
            if (method.name.equals(name) && method.desc.equals(descriptor)) {
                return new JobMethod(node.name, method);
            }
        }
        return null;
    }

    /** Returns the class that declares the field, or null when it is a library class. */
    public @Nullable String findFieldOwner(String owner, String name) {
        ClassNode node = findClass(owner);
        if (node == null) {
            return null;
        }
        for (FieldNode field : node.fields) {
            if (field.name.equals(name)) {
                return owner;
            }
        }
        for (String parent : node.interfaces) {
            String declaring = findFieldOwner(parent, name);
            if (declaring != null) {
                return declaring;
            }
        }
        return findFieldOwner(node.superName, name);
    }

    /** Returns the part of {@code values} that a cast to {@code type} may let through. */
    ValueSet filter(ValueSet values, Type type) {
        if (type.getSort() == Type.OBJECT && type.getInternalName().equals(OBJECT)) {
            return values.withSize(1);
        }
        boolean isImmutable = LibraryRules.isImmutable(type);
        boolean isJobType = type.getSort() == Type.OBJECT && findClass(type.getInternalName()) != null;
        Set<Referent> kept = new LinkedHashSet<>();
        for (Referent referent : values.referents()) {
            if (!(referent instanceof HeapObject object)) {
                if (!isJobType || referent == Referent.Opaque.NULL) {
                    kept.add(referent);
                }
            } else if (object.type == null && object.lambda == null) {
                if (!isJobType) {
                    kept.add(isImmutable ? Referent.Opaque.UNKNOWN : object);
                }
            } else if (!isImmutable && isInstance(object, type)) {
                kept.add(object);
            }
        }
        return new ValueSet(type.getSize(), kept);
    }

    private boolean isInstance(HeapObject object, Type type) {
        String exactType = getExactType(object);
        if (type.getSort() == Type.ARRAY) {
            return exactType.startsWith("[");
        }
        String name = type.getInternalName();
        return isSubtype(exactType, name) || name.equals("java/io/Serializable") || name.equals("java/lang/Cloneable");
    }

    /** The class of an object, the interface of a lambda, or Object when the class is unknown. */
    static String getExactType(HeapObject object) {
        if (object.lambda != null) {
            return Type.getReturnType(object.lambda.desc).getInternalName();
        }
        return object.type == null ? OBJECT : object.type;
    }
}
