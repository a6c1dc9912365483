package dev.cordon.analysis.rewrite;

import dev.cordon.analysis.JobCode;
import dev.cordon.analysis.RunOverrides;
import dev.cordon.bytecode.ClassHierarchy;
import dev.cordon.bytecode.JobMethod;
import dev.cordon.bytecode.LibraryRules;
import dev.cordon.bytecode.MemberUse;
import dev.cordon.bytecode.Reachability;
import dev.cordon.jvm.HadoopClassPath;
import dev.cordon.protocol.job.PlacementReason;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Decides whether a mapper can run over columns, by searching the code that it reaches for what no guard can hide. */
public final class RewriteCheck {
    private static final String MAPPER = "org/apache/hadoop/mapreduce/Mapper";
    private static final Obstacle RUN_OVERRIDE = new Obstacle(
            "run", "The mapper overrides run, so it reads its own records", "Override setup, map and cleanup only");
    private static final Obstacle TEXT_BUFFER = new Obstacle(
            "org/apache/hadoop/io/(Text|BinaryComparable)\\.getBytes",
            "Text.getBytes exposes the bytes of earlier records beyond getLength",
            "Use toString or copyBytes, or pass (text.getBytes(), 0, text.getLength())");
    private static final Obstacle OWN_LIBRARY = new Obstacle(
            "",
            "The mapper uses its own version of a library that Cordon models",
            "Bundle Cordon's version of the library, or none");

    /** Each pattern matches the owner and name of a library method. */
    private static final List<Obstacle> CALL_OBSTACLES = List.of(
            new Obstacle(
                    "org/apache/hadoop/io/Text\\.charAt",
                    "Text.charAt reads the bytes of an earlier record at the end of the text",
                    "Use toString().charAt"),
            new Obstacle(
                    "org/apache/hadoop/mapred.*\\.(getProgress|nextKeyValue"
                            + "|getCurrentKey|getCurrentValue|getOutputCommitter)",
                    "The mapper reads its own records, its progress or its committer",
                    "Use only the arguments of map"),
            new Obstacle(
                    "org/apache/hadoop/.*/MultipleOutputs\\..*",
                    "The mapper writes through MultipleOutputs",
                    "Tag the records, and write the files in the reducer"),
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
                            + "|.*/jackson/databind/(?!JsonNode\\.|ObjectMapper\\.(<init>|readTree)$|node/JsonNodeType\\.).*"
                            + "|.*/(gson|snakeyaml|avro/reflect)/.*",
                    "The mapper uses reflection or object serialization",
                    "Call constructors and methods directly"),
            new Obstacle(
                    ".*\\.(parallel|parallelStream)|java/lang/Thread\\.start|java/util/concurrent/(Executors|ForkJoin"
                            + "|CompletableFuture|ThreadPool).*",
                    "The mapper runs code on other threads",
                    "Process each record on the mapper's thread"));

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

    private RewriteCheck() {}

    /**
     * Returns why the mapper with the binary name {@code mapperClassName} must run unmodified, if it must.
     *
     * @param provenMethods all that the mapper reaches if it is deterministic, and otherwise null
     */
    public static Optional<PlacementReason> findRefusalReason(
            JobCode code, String mapperClassName, @Nullable Set<JobMethod> provenMethods) {
        ClassHierarchy hierarchy = code.getHierarchy();
        String mapperName = mapperClassName.replace('.', '/');
        Predicate<JobMethod> isConverted = method ->
                RunOverrides.isConverted(Objects.requireNonNull(hierarchy.findClass(method.owner())), method.node());
        if (hierarchy.findMethod(mapperName, "run", "(L" + MAPPER + "$Context;)V") instanceof JobMethod run
                && !run.owner().equals(MAPPER)
                && !isConverted.test(run)) {
            return Optional.of(RUN_OVERRIDE.describe(run.owner(), "run", 0));
        }
        for (MemberUse use : Reachability.listUses(hierarchy, List.of(mapperName), isConverted)) {
            boolean isProven = provenMethods != null
                    && (!provenMethods.contains(use.method())
                            || (use.owner().startsWith("com/google/gson/") && !code.isUntestedLibrary(use.owner())));
            if (use.isCall() && !isProven && checkCall(code, use) instanceof Obstacle obstacle) {
                return Optional.of(obstacle.describe(
                        use.method().owner(), use.method().node().name, MemberUse.getLine(use.instruction())));
            }
        }
        return Optional.empty();
    }

    private static @Nullable Obstacle checkCall(JobCode code, MemberUse call) {
        ClassHierarchy hierarchy = code.getHierarchy();
        if (code.isUntestedLibrary(call.owner())
                || (hierarchy.isJobClass(call.owner())
                        && HadoopClassPath.isEngineLibrary(call.owner())
                        && !LibraryRules.hasStandIns(call.owner()))) {
            return OWN_LIBRARY;
        }
        String target = call.owner() + "." + call.name();

        if (TEXT_BUFFER.matches(target) && !isBoundedByLength(hierarchy, call.instruction())) {
            return TEXT_BUFFER;
        }
        return hierarchy.isJobClass(call.owner()) || hierarchy.isDeclaredLibrary(call.owner())
                ? null
                : CALL_OBSTACLES.stream()
                        .filter(obstacle -> obstacle.matches(target))
                        .findFirst()
                        .orElse(null);
    }

    /** Recognizes the arguments {@code text.getBytes(), 0, text.getLength()} of a library call. */
    private static boolean isBoundedByLength(ClassHierarchy hierarchy, AbstractInsnNode getBytes) {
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
                                && !hierarchy.isJobClass(consumer.owner));
    }
}
