package dev.cordon.analysis.rewrite;

import dev.cordon.analysis.JobCode;
import dev.cordon.analysis.RunOverrides;
import dev.cordon.protocol.job.PlacementReason;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Decides whether a mapper can run over columns, by searching the code that it reaches for what no guard can hide. */
public final class RewriteCheck {
    private static final Obstacle RUN_OVERRIDE = new Obstacle(
            "run", "The mapper overrides run, so it reads its own records", "Override setup, map and cleanup only");
    private static final Obstacle TEXT_BUFFER = new Obstacle(
            "org/apache/hadoop/io/(Text|BinaryComparable)\\.getBytes",
            "Text.getBytes exposes the bytes of earlier records beyond getLength",
            "Use toString or copyBytes, or pass (text.getBytes(), 0, text.getLength())");
    private static final Obstacle TASK_SETTING = new Obstacle(
            "(mapreduce\\.)?map\\.input\\.(file|start|length)|mapred(uce)?\\.(task|tip)\\.(partition|id|attempt\\.id)",
            "The mapper reads a setting that differs between splits",
            "Use MultipleInputs to tell input files apart");
    /** Each pattern matches the owner and name of a library method. */
    private static final List<Obstacle> CALL_OBSTACLES = List.of(
            new Obstacle(
                    "org/apache/hadoop/mapred.*\\.(getInputSplit|getTaskAttemptID|getProgress|nextKeyValue"
                            + "|getCurrentKey|getCurrentValue|getOutputCommitter)",
                    "The mapper inspects its split or its task",
                    "Use MultipleInputs to tell input files apart"),
            new Obstacle(
                    "org/apache/hadoop/mapred.*Counter\\.(getValue|setValue|getCounter)",
                    "The mapper reads or sets a counter, whose value depends on earlier records",
                    "Only increment counters"),
            new Obstacle(
                    "org/apache/hadoop/.*/(Map|SortedMap|Generic|Object|Tuple|EnumSet)Writable\\..*",
                    "The mapper uses a Writable that records the classes of its members",
                    "Use a custom Writable"),
            new Obstacle(
                    "java/util/IdentityHashMap\\..*|java/lang/System\\.identityHashCode",
                    "The mapper depends on the identity of objects",
                    "Compare objects with equals"),
            new Obstacle(
                    "java/lang/reflect/(Field|Method|Proxy|RecordComponent)\\..*|java/lang/invoke/.*"
                            + "|java/lang/reflect/Array\\.(?!getLength).*"
                            + "|java/lang/Class\\.(forName|newInstance)|java/lang/reflect/Constructor\\..*"
                            + "|org/apache/hadoop/util/ReflectionUtils\\.newInstance|java/beans/.*|sun/.*"
                            + "|org/apache/hadoop/conf/Configuration\\.getInstances"
                            + "|java/io/ObjectOutputStream\\..*|java/util/concurrent/atomic/.*FieldUpdater\\..*"
                            + "|.*/(jackson/databind|gson|snakeyaml|avro/reflect)/.*",
                    "The mapper uses reflection or object serialization",
                    "Call constructors and methods directly"),
            new Obstacle(
                    ".*\\.(parallel|parallelStream)|java/lang/Thread\\.start|java/util/concurrent/(Executors|ForkJoin"
                            + "|CompletableFuture|ThreadPool).*",
                    "The mapper runs code on other threads",
                    "Process each record on the mapper's thread"));

    private final JobCode code;
    private final Map<String, Optional<ClassNode>> classes = new HashMap<>();
    private final Set<MethodNode> reachedMethods = new HashSet<>();
    private final Deque<Map.Entry<String, MethodNode>> pending = new ArrayDeque<>();

    private record Obstacle(Pattern pattern, String message, String suggestion) {
        Obstacle(String regex, String message, String suggestion) {
            this(Pattern.compile(regex), message, suggestion);
        }

        boolean matches(String text) {
            return pattern.matcher(text).matches();
        }

        PlacementReason describe(String className, String methodName, int line) {
            return PlacementReason.newBuilder()
                    .setMessage(message)
                    .setSuggestion(suggestion)
                    .setClassName(className.replace('/', '.'))
                    .setMethodName(methodName)
                    .setLine(line)
                    .build();
        }
    }

    private RewriteCheck(JobCode code) {
        this.code = code;
    }

    /** Returns why the mapper with the binary name {@code mapperClassName} must run unmodified, if it must. */
    public static Optional<PlacementReason> findObstacle(JobCode code, String mapperClassName) {
        return Optional.ofNullable(new RewriteCheck(code).checkMapper(mapperClassName.replace('.', '/')));
    }

    private @Nullable PlacementReason checkMapper(String mapperName) {
        for (ClassNode node = code.readClass(mapperName);
                node != null && node.superName != null && !node.name.equals("org/apache/hadoop/mapreduce/Mapper");
                node = code.readClass(node.superName)) {
            for (MethodNode method : node.methods) {
                if (RUN_OVERRIDE.matches(method.name)
                        && method.desc.equals("(Lorg/apache/hadoop/mapreduce/Mapper$Context;)V")
                        && !RunOverrides.isConverted(node, method)) {
                    return RUN_OVERRIDE.describe(node.name, "run", 0);
                }
            }
        }
        reachMember(mapperName, "<init>", "()V");
        while (!pending.isEmpty()) {
            Map.Entry<String, MethodNode> method = pending.remove();
            int line = 0;
            for (AbstractInsnNode instruction : method.getValue().instructions) {
                if (instruction instanceof LineNumberNode lineNumber) {
                    line = lineNumber.line;
                } else if (checkInstruction(instruction) instanceof Obstacle obstacle) {
                    return obstacle.describe(method.getKey(), method.getValue().name, line);
                }
            }
        }
        return null;
    }

    private @Nullable Obstacle checkInstruction(AbstractInsnNode instruction) {
        switch (instruction) {
            case LdcInsnNode constant
            when constant.cst instanceof String text && TASK_SETTING.matches(text) -> {
                return TASK_SETTING;
            }
            case FieldInsnNode field -> reachMember(field.owner, field.name, field.desc);
            case MethodInsnNode call -> {
                return checkCall(call);
            }
            case InvokeDynamicInsnNode dynamic -> {
                for (Object argument : dynamic.bsmArgs) {
                    if (argument instanceof Handle handle
                            && checkCall(Bridges.createCall(handle)) instanceof Obstacle obstacle) {
                        return obstacle;
                    }
                }
            }
            default -> {}
        }
        return null;
    }

    private @Nullable Obstacle checkCall(MethodInsnNode call) {
        String libraryOwner = call.owner;
        if (readJobClass(call.owner) != null) {
            if (reachMember(call.owner, call.name, call.desc)) {
                return null;
            }
            while (readJobClass(libraryOwner) instanceof ClassNode node) {
                libraryOwner = node.superName;
            }
        }
        String target = libraryOwner + "." + call.name;
        if (TEXT_BUFFER.matches(target) && !isBoundedByLength(call)) {
            return TEXT_BUFFER;
        }
        return CALL_OBSTACLES.stream()
                .filter(obstacle -> obstacle.matches(target))
                .findFirst()
                .orElse(null);
    }

    /** Recognizes the arguments {@code text.getBytes(), 0, text.getLength()} of a library call. */
    private boolean isBoundedByLength(MethodInsnNode getBytes) {
        List<AbstractInsnNode> following = new ArrayList<>();
        for (AbstractInsnNode next = getBytes.getNext(); next != null && following.size() < 5; next = next.getNext()) {
            following.add(next);
        }
        return following.size() == 5
                && following.get(0).getOpcode() == Opcodes.ICONST_0
                && getBytes.getPrevious() instanceof VarInsnNode text
                && following.get(1) instanceof VarInsnNode sameText
                && text.var == sameText.var
                && following.get(2) instanceof MethodInsnNode getLength
                && getLength.name.equals("getLength")
                && following.subList(3, 5).stream()
                        .anyMatch(next -> next instanceof MethodInsnNode consumer
                                && consumer.desc.startsWith("([BII")
                                && readJobClass(consumer.owner) == null);
    }

    /**
     * Queues the member and the static initializers of its class and supertypes. A constructor makes every instance
     * method reachable. Returns whether job code declares the member.
     */
    private boolean reachMember(String owner, String name, String descriptor) {
        ClassNode node = readJobClass(owner);
        if (node == null) {
            return false;
        }
        boolean declared = false;
        for (MethodNode method : node.methods) {
            boolean matches = method.name.equals(name) && method.desc.equals(descriptor);
            boolean isVirtual = (method.access & (Opcodes.ACC_STATIC | Opcodes.ACC_PRIVATE)) == 0
                    && !method.name.equals("<init>")
                    && !RunOverrides.isConverted(node, method);
            declared |= matches;
            if ((matches || method.name.equals("<clinit>") || (isVirtual && name.equals("<init>")))
                    && reachedMethods.add(method)) {
                pending.add(Map.entry(owner, method));
            }
        }
        for (String supertype : node.interfaces) {
            declared |= reachMember(supertype, name, descriptor);
        }
        return reachMember(node.superName, name, descriptor) || declared;
    }

    private @Nullable ClassNode readJobClass(String internalName) {
        return code.findClassFile(internalName) == null || MissingLoggers.isLoggingLibrary(internalName)
                ? null
                : classes.computeIfAbsent(internalName, name -> Optional.ofNullable(code.readClass(name)))
                        .orElseThrow();
    }
}
