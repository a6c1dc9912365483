package dev.cordon.client.driver;

import com.google.common.base.Splitter;
import dev.cordon.jvm.HadoopClassPath;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.io.compress.CompressionCodec;
import org.objectweb.asm.ConstantDynamic;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a driver may run in its command's JVM: all code that its {@code main} can reach uses only the
 * {@link SharableLibraries}. A constructor, a class literal or a text with a class's name makes every instance method
 * reachable. It parses only the classes that it reaches, since a framework's jars have tens of thousands.
 */
public final class SharingProof implements Opcodes {
    /** The rewrite of a larger method may leave out the handlers that {@link DriverExit} needs. */
    private static final int MAX_INSTRUCTION_COUNT = 5_000;

    private static final Pattern TASK_TYPE = Pattern.compile("org/apache/hadoop/mapred(uce)?/(Mapper|Reducer)");
    private static final Splitter WORD_SPLITTER = Splitter.onPattern("[^\\p{L}\\d_$.]+");
    private static final Pattern CLASS_NAME = Pattern.compile("[\\p{L}_$][^.]*(\\.[^.]+)*");

    private final JobJar jar;
    private final boolean includesTasks;
    private final Set<String> initializedClasses = new HashSet<>();
    private final Set<MethodNode> methods = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Deque<MethodNode> pendingMethods = new ArrayDeque<>();
    private final List<String> obstacles = new ArrayList<>();

    private SharingProof(JobJar jar, boolean includesTasks) {
        this.jar = jar;
        this.includesTasks = includesTasks;
    }

    /**
     * Names something for which the driver needs a process of its own.
     *
     * @param includesTasks whether its mappers and reducers run in its JVM
     */
    public static Optional<String> findObstacle(Driver driver, boolean includesTasks) {
        Optional<String> obstacle;
        try {
            obstacle = new SharingProof(driver.jar(), includesTasks).searchDriver(driver);
        } catch (UncheckedIOException | IllegalArgumentException | IndexOutOfBoundsException e) {
            obstacle = Optional.of("an unreadable class: " + e);
        }
        obstacle.ifPresent(cause -> LoggerFactory.getLogger(SharingProof.class)
                .info("{} needs a process of its own for {}", driver.name(), cause));
        return obstacle;
    }

    private Optional<String> searchDriver(Driver driver) {
        if (Stream.of(FileSystem.class, CompressionCodec.class).anyMatch(jar::declaresProviders)) {
            return Optional.of("a bundled file system or codec");
        }
        driver.arguments().forEach(this::addText);
        if (jar.containsClass(driver.className())) {
            addMember(driver.className().replace('.', '/'), "main", "([Ljava/lang/String;)V");
        }
        while (obstacles.isEmpty() && !pendingMethods.isEmpty()) {
            searchMethod(pendingMethods.remove());
        }
        return obstacles.stream().findFirst();
    }

    private void searchMethod(MethodNode method) {
        if (method.instructions.size() > MAX_INSTRUCTION_COUNT) {
            obstacles.add("the size of " + method.name);
        }
        for (AbstractInsnNode instruction : method.instructions) {
            switch (instruction) {
                case MethodInsnNode call when isOwnComparatorDefinition(call, method) -> {}
                case MethodInsnNode call -> addMember(call.owner, call.name, call.desc);
                case FieldInsnNode field -> {
                    addMember(field.owner, field.name, field.desc);
                    if (field.getOpcode() == PUTSTATIC && findClass(field.owner).isEmpty()) {
                        obstacles.add("a write of " + field.owner + "." + field.name);
                    }
                }
                case LdcInsnNode load -> addConstant(load.cst);
                case InvokeDynamicInsnNode site -> {
                    if (!SharableLibraries.containsBootstrapClass(site.bsm.getOwner())) {
                        obstacles.add(site.bsm.getOwner());
                    }
                    Stream.of(site.bsmArgs).forEach(this::addConstant);
                }
                default -> {}
            }
        }
    }

    /** Each driver has its own copy of its key classes, so their comparators are its own too. */
    private boolean isOwnComparatorDefinition(MethodInsnNode call, MethodNode method) {
        if (!call.owner.equals("org/apache/hadoop/io/WritableComparator") || !call.name.equals("define")) {
            return false;
        }
        List<Boolean> areLiteralsOwn = new ArrayList<>();
        for (AbstractInsnNode instruction : method.instructions) {
            if (instruction instanceof LdcInsnNode load && load.cst instanceof Type type) {
                areLiteralsOwn.add(findClass(type.getInternalName()).isPresent());
            }
        }
        if (!method.name.equals("<clinit>") || areLiteralsOwn.isEmpty() || areLiteralsOwn.contains(false)) {
            obstacles.add("WritableComparator.define");
        }
        return true;
    }

    private void addConstant(Object constant) {
        switch (constant) {
            case String text -> addText(text);
            case Type type when type.getSort() == Type.OBJECT -> addNamedClass(type.getInternalName());
            case Handle handle -> addMember(handle.getOwner(), handle.getName(), handle.getDesc());
            case ConstantDynamic dynamic -> obstacles.add("the dynamic constant " + dynamic.getName());
            default -> {}
        }
    }

    private void addText(String text) {
        if (!SharableLibraries.isSharableText(text)) {
            // The text may hold a password.
            obstacles.add("a URI, a variable, an option or a setting in an argument or a constant");
        }
        for (String word : WORD_SPLITTER.split(text)) {
            if (CLASS_NAME.matcher(word).matches()) {
                String name = word.replace('.', '/');
                if (findClass(name).isPresent()
                        || (word.startsWith("org.") && HadoopClassPath.LOADER.getResource(name + ".class") != null)) {
                    addNamedClass(name);
                }
            }
        }
    }

    private void addNamedClass(String name) {
        if (findClass(name).isEmpty()) {
            if (!SharableLibraries.containsNamedClass(name)) {
                obstacles.add(name);
            }
        } else if (includesTasks || listSupertypes(name).stream().noneMatch(TASK_TYPE.asMatchPredicate())) {
            addInstance(name);
        } else {
            addInitializers(name);
        }
    }

    private void addMember(String owner, String name, String descriptor) {
        if (owner.startsWith("[")) {
            return;
        }
        if (findClass(owner).isEmpty()) {
            addLibraryMember(List.of(owner), name, descriptor);
            return;
        }
        addInitializers(owner);
        if (name.equals("<init>")) {
            addInstance(owner);
            return;
        }
        boolean isDeclared = false;
        for (ClassNode type : listOwnSupertypes(owner)) {
            isDeclared |= type.fields.stream().anyMatch(field -> field.name.equals(name));
            for (MethodNode method : type.methods) {
                if (method.name.equals(name) && method.desc.equals(descriptor)) {
                    addMethod(method);
                    isDeclared = true;
                }
            }
        }
        if (!isDeclared) {
            // Every member of Object is sharable, so it would excuse that of any other supertype.
            addLibraryMember(
                    listSupertypes(owner).stream()
                            .filter(type -> findClass(type).isEmpty() && !type.equals("java/lang/Object"))
                            .toList(),
                    name,
                    descriptor);
        }
    }

    /** Any of {@code owners} may declare the member. */
    private void addLibraryMember(List<String> owners, String name, String descriptor) {
        owners.stream()
                .filter(owner -> !SharableLibraries.containsMember(owner, name, descriptor))
                .forEach(owner -> obstacles.add(owner + "." + name));
    }

    private void addInstance(String name) {
        addInitializers(name);
        listOwnSupertypes(name).stream()
                .flatMap(type -> type.methods.stream())
                .filter(method -> (method.access & ACC_STATIC) == 0)
                .forEach(this::addMethod);
    }

    private void addInitializers(String name) {
        if (initializedClasses.add(name)) {
            listOwnSupertypes(name).stream()
                    .flatMap(type -> type.methods.stream())
                    .filter(method -> method.name.equals("<clinit>"))
                    .forEach(this::addMethod);
        }
    }

    private void addMethod(MethodNode method) {
        if (methods.add(method)) {
            pendingMethods.add(method);
        }
    }

    private List<ClassNode> listOwnSupertypes(String name) {
        return listSupertypes(name).stream()
                .flatMap(type -> findClass(type).stream())
                .toList();
    }

    /** {@code name}, and the direct supertypes of each of the driver's own classes among them. */
    private Set<String> listSupertypes(String name) {
        Set<String> names = new LinkedHashSet<>();
        for (Deque<String> pending = new ArrayDeque<>(List.of(name)); !pending.isEmpty(); ) {
            String type = pending.remove();
            if (names.add(type) && findClass(type).orElse(null) instanceof ClassNode node) {
                pending.add(node.superName);
                pending.addAll(node.interfaces);
            }
        }
        return names;
    }

    /** Empty unless the driver's own loader defines the class. */
    private Optional<ClassNode> findClass(String name) {
        try {
            return jar.findClassNode(name.replace('/', '.'));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
