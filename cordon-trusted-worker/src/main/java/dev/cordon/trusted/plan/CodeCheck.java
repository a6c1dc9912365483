package dev.cordon.trusted.plan;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.cordon.analysis.JobCode;
import dev.cordon.analysis.closure.ClassClosure;
import dev.cordon.analysis.closure.CodeConstants;
import dev.cordon.analysis.closure.CodeRedactor;
import dev.cordon.analysis.closure.CodeRedactor.LabeledConstant;
import dev.cordon.analysis.mapper.MapperAnalysis;
import dev.cordon.analysis.parser.ParserMethods;
import dev.cordon.bytecode.ClassHierarchy;
import dev.cordon.bytecode.MemberUse;
import dev.cordon.ingest.label.dictionary.Dictionary;
import dev.cordon.ingest.label.dictionary.RecordingDictionary;
import dev.cordon.protocol.job.JobExplanation;
import dev.cordon.protocol.job.LabeledWord;
import dev.cordon.protocol.job.PlacementReason;
import dev.cordon.protocol.node.Provenance;
import dev.cordon.protocol.task.BlockPlan;
import dev.cordon.protocol.task.JobPlan;
import dev.cordon.protocol.task.SealedCode;
import dev.cordon.protocol.untrusted.ClassFile;
import dev.cordon.protocol.untrusted.MapperTraits;
import dev.cordon.protocol.untrusted.Resource;
import dev.cordon.protocol.untrusted.Setting;
import dev.cordon.protocol.untrusted.UntrustedCode;
import dev.cordon.runtime.job.ComputeEnvironment;
import dev.cordon.runtime.symbolic.term.Assumptions;
import java.io.IOException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.util.functional.CallableRaisingIOE;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.analysis.AnalyzerException;

/** The only producer of sealed code: it redacts the code, and checks what remains against the dictionary. */
final class CodeCheck {
    /** Patients have these names too, but in code they are literals. */
    private static final Set<String> LITERALS = Set.of("null", "true", "false", "yes", "no");

    /** Every JDK has these texts. An ID without an area, such as {@code Israel}, could be a whole value. */
    private static final Set<String> ZONE_IDS = ZoneId.getAvailableZoneIds().stream()
            .filter(id -> id.contains("/"))
            .collect(Collectors.toUnmodifiableSet());

    /** A shorter operand occurs in other texts by chance. */
    private static final int MIN_QUOTED_OPERAND_LENGTH = 3;

    private static final Pattern CAMEL_CASE = Pattern.compile("(?<=\\p{Ll})(?=\\p{Lu})|(?<=\\p{Lu})(?=\\p{Lu}\\p{Ll})");

    /** The year, month and day must be in range, since phone numbers and identifiers have the same shapes. */
    private static final Pattern DATE = Pattern.compile(
            "(<y>[-/.]<m>[-/.]<d>|(<m>[-/.]<d>|<d>[-/.]<m>)[-/.](<y>|\\d\\d)|(?=\\d{8})<y><m><d>)([T ][\\d:.]+Z?)?"
                    .replace("<y>", "(19|20)\\d\\d")
                    .replace("<m>", "(0?[1-9]|1[0-2])")
                    .replace("<d>", "(0?[1-9]|[12]\\d|3[01])"));

    /** A format specifier, or a character class or boundary of a regular expression. Its letter joins the next word. */
    private static final Pattern DIRECTIVE =
            Pattern.compile("%[-#+ ,(<$.\\d]*([tT]\\p{Alpha}|\\p{Alpha})|\\\\\\p{Alpha}");

    private static final String SUGGESTION =
            "'cordon explain' lists the words; an administrator can declare ordinary ones with 'cordon policy allow'";

    private final Provenance provenance;
    private final ApprovedCode approved;
    private final CallableRaisingIOE<Dictionary> dictionaries;

    CodeCheck(Provenance provenance, CallableRaisingIOE<Dictionary> dictionaries, ApprovedCode approved) {
        this.provenance = provenance;
        this.dictionaries = dictionaries;
        this.approved = approved;
    }

    ApprovedCode getApprovedCode() {
        return approved;
    }

    /**
     * What a map stage would send.
     *
     * @param settings the values of those that the mapper reads
     * @param computedNames the settings that a setup which computes names has read
     * @param ownSettings Cordon's own, which hold only numbers and texts that leave anyway
     * @param tables the sanitized copies of side files
     * @param tableSanitizedIds the blocks whose rows {@code tables} hold
     */
    record Stage(
            JobWiring wiring,
            MapperAnalysis mapper,
            Map<String, String> settings,
            Set<String> computedNames,
            Map<String, String> ownSettings,
            ColumnBinding columns,
            Filters filters,
            List<ByteString> tables,
            Set<String> tableSanitizedIds,
            Set<String> approvedTableHashes) {}

    /**
     * How the job's mappers use their constants and the values of their settings.
     *
     * @param operands those that stay inside, whatever the dictionary holds, each with its filter
     * @param testedTexts those that are parsed, or compared with anything
     */
    record Filters(Map<String, PlacementReason> operands, Set<String> testedTexts) {}

    /** {@code plan} has the untrusted code, unless one of the {@code matches} keeps the job inside. */
    record Result(JobPlan plan, List<LabeledConstant> matches) {}

    /** Returns the constants that are left in the mapper's code after its redaction, and adds the others to {@code matches}. */
    Set<String> listSentConstants(
            ClassHierarchy hierarchy,
            JobWiring wiring,
            MapperAnalysis mapper,
            Filters filters,
            List<LabeledConstant> matches) {
        try {
            CodeRedactor redactor =
                    redactCode(hierarchy, wiring, mapper, Map.of(), filters, null, dictionaries.apply());
            matches.addAll(redactor.getLabeledConstants());
            return CodeConstants.listConstants(redactor.getClassFiles());
        } catch (IOException | AnalyzerException e) {
            // The code cannot be sealed either, which gives the reason.
            return new HashSet<>();
        }
    }

    private CodeRedactor redactCode(
            ClassHierarchy hierarchy,
            JobWiring wiring,
            MapperAnalysis mapper,
            Map<String, String> settings,
            Filters filters,
            @Nullable ClassFile combiner,
            Dictionary dictionary)
            throws AnalyzerException {
        Set<String> exposedNames = JobCode.listExposedClasses(mapper.traits());
        List<ClassFile> classes = new ArrayList<>(ClassClosure.extractClasses(
                hierarchy, mapper.reachedMethods(), wiring.getMapStageSettings().values(), exposedNames));
        if (combiner != null) {
            classes.add(combiner);
        }
        return new CodeRedactor(
                hierarchy,
                classes,
                readsSettingsInLibrary(hierarchy, mapper) ? Map.of() : settings,
                text -> findWords(dictionary, filters, text, settings.containsValue(text)),
                approved::isApproved,
                exposedNames,
                mapper.classReads());
    }

    /** Hadoop's own mappers are not sent, and so not rewritten: they would take an alias for the setting's value. */
    private static boolean readsSettingsInLibrary(ClassHierarchy hierarchy, MapperAnalysis mapper) {
        return mapper.reachedMethods().stream()
                .filter(method -> !hierarchy.isJobClass(method.owner()))
                .flatMap(method -> MemberUse.listUses(method).stream())
                .anyMatch(use -> hierarchy.isSubtype(use.owner(), "org/apache/hadoop/conf/Configuration"));
    }

    /** Adds a reason to {@code explanation} only if the check itself fails. */
    Result sealCode(
            ClassHierarchy hierarchy,
            Stage stage,
            @Nullable ClassFile combiner,
            ClassPathProbe classPath,
            JobExplanation.Builder explanation)
            throws IOException {
        JobWiring wiring = stage.wiring();
        MapperAnalysis mapper = stage.mapper();
        RecordingDictionary dictionary;
        CodeRedactor redactor;
        try {
            dictionary = new RecordingDictionary(dictionaries.apply());
            redactor = redactCode(hierarchy, wiring, mapper, stage.settings(), stage.filters(), combiner, dictionary);
        } catch (IOException | AnalyzerException e) {
            Reasons.create("the code check failed: " + e.getMessage(), "submit the job again")
                    .ifPresent(explanation::addReasons);
            return new Result(JobPlan.getDefaultInstance(), List.of());
        }
        List<LabeledConstant> matches = new ArrayList<>(redactor.getLabeledConstants());
        redactor.listKeptNames()
                .forEach((name, position) -> matches.add(new LabeledConstant(
                        Stream.of(name, CAMEL_CASE.matcher(name).replaceAll(" "))
                                .flatMap(text -> findWords(dictionary, stage.filters(), text, false).stream())
                                .distinct()
                                .toList(),
                        position,
                        true,
                        "")));
        for (String constant : stage.columns().records().listConstants()) {
            matches.add(new LabeledConstant(
                    findWords(dictionary, stage.filters(), constant, true),
                    PlacementReason.getDefaultInstance(),
                    true,
                    ""));
        }
        UntrustedCode.Builder code = UntrustedCode.newBuilder();
        Map<String, String> settings = selectSettings(stage, redactor, dictionary, code, matches);
        matches.removeIf(match -> match.words().isEmpty());
        if (matches.stream().anyMatch(LabeledConstant::keepsJobInside)) {
            return new Result(JobPlan.getDefaultInstance(), matches);
        }
        Set<String> sentTexts = CodeConstants.listConstants(redactor.getClassFiles());
        sentTexts.addAll(settings.values());
        stage.ownSettings().forEach(settings::putIfAbsent);
        settings.putAll(stage.columns().createSettings(sentTexts, redactor.getColumnAliases()));
        sentTexts.addAll(redactor.getColumnAliases().keySet());
        Map<String, String> columnSettings = new HashMap<>(stage.columns().createSettings(sentTexts, Map.of()));
        Optional.ofNullable(settings.get(Assumptions.LABEL_COLUMN_SETTING))
                .ifPresent(index -> columnSettings.put(Assumptions.LABEL_COLUMN_SETTING, index));
        wiring.getMapStageSettings()
                .forEach((name, value) -> settings.put(
                        name, hierarchy.isJobClass(value.replace('.', '/')) ? redactor.mapClassName(value) : value));
        code.addAllClasses(redactor.getClassFiles())
                .setMapperTraits((MapperTraits) renameMembers(ParserMethods.removeHashes(mapper.traits()), redactor))
                .addAllTables(stage.tables())
                .setReducerDecomposed(combiner != null);
        code.putAllEnvironment(
                mapper.traits().getCallsDeclaredLibraries()
                        ? ComputeEnvironment.describeAll()
                        : ComputeEnvironment.describe(JobCode.fromUntrustedCode(code.build())));
        settings.forEach((name, value) ->
                code.addSettings(Setting.newBuilder().setName(name).setValue(value)));
        if (!classPath.completeCode(code, redactor.listAliasedTexts())) {
            return new Result(JobPlan.getDefaultInstance(), matches);
        }
        for (Resource resource : code.getResourcesList()) {
            List<String> words = approved.isApprovedName(resource.getName())
                    ? List.of()
                    : dictionary.findValuesInName(resource.getName());
            if (!words.isEmpty()) {
                matches.add(new LabeledConstant(
                        words,
                        PlacementReason.newBuilder()
                                .setClassName(wiring.getMapper())
                                .build(),
                        true,
                        ""));
                return new Result(JobPlan.getDefaultInstance(), matches);
            }
        }
        Set<String> sanitizedIds = new TreeSet<>(stage.tableSanitizedIds());
        sanitizedIds.addAll(classPath.listSourceSanitizedIds());
        Set<String> approvedHashes = new TreeSet<>(Sets.union(classPath.getUsedHashes(), stage.approvedTableHashes()));
        approved.listMatchedHashes().forEach(approvedHashes::add);
        ByteString bytes = code.build().toByteString();
        return new Result(
                JobPlan.newBuilder()
                        .setBlocks(BlockPlan.newBuilder()
                                .putAllColumnSettings(columnSettings)
                                .addAllAliasedTexts(redactor.listAliasedTexts()))
                        .setUntrustedCode(SealedCode.newBuilder()
                                .setCode(bytes)
                                .setCheckedTexts(
                                        dictionary.getCheckedTexts().toBuilder().addAllApprovedHashes(approvedHashes))
                                .addAllTableSanitizedIds(sanitizedIds)
                                .setSeal(provenance.seal(Provenance.Kind.CODE, bytes)))
                        .build(),
                matches);
    }

    /**
     * Returns the values to send, and adds the other names that the mapper may read to {@code code}. A labeled name stays
     * inside with all that share its prefix, so the rows that read one of those are deferred.
     */
    private static Map<String, String> selectSettings(
            Stage stage,
            CodeRedactor redactor,
            Dictionary dictionary,
            UntrustedCode.Builder code,
            List<LabeledConstant> matches) {
        MapperAnalysis mapper = stage.mapper();
        Set<String> names = new TreeSet<>(mapper.settingNames().keySet());
        names.addAll(stage.settings().keySet());
        Function<String, List<String>> findNameWords = name -> SettingsCheck.isMapperParameter(name)
                ? dictionary.findValuesInName(name)
                : findWords(dictionary, stage.filters(), name, true);
        Set<String> prefixes = new TreeSet<>();
        mapper.settingPrefixes().forEach((prefix, position) -> {
            List<String> words = Stream.concat(
                            Stream.of(prefix), names.stream().filter(name -> name.startsWith(prefix.trim())))
                    .flatMap(name -> findNameWords.apply(name).stream())
                    .distinct()
                    .toList();
            if (!prefix.equals(MapperAnalysis.ANY_VARIABLE)) {
                matches.add(new LabeledConstant(words, position, false, ""));
                if (words.isEmpty()) {
                    prefixes.add(prefix.trim());
                }
            }
        });
        prefixes.stream()
                .filter(prefix -> !SettingsCheck.mayNamePlatformSetting(prefix))
                .forEach(code::addSettingPrefixes);
        Map<String, String> settings = new TreeMap<>();
        Set<String> unsetNames = new TreeSet<>();
        for (String name : names) {
            boolean hasSentPrefix = prefixes.stream().anyMatch(name::startsWith);
            if (!hasSentPrefix && !mapper.settingNames().containsKey(name)) {
                continue;
            }
            PlacementReason position = mapper.settingNames().getOrDefault(name, PlacementReason.getDefaultInstance());
            List<String> sentNames = new ArrayList<>(redactor.listSettingNames(
                    name, hasSentPrefix || stage.computedNames().contains(name)));
            if (sentNames.contains(name) && !findNameWords.apply(name).isEmpty()) {
                sentNames.remove(name);
                matches.add(new LabeledConstant(findNameWords.apply(name), position, false, ""));
            }
            if (!(stage.settings().get(name) instanceof String value)) {
                unsetNames.addAll(sentNames);
                continue;
            }
            Optional<String> alias = redactor.findSettingAlias(name, value);
            matches.add(new LabeledConstant(
                    findWords(dictionary, stage.filters(), value, true),
                    position,
                    alias.isEmpty(),
                    alias.isEmpty() ? "" : value));
            sentNames.forEach(sentName -> settings.put(sentName, alias.orElse(value)));
        }
        if (mapper.traits().getReadsFiles()) {
            unsetNames.addAll(SetupProbe.CACHE_SETTINGS);
        }
        code.addAllUnsetSettingNames(unsetNames);
        return settings;
    }

    /** Searches {@code text} as it is, and as a format string or a regular expression spells it. */
    private static List<String> findWords(Dictionary dictionary, Filters filters, String text, boolean isSetting) {
        List<String> words = findPlainWords(dictionary, filters, text, isSetting);
        if (!words.isEmpty()) {
            return words;
        }
        Set<String> spellings = PatternSpellings.listSpellings(text);
        if (spellings == null) {
            return List.of(text);
        }
        return Stream.concat(Stream.of(DIRECTIVE.matcher(text).replaceAll(" ")), spellings.stream())
                .filter(spelling -> !spelling.equals(text))
                .flatMap(spelling -> findPlainWords(dictionary, filters, spelling, isSetting).stream())
                .distinct()
                .toList();
    }

    private static List<String> findPlainWords(Dictionary dictionary, Filters filters, String text, boolean isSetting) {
        if (filters.operands().containsKey(text)) {
            return List.of(text);
        }
        List<String> quotedOperands = filters.operands().keySet().stream()
                .filter(operand -> quotesOperand(text, operand))
                .sorted()
                .toList();
        if (!quotedOperands.isEmpty()) {
            return quotedOperands;
        }
        if (isLiteral(text) || ZONE_IDS.contains(text)) {
            return List.of();
        }
        // Each date that bounds a report is someone's birth date, so it is not matched with the common values.
        if (filters.testedTexts().contains(text) && DATE.matcher(text).matches()) {
            return dictionary.findValuesInName(text);
        }
        return isSetting ? dictionary.findValuesInSetting(text) : dictionary.findValuesInConstant(text);
    }

    /** A text that only stands for a missing or Boolean value says nothing of a record. */
    static boolean isLiteral(String text) {
        return LITERALS.contains(text.toLowerCase(Locale.ROOT)) || FilterCheck.isMissingValueMarker(text);
    }

    /** A label or a message that repeats an operand would show it as well as the operand itself. */
    private static boolean quotesOperand(String text, String operand) {
        return operand.length() >= MIN_QUOTED_OPERAND_LENGTH
                && Pattern.compile("(?iU)(?<!\\p{Alnum})" + Pattern.quote(operand) + "(?!\\p{Alnum})")
                        .matcher(text)
                        .find();
    }

    /** Adds the words of {@code match} and its reason; {@code keepsJobInside} is false if it only defers some rows. */
    static void describeMatch(
            LabeledConstant match,
            boolean keepsJobInside,
            Map<String, PlacementReason> filterOperands,
            JobExplanation.Builder explanation) {
        PlacementReason position = match.position();
        if (filterOperands.get(match.words().getFirst()) instanceof PlacementReason filter) {
            if (!explanation.getReasonsList().contains(filter)) {
                explanation.addReasons(filter);
            }
            return;
        }
        String location = position.getClassName().isEmpty()
                ? "a setting"
                : position.getClassName()
                        + (position.getMethodName().isEmpty() ? "" : "." + position.getMethodName())
                        + (position.getLine() > 0 ? ":" + position.getLine() : "");
        match.words()
                .forEach(word -> explanation.addLabeledWords(
                        LabeledWord.newBuilder().setWord(word).setLocation(location)));
        Reasons.createAt(
                        position,
                        keepsJobInside
                                ? "a constant, name or setting that every row needs contains a labeled value"
                                : "a constant contains a labeled value, so the rows that reach it stay inside",
                        SUGGESTION)
                .filter(reason -> !explanation.getReasonsList().contains(reason))
                .ifPresent(explanation::addReasons);
    }

    /** Renames the classes and members in the traits. Any other string field is an error, so that none leaves unchecked. */
    private static Message renameMembers(Message message, CodeRedactor redactor) {
        Message.Builder renamed = message.newBuilderForType();
        message.getAllFields().forEach((field, value) -> {
            if (value instanceof List<?> elements) {
                elements.forEach(
                        element -> renamed.addRepeatedField(field, renameValue(message, field, element, redactor)));
            } else {
                renamed.setField(field, renameValue(message, field, value, redactor));
            }
        });
        return renamed.build();
    }

    private static Object renameValue(Message owner, FieldDescriptor field, Object value, CodeRedactor redactor) {
        if (!(value instanceof String text)) {
            return value instanceof Message nested ? renameMembers(nested, redactor) : value;
        }
        return switch (field.getName()) {
            case "input_format" -> text;
            case "class_name" -> redactor.mapClassName(text);
            case "field_name", "method_name" ->
                redactor.mapMemberName(
                        (String) owner.getField(owner.getDescriptorForType().findFieldByName("class_name")), text);
            case "descriptor", "method_descriptor" -> redactor.mapDescriptor(text);
            default -> throw new IllegalStateException("The code check has no rule for " + field.getFullName());
        };
    }
}
