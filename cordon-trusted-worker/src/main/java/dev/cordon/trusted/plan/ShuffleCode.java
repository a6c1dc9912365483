package dev.cordon.trusted.plan;

import dev.cordon.analysis.mapper.MapperAnalysis;
import dev.cordon.analysis.mapper.MapperAnalyzer;
import dev.cordon.bytecode.ClassHierarchy;
import dev.cordon.bytecode.JobField;
import dev.cordon.bytecode.JobMethod;
import dev.cordon.bytecode.MemberUse;
import dev.cordon.bytecode.Reachability;
import dev.cordon.protocol.job.PlacementReason;
import dev.cordon.trusted.plan.record.RecordInputs;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.objectweb.asm.Opcodes;

/**
 * The job code that partitions and sorts map output. Hadoop runs it in the map task, on the mapper's own objects and
 * static fields. Blocks, columnar splits and combiners run it later, on deserialized copies, in another class loader.
 */
record ShuffleCode(JobWiring wiring, MapperAnalyzer analyzer) {
    private static final Pattern SETTING_ACCESS = Pattern.compile(
            "org/apache/hadoop/.*(Configuration|JobConf)\\.(get|set).*|java/lang/System\\.(get|set)Property");

    /** Hadoop's partitioners that read only the key. */
    private static final Pattern KEY_PARTITIONERS = Pattern.compile(
            "org\\.apache\\.hadoop\\.mapred[\\w.]*\\.(Hash|KeyFieldBased|Binary|TotalOrder)Partitioner");

    /** Returns why the partition of a copy may differ from that of the mapper's object. */
    Optional<PlacementReason> findPartitionObstacle() {
        if (wiring.configuration().getNumReduceTasks() <= 1) {
            return Optional.empty();
        }
        ClassHierarchy hierarchy = analyzer.getHierarchy();
        String partitioner = wiring.getPartitioner();
        boolean hasJobKey = hierarchy.isJobClass(toInternalName(wiring.getKeyClass()));
        if (!hierarchy.isJobClass(toInternalName(partitioner))
                && !hasJobKey
                && KEY_PARTITIONERS.matcher(partitioner).matches()) {
            return Optional.empty();
        }
        MapperAnalyzer.Subject subject = wiring.createSubject(partitioner);
        MapperAnalysis analysis = analyzer.analyzePartitioner(subject);
        return analyzer.findUnserializedState(subject)
                .flatMap(
                        state -> Reasons.create(
                                "the partition may depend on " + state
                                        + ", which is not known to be serialized unchanged",
                                "pass the field directly to DataOutput in write, before any condition, or do not read it in getPartition or hashCode"))
                .or(() -> analysis.reasons().stream().findFirst());
    }

    /** Returns why the results of this code may depend on more than its arguments. */
    Optional<PlacementReason> findState(MapperAnalysis mapper) {
        return wiring.hasReducer()
                ? findSharedState(mapper)
                        .or(this::findKeyState)
                        .or(this::findLateRegistration)
                        .or(() -> listComparators().stream()
                                .flatMap(name -> findComparatorState(name).stream())
                                .findFirst())
                : Optional.empty();
    }

    /** A comparator deserializes into reused keys, so what {@code readFields} leaves in them affects the order. */
    private Optional<PlacementReason> findKeyState() {
        String key = wiring.getKeyClass();
        if (RecordInputs.isLibraryClass(key)) {
            return Reasons.create(
                    "the key class " + key + " is not analyzed, so each split is sorted in its map task", "");
        }
        if (analyzer.getHierarchy().findAnalyzedMethod(toInternalName(key), "readFields", "(Ljava/io/DataInput;)V")
                == null) {
            return Optional.empty();
        }
        return analyzer.analyzeDeserialization(wiring.createSubject(key)).reasons().stream()
                .findFirst()
                .flatMap(reason -> Reasons.createAt(
                        reason,
                        "the key's readFields may depend on earlier keys, so each split is sorted in its map task: "
                                + reason.getMessage(),
                        "overwrite or clear every field in readFields"));
    }

    /** A comparator that the mapper registers exists only where the mapper's classes have run. */
    private Optional<PlacementReason> findLateRegistration() {
        Set<MemberUse> byKey = Set.copyOf(listRegistrations(wiring.getKeyClass()));
        return listRegistrations(wiring.getMapper()).stream()
                .filter(use -> !byKey.contains(use))
                .findFirst()
                .flatMap(use -> Reasons.createAt(
                        Reasons.locate(use),
                        "the mapper registers a comparator, so each split is sorted in its map task",
                        "register it in a static block of the key class"));
    }

    private List<MemberUse> listRegistrations(String className) {
        return Reachability.listUses(analyzer.getHierarchy(), List.of(toInternalName(className))).stream()
                .filter(use -> use.name().equals("define")
                        && analyzer.getHierarchy().isSubtype(use.owner(), "org/apache/hadoop/io/WritableComparator"))
                .toList();
    }

    /** The job's classes that compare keys: the configured ones, those that the key registers, and the key itself. */
    private List<String> listComparators() {
        ClassHierarchy hierarchy = analyzer.getHierarchy();
        String key = toInternalName(wiring.getKeyClass());
        Stream<String> registered = Reachability.listUses(hierarchy, List.of(key)).stream()
                .filter(use -> use.name().equals("<init>")
                        && hierarchy.isSubtype(use.owner(), "org/apache/hadoop/io/RawComparator"))
                .map(MemberUse::owner);
        Stream<String> configured = Stream.of(MRJobConfig.KEY_COMPARATOR, MRJobConfig.GROUP_COMPARATOR_CLASS)
                .map(setting -> toInternalName(wiring.configuration().getTrimmed(setting, "")));
        return Stream.of(configured, registered, Stream.of(key))
                .flatMap(names -> names)
                .filter(hierarchy::isJobClass)
                .distinct()
                .toList();
    }

    /** Returns what a comparison may read that an earlier one, or the reducer, wrote. */
    private Optional<PlacementReason> findComparatorState(String className) {
        MapperAnalysis comparator = analyzer.analyzeComparator(wiring.createSubject(className.replace('/', '.')));
        if (!comparator.traits().getIndependent()) {
            PlacementReason reason = comparator.reasons().getFirst();
            return Reasons.createAt(
                    reason,
                    "a comparison of keys may depend on earlier ones, so each split is sorted in its map task: "
                            + reason.getMessage(),
                    "compute the result from the two keys alone");
        }
        Set<JobMethod> comparing = comparator.reachedMethods().stream()
                .filter(method -> !method.node().name.matches("<clinit>|<init>|setConf"))
                .collect(Collectors.toSet());
        // The analysis counts a buffer over the serialized keys as changing them, so it cannot tell real changes apart.
        if (comparing.stream()
                .filter(comparator.laterMethods()::contains)
                .flatMap(method -> Stream.of(method.node().instructions.toArray()))
                .anyMatch(instruction -> instruction.getOpcode() == Opcodes.BASTORE)) {
            return Reasons.create(
                    "a comparison of keys may change their bytes, so each split is sorted in its map task",
                    "compare the keys without writing to an array of bytes");
        }
        List<MemberUse> reads = comparing.stream()
                .flatMap(method -> MemberUse.listUses(method).stream())
                .filter(use -> accessesSetting(use) || findVariable(use).isPresent())
                .toList();
        if (reads.isEmpty()) {
            return Optional.empty();
        }
        return Reachability.listUses(analyzer.getHierarchy(), List.of(toInternalName(wiring.getReducer()))).stream()
                .filter(use -> !comparing.contains(use.method())
                        && !use.method().node().name.equals("<clinit>"))
                .filter(use -> reads.stream().anyMatch(read -> mayChange(use, read)))
                .findFirst()
                .flatMap(use -> Reasons.createAt(
                        Reasons.locate(use),
                        "the reducer may change " + describeVariable(use)
                                + ", which a comparison of keys reads, so each split is sorted in its map task",
                        "implement Configurable in the comparator, and read the parameter in setConf"));
    }

    /** Whether the reducer's {@code use} may change the result of {@code read}. */
    private boolean mayChange(MemberUse use, MemberUse read) {
        if (read.isCall()) {
            return accessesSetting(use) && use.name().startsWith("set");
        }
        return findVariable(use).equals(findVariable(read))
                && (isStoreAfterInitialization(use)
                        || ReduceSplitting.analyzeReducer(wiring, analyzer)
                                .traits()
                                .getHasMutableStatics());
    }

    private static String describeVariable(MemberUse use) {
        return use.isCall() ? "a setting" : "the static field " + use.name();
    }

    /** Returns a static field or a setting through which this code and {@code mapper} may affect each other. */
    private Optional<PlacementReason> findSharedState(MapperAnalysis mapper) {
        // The job's own partitioner is given a copy of the value too.
        boolean hasOwnPartitioner = wiring.configuration().getNumReduceTasks() > 1
                && analyzer.getHierarchy().isJobClass(toInternalName(wiring.getPartitioner()));
        List<String> classNames = Stream.of(
                        wiring.getKeyClass(),
                        wiring.configuration().getTrimmed(MRJobConfig.KEY_COMPARATOR, ""),
                        hasOwnPartitioner ? wiring.getPartitioner() : "",
                        hasOwnPartitioner ? wiring.getValueClass() : "")
                .map(ShuffleCode::toInternalName)
                .toList();
        List<MemberUse> uses = Reachability.listUses(analyzer.getHierarchy(), classNames);
        boolean isKnown = mapper.traits().getDeterministic();
        if (!mapper.traits().getHasMutableStatics()
                && !uses.stream()
                        .anyMatch(use -> isStoreAfterInitialization(use)
                                || use.method().node().name.matches("setConf|configure"))) {
            return Optional.empty();
        }
        Set<JobField> mapperFields = mapper.reachedMethods().stream()
                .flatMap(method -> MemberUse.listUses(method).stream())
                .flatMap(use -> findVariable(use).stream())
                .collect(Collectors.toSet());
        boolean changesSettings = !isKnown
                && Reachability.listUses(analyzer.getHierarchy(), List.of(toInternalName(wiring.getMapper()))).stream()
                        .anyMatch(use -> accessesSetting(use) && use.name().startsWith("set"));
        return uses.stream()
                .filter(use -> (changesSettings && accessesSetting(use))
                        || findVariable(use)
                                .filter(field -> !isKnown || mapperFields.contains(field))
                                .isPresent())
                .findFirst()
                .flatMap(use -> Reasons.createAt(
                        Reasons.locate(use),
                        "the partitioner, a comparator or a map output class may share "
                                + describeVariable(use)
                                + " with the mapper, so each split is sorted in its map task",
                        "implement Configurable, and read the parameter in setConf"));
    }

    /** Returns the job's static field that {@code use} accesses, unless that is a constant or is being initialized. */
    private Optional<JobField> findVariable(MemberUse use) {
        ClassHierarchy hierarchy = analyzer.getHierarchy();
        boolean isAccess = use.instruction().getOpcode() == Opcodes.GETSTATIC || isStoreAfterInitialization(use);
        return Optional.ofNullable(
                        isAccess && hierarchy.isAnalyzed(use.owner())
                                ? hierarchy.findField(use.owner(), use.name())
                                : null)
                .filter(field -> !hierarchy.isConstant(field));
    }

    private static boolean isStoreAfterInitialization(MemberUse use) {
        return use.instruction().getOpcode() == Opcodes.PUTSTATIC
                && !use.method().node().name.equals("<clinit>");
    }

    private static boolean accessesSetting(MemberUse use) {
        return SETTING_ACCESS.matcher(use.owner() + "." + use.name()).matches();
    }

    private static String toInternalName(String className) {
        return className.replace('.', '/');
    }
}
