package dev.cordon.analysis.closure;

import com.google.protobuf.ByteString;
import dev.cordon.analysis.closure.TextFlow.Use;
import dev.cordon.analysis.mapper.ClassReads;
import dev.cordon.analysis.reducer.ValueEvaluator;
import dev.cordon.bytecode.ClassHierarchy;
import dev.cordon.bytecode.JobField;
import dev.cordon.protocol.job.PlacementReason;
import dev.cordon.protocol.untrusted.ClassFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;

/**
 * Removes from a class closure what need not leave. Names are generated, and a constant that only reaches a log, an
 * exception, or the name of a counter or a setting becomes an alias. Any other string or setting that holds a labeled value
 * becomes the placeholder of an alias. Where that is impossible, it becomes a call that defers the row, and so does each
 * read of a static field that is computed from one. A field that is never read is not initialized.
 */
public final class CodeRedactor {
    private static final String DEFERRAL_OWNER = "dev/cordon/runtime/symbolic/Guards";
    private static final Pattern OPERAND_MARK = Pattern.compile("[\u0001\u0002]");
    private static final Pattern COMPONENT_SEPARATOR = Pattern.compile(";");
    private static final Pattern FORMAT_SPECIFIER =
            Pattern.compile("%(\\d\\$)?[-#+ 0,(<]{0,3}\\d{0,2}(\\.\\d{1,2})?[tT]?[a-zA-Z%]");
    /** Hadoop trims a setting's name, and translates the deprecated ones, which all have one of these prefixes. */
    private static final Pattern OWN_SETTING_NAME =
            Pattern.compile("(?!(mapred|map|reduce|mapreduce|fs|io|dfs|yarn|hadoop|cordon|user|job|keep)\\.)\\S+");

    /**
     * A text that stays inside.
     *
     * @param keepsJobInside whether no single row reaches the constant, so that none can be deferred in its place
     * @param aliasedText the whole text if a placeholder stands for it, and otherwise empty
     */
    public record LabeledConstant(
            List<String> words, PlacementReason position, boolean keepsJobInside, String aliasedText) {}

    private final ClassHierarchy hierarchy;
    /** The static fields that are left uninitialized, with the labeled values that they would be computed from. */
    private final Map<JobField, List<String>> wordsByField = new HashMap<>();

    private final Aliases aliases = new Aliases();
    private final List<ClassNode> classes = new ArrayList<>();
    private final Function<String, List<String>> labeledWordFinder;
    private final Predicate<String> isApproved;
    /** A library may then read any constant, through a field that the job's code only writes. */
    private final boolean hasExposedClasses;

    private final Map<String, PlacementReason> reflectedNames = new TreeMap<>();
    private final TextFlowBuilder flow;
    private final GeneratedNames names;
    private final List<LabeledConstant> labeledConstants = new ArrayList<>();
    private final Map<String, String> settingAliases = new HashMap<>();
    private final Set<AbstractInsnNode> aliasedInstructions = new HashSet<>();
    private final Set<String> remainingTexts = new HashSet<>();
    private final Map<String, String> placeholderAliases = new HashMap<>();
    private final Set<String> aliasedSettingNames = new HashSet<>();
    private final List<ClassFile> classFiles;

    /** {@code labeledWordFinder} returns the labeled values that a text contains; {@code settings} are those that the code reads. */
    public CodeRedactor(
            ClassHierarchy hierarchy,
            List<ClassFile> closure,
            Map<String, String> settings,
            Function<String, List<String>> labeledWordFinder)
            throws AnalyzerException {
        this(hierarchy, closure, settings, labeledWordFinder, _ -> false, Set.of(), new ClassReads());
    }

    /**
     * @param isApproved accepts the classes whose names and constants are not checked
     * @param exposedNames the classes that a library may inspect by reflection
     */
    public CodeRedactor(
            ClassHierarchy hierarchy,
            List<ClassFile> closure,
            Map<String, String> settings,
            Function<String, List<String>> labeledWordFinder,
            Predicate<String> isApproved,
            Set<String> exposedNames,
            ClassReads classReads)
            throws AnalyzerException {
        this.labeledWordFinder = labeledWordFinder;
        this.isApproved = isApproved;
        hasExposedClasses = !exposedNames.isEmpty();
        for (ClassFile classFile : closure) {
            classes.add(new ClassNode());
            new ClassReader(classFile.getBytecode().toByteArray()).accept(classes.getLast(), 0);
        }
        this.hierarchy = hierarchy;
        Set<JobField> readFields = classes.stream()
                .flatMap(node -> node.methods.stream())
                .flatMap(method -> Arrays.stream(method.instructions.toArray()))
                .flatMap(instruction -> findStaticRead(instruction).stream())
                .collect(Collectors.toSet());
        removeInitializations((field, _) -> !readFields.contains(field) && !exposedNames.contains(field.owner()));
        for (ClassNode node : classes) {
            RecordTexts.rewriteToString(node)
                    .filter(_ -> !isApproved.test(node.name))
                    .ifPresent(name -> reflectedNames.putIfAbsent(name, createPosition(node, "", 0)));
        }
        flow = new TextFlowBuilder(hierarchy, classes, classReads);
        names = new GeneratedNames(
                hierarchy,
                classes,
                aliases,
                !flow.getUses(TextFlowBuilder.CLASS_NAMES).contains(Use.COMPUTATION));
        keepLambdaHostNames();
        for (ClassNode node : classes) {
            if (exposedNames.contains(node.name)) {
                ReflectedTexts.listClassNames(node).forEach(names::keepClassName);
                // The name of an override is the library's text, and any other is checked when it is first kept.
                Stream.concat(
                                ReflectedTexts.listMemberNames(node).filter(names::keepMemberName),
                                ReflectedTexts.listMetadataTexts(node))
                        .forEach(text -> reflectedNames.putIfAbsent(text, createPosition(node, "", 0)));
            }
        }
        removeInitializations((field, statement) -> {
            if (exposedNames.contains(field.owner()) || isApproved.test(field.owner())) {
                return false;
            }
            List<String> words = statement.stream()
                    .filter(instruction -> flow.getUses(instruction).contains(Use.COMPUTATION)
                            || !(instruction instanceof LdcInsnNode ldc && ldc.cst instanceof String))
                    .flatMap(instruction -> findLabeledWords(CodeConstants.listTexts(instruction)).stream())
                    .toList();
            return !words.isEmpty() && wordsByField.put(field, words) == null;
        });
        for (ClassNode node : classes) {
            if (!isApproved.test(node.name)) {
                node.fields.forEach(field -> checkField(node, field));
            }
            node.methods.forEach(method -> redactMethod(node, method));
        }
        settings.forEach((name, value) -> {
            if (flow.isReadAsText(name)
                    && isTrimmed(value)
                    && !labeledWordFinder.apply(value).isEmpty()) {
                aliasedSettingNames.add(name);
                placeholderAliases.computeIfAbsent(value, aliases::getAlias);
            }
        });
        for (ClassNode node : placeholderAliases.isEmpty() ? List.<ClassNode>of() : classes) {
            node.methods.forEach(AliasCalls::rewriteCalls);
        }
        classFiles = classes.stream()
                .map(this::writeClass)
                .sorted(Comparator.comparing(ClassFile::getInternalName))
                .toList();
    }

    public List<ClassFile> getClassFiles() {
        return classFiles;
    }

    public List<LabeledConstant> getLabeledConstants() {
        return labeledConstants;
    }

    /**
     * The job's names that leave, each with its position: those of classes if the code computes with a class's name or an
     * exception's message, those of records that may be printed, and all that reflection shows of an exposed class.
     */
    public Map<String, PlacementReason> listKeptNames() {
        Map<String, PlacementReason> kept = new TreeMap<>(reflectedNames);
        names.getKeptClassNames().stream()
                .filter(isApproved.negate())
                .forEach(name -> kept.put(
                        name,
                        PlacementReason.newBuilder()
                                .setClassName(name.replace('/', '.'))
                                .build()));
        return kept;
    }

    /** The text of each alias, by index. */
    public List<String> listAliasedTexts() {
        return aliases.listTexts();
    }

    /** Returns the alias that is sent in place of the labeled {@code value} of a setting, if the code can use one. */
    public Optional<String> findSettingAlias(String name, String value) {
        return aliasedSettingNames.contains(name) ? Optional.of(aliases.getAlias(value)) : Optional.empty();
    }

    /** The alias of each text that may name a column through its placeholder. A failed lookup's exception quotes the name. */
    public Map<String, String> getColumnAliases() {
        return flow.computesWithExceptions() ? Map.of() : placeholderAliases;
    }

    /** The names under which the redacted code may read a setting. {@code isComputed} if it is known to compute this one. */
    public List<String> listSettingNames(String name, boolean isComputed) {
        String alias = settingAliases.get(name);
        if (alias == null) {
            return List.of(name);
        }
        boolean mayComputeName = !aliasedInstructions.containsAll(flow.getSettingNameSources())
                && remainingTexts.stream().anyMatch(text -> !text.isEmpty() && name.startsWith(text));
        return isComputed || mayComputeName ? List.of(alias, name) : List.of(alias);
    }

    /** Maps a binary or an internal name, and keeps its form. */
    public String mapClassName(String name) {
        return name.contains("/") ? names.map(name) : names.mapBinaryName(name);
    }

    public String mapMemberName(String className, String name) {
        return names.isOwnClass(className.replace('.', '/')) ? names.mapMemberName(name) : name;
    }

    public String mapDescriptor(String descriptor) {
        return names.mapMethodDesc(descriptor);
    }

    private void removeInitializations(BiPredicate<JobField, List<AbstractInsnNode>> isRemoved)
            throws AnalyzerException {
        for (ClassNode node : classes) {
            for (MethodNode method : node.methods) {
                if (method.name.equals("<clinit>")) {
                    StaticInitializations.listStatements(hierarchy, node.name, method)
                            .forEach((store, statement) -> {
                                if (hierarchy.findField(store.owner, store.name) instanceof JobField field
                                        && isRemoved.test(field, statement)) {
                                    statement.forEach(method.instructions::remove);
                                }
                            });
                }
            }
        }
    }

    private Optional<JobField> findStaticRead(AbstractInsnNode instruction) {
        return instruction instanceof FieldInsnNode read
                        && read.getOpcode() == Opcodes.GETSTATIC
                        && hierarchy.isJobClass(read.owner)
                ? Optional.ofNullable(hierarchy.findField(read.owner, read.name))
                : Optional.empty();
    }

    private void checkField(ClassNode node, FieldNode field) {
        List<String> words = findLabeledWords(CodeConstants.listTexts(field.value));
        if (!words.isEmpty()) {
            labeledConstants.add(new LabeledConstant(words, createPosition(node, field.name, 0), true, ""));
        }
    }

    private void redactMethod(ClassNode node, MethodNode method) {
        // A combiner's layout only counts its sums and selections, but its digits can spell a labeled value.
        boolean isCombiner = node.name.equals(ValueEvaluator.CLASS_NAME);
        if (isCombiner && method.name.equals("getLayout")) {
            return;
        }
        boolean isClassApproved = isApproved.test(node.name);
        boolean defersMethod = false;
        int line = 0;
        for (AbstractInsnNode instruction : method.instructions.toArray()) {
            if (instruction instanceof LineNumberNode number) {
                line = number.line;
                method.instructions.remove(number);
            } else if (!hasExposedClasses && replaceByAlias(instruction)) {
                aliasedInstructions.add(instruction);
            } else {
                List<String> words = findStaticRead(instruction)
                        .map(wordsByField::get)
                        .orElseGet(() ->
                                findLabeledWords(isClassApproved ? List.of() : CodeConstants.listTexts(instruction)));
                if (isClassApproved) {
                    CodeConstants.listTexts(instruction).forEach(this::addRemainingText);
                }
                if (!words.isEmpty()) {
                    // An abandoned static initializer would leave its class unusable for later rows.
                    boolean keepsJobInside = isCombiner || flow.mayRunInStaticInitializer(node.name, method);
                    String aliasedText = replaceByPlaceholder(method, instruction);
                    labeledConstants.add(new LabeledConstant(
                            words, createPosition(node, method.name, line), keepsJobInside, aliasedText));
                    defersMethod |= aliasedText.isEmpty() && !replaceByDeferral(method, instruction);
                }
            }
        }
        if (defersMethod) {
            method.instructions.clear();
            method.tryCatchBlocks.clear();
            method.instructions.add(createDeferral());
            method.instructions.add(new InsnNode(Opcodes.ACONST_NULL));
            method.instructions.add(new InsnNode(Opcodes.ATHROW));
        }
    }

    private boolean replaceByAlias(AbstractInsnNode instruction) {
        Set<Use> uses = flow.getUses(instruction);
        if (instruction instanceof LdcInsnNode ldc && ldc.cst instanceof String text) {
            if (uses.contains(Use.COMPUTATION)
                    || uses.contains(Use.IDENTITY)
                    || (uses.contains(Use.SETTING)
                            && (uses.contains(Use.FORMAT)
                                    || !OWN_SETTING_NAME.matcher(text).matches()))
                    || (uses.contains(Use.FORMAT)
                            && FORMAT_SPECIFIER.matcher(text).replaceAll("").contains("%"))) {
                return false;
            }
            ldc.cst = uses.contains(Use.FORMAT)
                    ? aliases.replaceSegments(text, FORMAT_SPECIFIER)
                    : aliases.getAlias(text);
            if (uses.contains(Use.SETTING)) {
                settingAliases.put(text, aliases.getAlias(text));
            }
            return true;
        }
        if (!(instruction instanceof InvokeDynamicInsnNode dynamic)) {
            return false;
        }
        boolean isUnread = Set.of(Use.COUNTER, Use.IDENTITY).containsAll(uses);
        if (dynamic.name.equals("makeConcatWithConstants") && dynamic.bsmArgs.length == 1 && isUnread) {
            dynamic.bsmArgs[0] = aliases.replaceSegments((String) dynamic.bsmArgs[0], OPERAND_MARK);
            return true;
        }
        if (dynamic.bsm.getOwner().equals("java/lang/runtime/ObjectMethods")
                && (isUnread || !dynamic.name.equals("toString"))) {
            dynamic.bsmArgs[1] = aliases.replaceSegments((String) dynamic.bsmArgs[1], COMPONENT_SEPARATOR);
            return true;
        }
        return false;
    }

    /** Returns the text that {@code instruction} loaded, or an empty one if no placeholder can stand for it. */
    private String replaceByPlaceholder(MethodNode method, AbstractInsnNode instruction) {
        if (!(instruction instanceof LdcInsnNode ldc && ldc.cst instanceof String text)
                || !isTrimmed(text)
                || isSwitchKey(method, text.hashCode())) {
            return "";
        }
        AliasCalls.loadPlaceholder(method, ldc, placeholderAliases.computeIfAbsent(text, aliases::getAlias));
        return text;
    }

    /** The untrusted pool relies on this for the text of each placeholder. */
    private static boolean isTrimmed(String text) {
        return !text.isEmpty() && text.equals(text.trim().strip());
    }

    /** Returns false if the constant is part of the method's structure, as a switch's keys and their hash codes are. */
    private static boolean replaceByDeferral(MethodNode method, AbstractInsnNode instruction) {
        if (instruction instanceof LdcInsnNode ldc
                && ldc.cst instanceof String text
                && !isSwitchKey(method, text.hashCode())) {
            ldc.cst = "";
        } else if (instruction instanceof InvokeDynamicInsnNode dynamic
                && dynamic.name.equals("makeConcatWithConstants")
                && dynamic.bsmArgs.length == 1) {
            dynamic.bsmArgs[0] = ((String) dynamic.bsmArgs[0]).replaceAll("[^\u0001]", "");
        } else if (instruction.getOpcode() != Opcodes.GETSTATIC) {
            return false;
        }
        method.instructions.insertBefore(instruction, createDeferral());
        return true;
    }

    private static boolean isSwitchKey(MethodNode method, int key) {
        return Arrays.stream(method.instructions.toArray())
                .anyMatch(instruction -> (instruction instanceof LookupSwitchInsnNode lookup
                                && lookup.keys.contains(key))
                        || (instruction instanceof TableSwitchInsnNode table && table.min <= key && key <= table.max));
    }

    private static MethodInsnNode createDeferral() {
        return new MethodInsnNode(Opcodes.INVOKESTATIC, DEFERRAL_OWNER, "deferRow", "()V");
    }

    private void addRemainingText(String text) {
        remainingTexts.add(OPERAND_MARK.split(text, 2)[0]);
    }

    private List<String> findLabeledWords(List<String> texts) {
        texts.forEach(this::addRemainingText);
        return texts.stream()
                .flatMap(text -> labeledWordFinder.apply(text).stream())
                .distinct()
                .toList();
    }

    private static PlacementReason createPosition(ClassNode node, String memberName, int line) {
        return PlacementReason.newBuilder()
                .setClassName(node.name.replace('/', '.'))
                .setMethodName(memberName)
                .setLine(line)
                .build();
    }

    /** The labels of removed line numbers leave no trace in a class file. */
    private ClassFile writeClass(ClassNode node) {
        ClassWriter writer = new ClassWriter(0);
        node.accept(new ClassRemapper(writer, names));
        return ClassFile.newBuilder()
                .setInternalName(names.map(node.name))
                .setBytecode(ByteString.copyFrom(writer.toByteArray()))
                .build();
    }

    /** The name of a lambda's class starts with that of the class that creates it, and a declared library may read it. */
    private void keepLambdaHostNames() {
        if (classes.stream()
                .flatMap(CodeRedactor::streamInstructions)
                .anyMatch(instruction ->
                        instruction instanceof MethodInsnNode call && hierarchy.isDeclaredLibrary(call.owner))) {
            classes.stream()
                    .filter(node -> streamInstructions(node)
                            .anyMatch(instruction -> instruction instanceof InvokeDynamicInsnNode dynamic
                                    && dynamic.bsm.getOwner().equals("java/lang/invoke/LambdaMetafactory")))
                    .forEach(node -> names.keepClassName(node.name));
        }
    }

    private static Stream<AbstractInsnNode> streamInstructions(ClassNode node) {
        return node.methods.stream().flatMap(method -> Arrays.stream(method.instructions.toArray()));
    }
}
