package dev.cordon.runtime.hadoop.isolation;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Streams;
import dev.cordon.analysis.JobCode;
import dev.cordon.bytecode.ClassHierarchy;
import dev.cordon.bytecode.JobField;
import dev.cordon.bytecode.JobMethod;
import dev.cordon.bytecode.LibraryRules;
import dev.cordon.bytecode.MemberUse;
import dev.cordon.bytecode.Reachability;
import dev.cordon.jvm.HadoopClassPath;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/** Decides whether job classes can be shared between tasks. A <em>variable</em> is a static or enum field that can change. */
final class StaticState {
    private static final Set<String> CLASS_LOOKUP_METHODS = Set.of("forName", "loadClass", "getClassByName");

    /** The JDK keeps the bundles of each class loader, and a bundle may be one job's side file. */
    private static final String RESOURCE_BUNDLE = "java/util/ResourceBundle";

    /** Calls through which a library may reach job code that no instruction names. */
    private static final Pattern REFLECTIVE_CLASS = Pattern.compile(
            "java/(lang/(reflect|invoke)/|beans/|io/Object|util/ServiceLoader).*|.*/(jackson/databind|gson|avro)/.*");
    /** Classes whose results cannot depend on a job's files or settings. */
    private static final Pattern SELF_CONTAINED_CLASS = Pattern.compile(
            "java/(util|math|text|time)/.*|java/lang/(String|Long|Double|Math)|org/apache/hadoop/io/(\\w+Writable|Text)");

    private static final Pattern ENVIRONMENT_CLASS = Pattern.compile(
            "java/(io|net|nio/file)/.*|java/lang/(System|Thread)|org/apache/hadoop/(conf|fs|mapred\\w*)/.*");
    /** Their results are immutable if their arguments are. */
    private static final Pattern IMMUTABLE_FACTORY =
            Pattern.compile("java/util/(List|Set|Map)\\.of|java/util/Comparator\\..*");

    /** Each field and each call of an initializer asks about the whole initializer, which may fill large tables. */
    private static final Cache<ClassNode, Boolean> ENVIRONMENT_READERS =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    private StaticState() {}

    /** Whether the instances of the job class {@code rootName} cannot tell which tasks have used their classes before. */
    static boolean isConstant(JobCode code, String rootName) {
        return declaresNoVariable(code, rootName) || usesNoVariable(code.getHierarchy(), rootName);
    }

    /** Whether the serialized form of this class of Hadoop's names the classes that it instantiates. */
    static boolean namesClassesInData(String internalName) {
        return internalName.matches("org/apache/hadoop/io/(Map|SortedMap|Object)Writable");
    }

    private static boolean readsClassesFromData(String owner, String methodName) {
        return methodName.startsWith("read") && namesClassesInData(owner);
    }

    private static boolean usesNoVariable(ClassHierarchy hierarchy, String rootName) {
        Set<String> roots = new HashSet<>(Set.of(rootName));
        List<MemberUse> uses;
        do {
            uses = Reachability.listUses(hierarchy, roots);
        } while (roots.addAll(uses.stream()
                .map(MemberUse::method)
                .distinct()
                .flatMap(StaticState::listUnconstructedTypes)
                .filter(hierarchy::isJobClass)
                .toList()));
        return uses.stream().allMatch(use -> isShareable(hierarchy, use));
    }

    /** The types that may get instances without a constructor call: those of class constants and of lambdas. */
    private static Stream<String> listUnconstructedTypes(JobMethod method) {
        return Streams.stream(method.node().instructions).flatMap(instruction -> switch (instruction) {
            case LdcInsnNode constant when constant.cst instanceof Type type -> Stream.of(type.getInternalName());
            case InvokeDynamicInsnNode dynamic ->
                Stream.of(Type.getReturnType(dynamic.desc).getInternalName());
            default -> Stream.empty();
        });
    }

    private static boolean isShareable(ClassHierarchy hierarchy, MemberUse use) {
        if (HadoopClassPath.isStatefulLibrary(use.owner())) {
            return false;
        }
        boolean isInInitializer = use.method().node().name.equals("<clinit>");
        if (use.isCall()) {
            ClassNode caller =
                    Objects.requireNonNull(hierarchy.findClass(use.method().owner()));
            // Only the first task runs the initializer, which must not fail or succeed for that job's own reasons.
            return !CLASS_LOOKUP_METHODS.contains(use.name())
                    && !readsClassesFromData(use.owner(), use.name())
                    && !use.owner().equals(RESOURCE_BUNDLE)
                    && !storesInLibrary(use)
                    && !REFLECTIVE_CLASS.matcher(use.owner()).matches()
                    && (!isInInitializer
                            || SELF_CONTAINED_CLASS.matcher(use.owner()).matches()
                            || hasNoVariable(caller));
        }
        return !hierarchy.isJobClass(use.owner())
                || (isInInitializer && use.owner().equals(use.method().owner()))
                || (hierarchy.findField(use.owner(), use.name()) instanceof JobField field
                        && isConstant(Objects.requireNonNull(hierarchy.findClass(field.owner())), field.node()));
    }

    /** Whether the call may leave an object of the job in a static map of Hadoop's, from which every task would get it. */
    private static boolean storesInLibrary(MemberUse use) {
        // Any subclass of WritableComparator may be the owner of define.
        return use.descriptor().matches("\\(Ljava/lang/Class;Lorg/apache/hadoop/io/Writable(Comparator|Factory);\\)V")
                || (use.method().node().name.equals("<clinit>")
                        && use.instruction().getOpcode() == Opcodes.INVOKESTATIC
                        && use.owner().startsWith("org/apache/hadoop/")
                        && use.descriptor().endsWith(")V"));
    }

    private static boolean hasNoVariable(ClassNode node) {
        return node.fields.stream().allMatch(field -> isConstant(node, field));
    }

    /** Whether every job class that {@code rootName} refers to, directly or not, has no variable and names no library that has one. */
    private static boolean declaresNoVariable(JobCode code, String rootName) {
        Set<String> seen = new HashSet<>(Set.of(rootName));
        Deque<String> pending = new ArrayDeque<>(seen);
        Remapper collector = new Remapper(Opcodes.ASM9) {
            @Override
            public String map(String internalName) {
                if ((code.findClassFile(internalName) != null || HadoopClassPath.isStatefulLibrary(internalName))
                        && seen.add(internalName)) {
                    pending.add(internalName);
                }
                return internalName;
            }
        };
        while (!pending.isEmpty()) {
            if (code.findClassFile(pending.element()) == null) {
                return false;
            }
            ClassNode node = Objects.requireNonNull(code.readClass(pending.remove()));
            if (!hasNoVariable(node)
                    || node.methods.stream().anyMatch(StaticState::looksUpClasses)
                    || node.methods.stream()
                            .flatMap(method -> MemberUse.listUses(new JobMethod(node.name, method)).stream())
                            .anyMatch(StaticState::storesInLibrary)) {
                return false;
            }
            // Nesting does not initialize a class, and would reach the driver and all its other nested classes.
            node.innerClasses.clear();
            node.nestHostClass = null;
            node.nestMembers = null;
            node.outerClass = null;
            node.accept(new ClassRemapper(new ClassNode(), collector));
        }
        return true;
    }

    private static boolean isConstant(ClassNode owner, FieldNode field) {
        boolean isFinal = (field.access & Opcodes.ACC_FINAL) != 0;
        if ((field.access & Opcodes.ACC_STATIC) == 0) {
            return (owner.access & Opcodes.ACC_ENUM) == 0
                    || (isFinal && hasImmutableType(field) && !mayReadEnvironment(owner));
        }
        return isFinal
                && !mayReadEnvironment(owner)
                && ((field.access & (Opcodes.ACC_ENUM | Opcodes.ACC_SYNTHETIC)) != 0
                        || hasImmutableType(field)
                        || createsOnlyImmutables(owner));
    }

    /** Whether the initializer may read the clock, or a job's files or settings, itself or in other code of the job. */
    private static boolean mayReadEnvironment(ClassNode owner) {
        return ENVIRONMENT_READERS.get(owner, StaticState::searchInitializers);
    }

    private static boolean searchInitializers(ClassNode owner) {
        boolean isEnum = (owner.access & Opcodes.ACC_ENUM) != 0;
        for (MethodNode method : owner.methods) {
            boolean isInitializer = method.name.equals("<clinit>") || (isEnum && method.name.equals("<init>"));
            if ((isInitializer || method.name.startsWith("lambda$static$"))
                    && MemberUse.listUses(new JobMethod(owner.name, method)).stream()
                            .anyMatch(use -> isVolatile(use) || (isInitializer && mayReadEnvironment(owner, use)))) {
                return true;
            }
        }
        return false;
    }

    private static boolean mayReadEnvironment(ClassNode owner, MemberUse use) {
        return use.instruction() instanceof MethodInsnNode call
                && (ENVIRONMENT_CLASS.matcher(call.owner).matches()
                        || call.name.matches("get(System)?Resource.*")
                        || !(call.owner.matches("(java|org/apache/hadoop/io)/.*")
                                || LibraryRules.isLoggingLibrary(call.owner)
                                || ((owner.access & Opcodes.ACC_ENUM) != 0
                                        && call.owner.equals(owner.name)
                                        && call.name.matches("<init>|\\$?values"))));
    }

    private static boolean isVolatile(MemberUse use) {
        return use.isCall()
                && (LibraryRules.isCalendar(use.owner())
                        || use.owner().equals("java/security/SecureRandom")
                        || LibraryRules.getEffect(use.owner(), use.name(), use.descriptor())
                                == LibraryRules.Effect.VOLATILE);
    }

    private static Stream<AbstractInsnNode> listInitializerInstructions(ClassNode owner) {
        return owner.methods.stream()
                .filter(method -> method.name.equals("<clinit>"))
                .flatMap(initializer -> Streams.stream(initializer.instructions));
    }

    private static boolean createsOnlyImmutables(ClassNode owner) {
        return listInitializerInstructions(owner).allMatch(instruction -> switch (instruction) {
            case MethodInsnNode call ->
                IMMUTABLE_FACTORY.matcher(call.owner + "." + call.name).matches()
                        || isImmutableJdkType(Type.getReturnType(call.desc))
                                && isImmutableJdkType(Type.getObjectType(call.owner));
            case FieldInsnNode field ->
                field.getOpcode() == Opcodes.PUTSTATIC || isImmutableJdkType(Type.getType(field.desc));
            case InvokeDynamicInsnNode dynamic -> dynamic.desc.startsWith("()");
            case TypeInsnNode type -> type.getOpcode() != Opcodes.ANEWARRAY;
            default -> instruction.getOpcode() != Opcodes.NEWARRAY && instruction.getOpcode() != Opcodes.MULTIANEWARRAY;
        });
    }

    private static boolean isImmutableJdkType(Type type) {
        return LibraryRules.isImmutable(type)
                && (type.getSort() != Type.OBJECT || type.getInternalName().startsWith("java/"));
    }

    private static boolean hasImmutableType(FieldNode field) {
        Type type = Type.getType(field.desc);
        // Unanalyzed code may cast a JsonNode, and change it.
        return (LibraryRules.isImmutable(type) && !field.desc.endsWith("/JsonNode;"))
                || LibraryRules.isLoggingLibrary(type.getInternalName());
    }

    private static boolean looksUpClasses(MethodNode method) {
        for (AbstractInsnNode instruction : method.instructions) {
            if (instruction instanceof MethodInsnNode call
                    && ((CLASS_LOOKUP_METHODS.contains(call.name) && call.desc.endsWith("Ljava/lang/Class;"))
                            || call.owner.equals(RESOURCE_BUNDLE)
                            || readsClassesFromData(call.owner, call.name))) {
                return true;
            }
        }
        return false;
    }
}
