package dev.cordon.analysis.mapper;

import dev.cordon.analysis.mapper.HeapObject.Trait;
import dev.cordon.analysis.mapper.PointsToAnalysis.Call;
import dev.cordon.bytecode.ClassHierarchy;
import dev.cordon.bytecode.JobMethod;
import dev.cordon.bytecode.LibraryRules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Allowed library calls that expose identity hashes, the clock or earlier records for some operands. */
final class LibraryHazards {
    private static final Set<String> COPYING_NAMES = LibraryRules.split("<init> addAll putAll copyOf");

    private final PointsToAnalysis analysis;

    LibraryHazards(PointsToAnalysis analysis) {
        this.analysis = analysis;
    }

    void check(Site site, Call call, Set<HeapObject> reached) {
        if (LibraryRules.isLogging(call.owner())) {
            return;
        }
        checkIdentity(site, call, reached);
        checkOrder(site, call, reached);
        if (LibraryRules.isJsonMapper(call.owner()) && mayReflect(call, reached)) {
            analysis.findings.rejectOperation(site, "reflection in " + call.describe());
        }
        if (call.owner().equals("org/apache/hadoop/io/Text") && call.name().equals("getBytes") && !isBounded(site)) {
            analysis.findings.hiddenState.add(site.createReason(
                    "the array of Text.getBytes also holds bytes of earlier records",
                    "call copyBytes or toString, or pass (text.getBytes(), 0, text.getLength())"));
        }
        if (call.owner().equals(LibraryRules.OPENCSV_MODELS) && call.name().equals("splitRecord")) {
            checkParserFailure(site);
        }
        boolean setsPattern = call.name().equals("<init>") || call.name().startsWith("apply");
        if (LibraryRules.isDateFormat(call.owner()) && setsPattern && mayHoldTimeZone(call)) {
            addTrait(call.arguments().getFirst().getObjects(), Trait.PARSES_TIME_ZONE);
        }
    }

    /** Whether a JSON library gets a job's object, or any class but a constant one of its own or of the JDK. */
    private boolean mayReflect(Call call, Set<HeapObject> reached) {
        Type[] types = Type.getArgumentTypes(call.descriptor());
        return reached.stream().anyMatch(object -> object.lambda != null || analysis.hierarchy.isAnalyzed(object.type))
                || IntStream.range(0, types.length)
                        .filter(index -> types[index].getInternalName().matches("java/lang/(Class|reflect/Type)"))
                        .mapToObj(index -> call.getParameters().get(index).referents())
                        .anyMatch(classes -> !classes.stream()
                                .allMatch(referent -> referent instanceof Referent.Constant(Type type)
                                        && type.getInternalName().matches("java/util/\\w+|com/google/gson/.*")));
    }

    /** After a line with an unclosed quote, opencsv's CSVParser misreads a next line that starts with two quotes. */
    private void checkParserFailure(Site site) {
        boolean isReused = site.invocation.method.owner().endsWith("/CSVParser")
                && site.invocation.arguments[0].getObjects().stream()
                        .anyMatch(parser -> parser.site.getPhase().outlivesRecord());
        analysis.findings.reusesFailedParser |=
                isReused && site.mayResumeAfter(type -> analysis.hierarchy.isSubtype("java/io/IOException", type));
    }

    /** The run-time search for the lines that a failed parser misreads knows only double quotes. */
    static boolean setsOtherQuote(JobMethod method) {
        return Arrays.stream(method.node().instructions.toArray())
                .anyMatch(instruction -> instruction instanceof MethodInsnNode call
                        && LibraryRules.hasStandIns(call.owner)
                        && call.name.equals("withQuoteChar")
                        && !(call.getPrevious() instanceof IntInsnNode quote && quote.operand == '"'));
    }

    private boolean mayHoldTimeZone(Call call) {
        if (call.getParameters().isEmpty()) {
            return true;
        }
        boolean mayHoldTimeZone = false;
        for (Referent referent : call.getParameters().getFirst().referents()) {
            if (referent instanceof Referent.Setting(String name, Integer _)) {
                analysis.findings.datePatternSettings.add(name);
                mayHoldTimeZone |= analysis.settingsMayHoldTimeZones;
            } else {
                mayHoldTimeZone |= !(referent instanceof Referent.Constant(String pattern))
                        || pattern.replaceAll("'[^']*'", "").matches("(?s).*[zZ].*");
            }
        }
        return mayHoldTimeZone;
    }

    static boolean storesTimeZone(Call call, HeapObject format) {
        return call.name().startsWith("parse")
                && LibraryRules.isDateFormat(call.owner())
                && (format.type == null || format.traits.contains(Trait.PARSES_TIME_ZONE));
    }

    private void checkIdentity(Site site, Call call, Set<HeapObject> reached) {
        boolean hashes = LibraryRules.hashesOperands(call.name());
        boolean appendsString = call.owner().startsWith("java/lang/StringBu")
                && call.descriptor().startsWith("(Ljava/lang/String;)");
        if (appendsString || (!hashes && !LibraryRules.printsOperands(call.name()))) {
            return;
        }
        // Collections hash and print their elements, and so do the methods that take an array.
        List<Referent> operands = new ArrayList<>();
        for (ValueSet argument : call.name().matches("toString|hashCode") ? call.arguments() : call.getParameters()) {
            argument.referents().stream()
                    .filter(operand -> !(call.descriptor().contains("[")
                            && operand instanceof HeapObject array
                            && "[".equals(array.type)))
                    .forEach(operands::add);
        }
        for (HeapObject holder : reached) {
            if (holder.type == null ? hashes : holder.type.equals("[") || LibraryRules.isCollection(holder.type)) {
                operands.addAll(holder.getLocation(HeapObject.CONTENT).values.referents());
            }
        }
        for (Referent operand : operands) {
            if (operand instanceof HeapObject object
                    ? !isOwnCollector(site, object) && (hashes ? hasIdentityHash(object) : printsIdentity(object))
                    : hashes && ValueOrigins.isClass(operand)) {
                analysis.findings.rejectIdentity(site, "the identity hash of an object");
            }
        }
    }

    /** A callback may be given any object of its call, but Commons Lang never prints the collector that it joins with. */
    private static boolean isOwnCollector(Site site, HeapObject object) {
        return site.invocation.method.owner().startsWith("org/apache/commons/lang3/")
                && object.type != null
                && object.type.startsWith("org/apache/commons/lang3/stream/LangCollectors");
    }

    /** The hash code of an enum is pinned. */
    private boolean hasIdentityHash(HeapObject object) {
        return object.type != null
                && analysis.hierarchy.findMethod(object.type, "hashCode", "()I") instanceof JobMethod method
                && method.owner().equals(ClassHierarchy.OBJECT);
    }

    private boolean printsIdentity(HeapObject object) {
        return hasIdentityHash(object)
                && analysis.hierarchy.findMethod(object.getExactType(), "toString", "()Ljava/lang/String;")
                        instanceof JobMethod method
                && method.owner().equals(ClassHierarchy.OBJECT);
    }

    boolean isHashCollection(HeapObject object) {
        if (object.type == null) {
            return object.lambda == null && object.backing.isEmpty();
        }
        return LibraryRules.isHashCollection(analysis.hierarchy.getLibrarySuperclass(object.type));
    }

    private void checkOrder(Site site, Call call, Set<HeapObject> reached) {
        List<HeapObject> receivers =
                call.hasReceiver() ? call.arguments().getFirst().getObjects() : List.of();
        if (!call.getParameters().isEmpty() && LibraryRules.isCollection(call.owner()) && hasIdentityKeys(call)) {
            addTrait(receivers.stream().filter(this::isHashCollection).toList(), Trait.UNORDERED);
        }
        if (LibraryRules.isOrderIndependent(call.name())) {
            return;
        }
        boolean copies = COPYING_NAMES.contains(call.name());
        List<HeapObject> iterated = new ArrayList<>();
        (copies ? call.getParameters() : call.arguments()).forEach(argument -> iterated.addAll(argument.getObjects()));
        boolean exposesElements =
                LibraryRules.printsOperands(call.name()) || call.name().equals("write");
        boolean sorts = copies
                && !receivers.isEmpty()
                && receivers.stream()
                        .allMatch(object -> object.type != null && object.type.startsWith("java/util/Tree"));
        for (HeapObject object : exposesElements ? reached : LibraryCalls.withBacking(iterated)) {
            if (sorts) {
                continue;
            }
            analysis.read(site, object.getLocation(HeapObject.CAPACITY));
            if (!object.traits.contains(Trait.UNORDERED)) {
                continue;
            }
            if (copies && !receivers.isEmpty() && receivers.stream().allMatch(this::isHashCollection)) {
                addTrait(receivers, Trait.UNORDERED);
            } else {
                analysis.findings.rejectIdentity(
                        site, "the iteration order of the collection created at line " + object.site.getLine());
            }
        }
    }

    private boolean hasIdentityKeys(Call call) {
        List<HeapObject> keys = new ArrayList<>(call.getParameters().getFirst().getObjects());
        if (COPYING_NAMES.contains(call.name()) && call.descriptor().startsWith("(Ljava/util/Collection;")) {
            for (HeapObject source : LibraryCalls.withBacking(keys)) {
                keys.addAll(source.getLocation(HeapObject.CONTENT).values.getObjects());
            }
        }
        return keys.stream().anyMatch(this::hasIdentityHash)
                || call.getParameters().getFirst().referents().stream().anyMatch(ValueOrigins::isClass);
    }

    /** A collector may hash any of the stream's {@code elements}. */
    void markResult(Call call, HeapObject result, ValueSet elements) {
        if (call.name().equals("toSet")
                || (call.name().matches("toCollection|groupingBy.*|to\\w*Map") && !returnsPlainKeys(call))) {
            addTrait(List.of(result), Trait.HASHES_ELEMENTS);
        } else if (call.name().equals("collect")
                && LibraryCalls.withBacking(call.getParameters().getFirst().getObjects()).stream()
                        .anyMatch(collector -> collector.traits.contains(Trait.HASHES_ELEMENTS))
                && elements.getObjects().stream()
                        .filter(element -> "[".equals(element.type) || analysis.hierarchy.isAnalyzed(element.type))
                        .anyMatch(this::hasIdentityHash)) {
            addTrait(List.of(result), Trait.UNORDERED);
        }
    }

    /** Whether the collector's first function returns only keys with a hash code of their own, or a collection without order by hash. */
    private boolean returnsPlainKeys(Call collector) {
        return collector.getParameters().getFirst().getObjects().stream().allMatch(function -> {
            if (function.lambda == null) {
                return false;
            }
            String key = ((Type) function.lambda.bsmArgs[2]).getReturnType().getInternalName();
            return !LibraryRules.isHashCollection(key)
                    && analysis.hierarchy.findMethod(key, "hashCode", "()I") instanceof JobMethod method
                    && !method.owner().equals(ClassHierarchy.OBJECT);
        });
    }

    private void addTrait(List<HeapObject> objects, Trait trait) {
        objects.forEach(object -> analysis.recordChange(object.traits.add(trait)));
    }

    /** A new calendar holds the current time, which is harmless only if it is replaced before it is read. */
    void checkClock(Site site, Call call) {
        if (!LibraryRules.isCalendar(call.owner())) {
            return;
        }
        boolean creates = call.name().equals("getInstance")
                || (call.name().equals("<init>") && !call.descriptor().startsWith("(I"));
        List<HeapObject> calendars =
                call.hasReceiver() ? call.arguments().getFirst().getObjects() : List.copyOf(site.allocations.values());
        if (creates ? isTimeSetNext(site.instruction) : call.name().equals("<init>")) {
            addTrait(calendars, Trait.HAS_OWN_TIME);
        } else if (site.getPhase().outlivesRecord()
                && (creates
                        || !calendars.stream().allMatch(calendar -> calendar.traits.contains(Trait.HAS_OWN_TIME)))) {
            if (!creates && !call.name().startsWith("set")) {
                analysis.findings.rejectOperation(site, call.describe() + " before the first record");
            }
            // Treating the time as an earlier record's write makes each record prove that it replaces it.
            calendars.forEach(this::markStale);
        } else if (creates) {
            analysis.findings.rejectObservation(site, call.describe());
        }
    }

    private void markStale(HeapObject calendar) {
        analysis.findings.recordWrites.add(calendar.getLocation(HeapObject.CONTENT));
    }

    /** Whether the calendar goes to a local whose first use, in straight-line code, sets its time. */
    private static boolean isTimeSetNext(AbstractInsnNode creation) {
        if (!(getNext(creation) instanceof VarInsnNode store) || store.getOpcode() != Opcodes.ASTORE) {
            return false;
        }
        int loadCount = 0;
        for (AbstractInsnNode node = getNext(store);
                node != null && !(node instanceof JumpInsnNode);
                node = getNext(node)) {
            if (node instanceof VarInsnNode variable && variable.var == store.var) {
                loadCount++;
            } else if (node instanceof MethodInsnNode method && LibraryRules.isCalendar(method.owner)) {
                if (loadCount != 1 || !method.name.matches("setTimeZone|setLenient")) {
                    return loadCount == 1
                            && (method.name.matches("setTime|setTimeInMillis")
                                    || (method.name + method.desc).equals("clear()V"));
                }
                loadCount = 0;
            }
        }
        return false;
    }

    /** Whether the call starts the arguments {@code (text.getBytes(), 0, text.getLength())} of a copying call. */
    private static boolean isBounded(Site site) {
        AbstractInsnNode zero = getNext(site.instruction);
        AbstractInsnNode reload = getNext(zero);
        AbstractInsnNode length = getNext(reload);
        AbstractInsnNode consumer = getNext(length);
        if (consumer != null && (consumer.getOpcode() == Opcodes.GETSTATIC || consumer.getOpcode() == Opcodes.LDC)) {
            consumer = getNext(consumer);
        }
        return site.instruction.getPrevious() instanceof VarInsnNode first
                && zero != null
                && zero.getOpcode() == Opcodes.ICONST_0
                && reload instanceof VarInsnNode second
                && first.var == second.var
                && length instanceof MethodInsnNode getter
                && getter.name.equals("getLength")
                && consumer instanceof MethodInsnNode method
                && method.desc.startsWith("([BII")
                && (method.owner.equals("java/lang/String") || LibraryRules.isLeaf(method.owner));
    }

    private static @Nullable AbstractInsnNode getNext(@Nullable AbstractInsnNode instruction) {
        AbstractInsnNode next = instruction == null ? null : instruction.getNext();
        return next != null && next.getOpcode() < 0 ? getNext(next) : next;
    }
}
