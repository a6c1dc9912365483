package dev.cordon.trusted.plan;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import dev.cordon.analysis.JobCode;
import dev.cordon.analysis.closure.CodeConstants;
import dev.cordon.analysis.filter.CoverageProbes;
import dev.cordon.analysis.filter.Emission;
import dev.cordon.analysis.filter.FlowCache;
import dev.cordon.analysis.filter.InputFlow;
import dev.cordon.analysis.filter.Origin;
import dev.cordon.analysis.filter.TrapCoverage;
import dev.cordon.analysis.mapper.AnalysisStore;
import dev.cordon.analysis.mapper.MapperAnalysis;
import dev.cordon.analysis.reducer.ReducerAnalysis;
import dev.cordon.bytecode.MemberUse;
import dev.cordon.format.BlockView;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.ColumnClass;
import dev.cordon.protocol.files.Table;
import dev.cordon.protocol.files.TableColumn;
import dev.cordon.protocol.job.PlacementReason;
import dev.cordon.protocol.residue.Assumption;
import dev.cordon.runtime.hadoop.LoadedJob;
import dev.cordon.runtime.input.InputAdapter;
import dev.cordon.runtime.map.BasicBlockCoverage;
import dev.cordon.runtime.symbolic.term.Assumptions;
import dev.cordon.runtime.symbolic.term.DeferralTrace;
import dev.cordon.trusted.plan.record.RecordInputs;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.util.functional.CallableRaisingIOE;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;

/**
 * Finds the operands of one mapper's comparisons whose column {@link FilterCheck} cannot name. Each counts as a filter on a
 * sensitive column, unless a run on sanitized rows makes the comparison without needing such a column, or those rows show
 * the operand anyway.
 */
final class FilterSearch {
    /** The parts of a regular expression or a format that spell no value. */
    private static final Pattern SYNTAX = Pattern.compile(
            "\\\\[pP]\\{\\w+}|\\\\u\\p{XDigit}{4}|\\\\.|\\{[\\d,]+}|\\(\\?(<\\w+>|[a-zA-Z-]+[:)])|[aA]-[zZfF]|0-9|%[\\d.,$-]*[sdfn]");

    /** Its small indexes spell no value. */
    private static final Pattern JSON_POINTER = Pattern.compile("(?:/[A-Za-z]\\w*+(?:/\\d(?!\\w))?+)++");

    private static final Pattern MEMBER_LOOKUP = Pattern.compile("(get|has|opt|find|required).*|path|at|containsKey");
    private static final Pattern HEADER_TEST = Pattern.compile("(equals|startsWith|endsWith)(IgnoreCase)?");

    private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{N}]+");
    private static final Pattern NUMBER = Pattern.compile("-?\\d+(\\.\\d+)?");
    private static final Splitter NAME_SEPARATOR =
            Splitter.on(CharMatcher.anyOf(" ,;|\t")).omitEmptyStrings();
    private static final Pattern COLUMN_NAME = Pattern.compile("(?!.*\\d{3})[a-z]{2}[a-z\\d_]*");
    private static final int MIN_HEADER_NAMES = 4;
    private static final BigDecimal MIN_NON_ASCII_CODE = BigDecimal.valueOf(128);
    /** A shorter word is the start of too many others. */
    private static final int MIN_PREFIX_LENGTH = 4;
    /** A field that is longer than an operand by more than this does not count as equal to it. */
    private static final int MAX_PUNCTUATION_LENGTH = 256;

    private final AnalysisStore store;
    private final JobCode code;
    private final MapperAnalysis mapper;
    /** The comparisons that only the replay of this mapper's prefix, or the code behind a trap, makes. No probe reaches them. */
    private final List<InputFlow.Operand> replayedOperands = new ArrayList<>();

    /** The constants of the derived combiner, at each call that emits a value which may hold a sensitive field. */
    private final Set<InputFlow.Operand> combinerOperands = new HashSet<>();

    /** Of the mapper, its replay and the code behind its traps. */
    private final Set<InputFlow.Operand> selectors = new LinkedHashSet<>();

    private final JobConf configuration;
    private final List<Table> tables;

    /** Null unless the mapper reads a typed input format. */
    private final @Nullable RecordInputs records;
    /** The settings that a setup which computes names has read. */
    private final Set<String> computedNames = new HashSet<>();

    private final ColumnNames columnNames;
    private final ColumnNames sensitiveNames;
    /** The operands that the probed rows show. */
    private final Set<String> visibleTexts = new HashSet<>();
    /** The texts that a run has compared with a sensitive column, and those that it has searched for in one. */
    private final Set<String> comparedTexts = new HashSet<>();

    private final Set<String> searchedTexts = new HashSet<>();
    /** A probed row has needed a sensitive field itself, so a run says nothing of what the mapper compares that with. */
    private boolean needsSensitiveField;

    private InputFlow.@Nullable Result unprobedFlow;
    private InputFlow.@Nullable Result probedFlow;

    /** {@code code} has the hierarchy of {@code mapper}. */
    FilterSearch(JobCode code, MapperAnalysis mapper, MapperInputs inputs, AnalysisStore store) {
        this.store = store;
        this.code = code;
        this.mapper = mapper;
        configuration = inputs.wiring().configuration();
        tables = inputs.listTables();
        records = inputs.wiring().readsRecords() ? inputs.records() : null;
        columnNames = new ColumnNames(tables, _ -> true);
        sensitiveNames = new ColumnNames(tables, FilterSearch::isSensitive);
    }

    /** Adds the settings that a run of setup has read, if it computes names. */
    void addComputedNames(Set<String> names) {
        computedNames.addAll(names);
    }

    /** Call if the mapper is the prefix of {@code whole}, since it may still hold what the replay compares fields with. */
    void addReplayedOperands(MapperAnalysis whole) {
        Function<InputFlow.Operand, List<Object>> identify = operand ->
                List.of(operand.origin(), operand.method().owner(), MemberUse.getLine(operand.instruction()));
        Set<List<Object>> ownOperands =
                listOperands(mapper, getUnprobedFlow()).stream().map(identify).collect(Collectors.toSet());
        listOperands(whole, analyzeFlow(whole, _ -> false)).stream()
                .filter(operand -> !ownOperands.contains(identify.apply(operand)))
                .forEach(replayedOperands::add);
    }

    /** Adds the comparisons that involve code behind a trap, since the code before it may still hold their operands. */
    void addTrappedOperands(MapperAnalysis unmodified) {
        Set<AbstractInsnNode> removed = TrapCoverage.findRemovedInstructions(unmodified, mapper);
        if (!removed.isEmpty()) {
            listOperands(unmodified, analyzeFlow(unmodified, instruction -> !removed.contains(instruction))).stream()
                    .filter(operand -> !operand.isProbed())
                    .forEach(replayedOperands::add);
        }
    }

    /**
     * Adds the constants of {@code combiner}. No probe shows which part of a value it compares, so the tag of a join counts
     * too.
     */
    void addCombinerOperands(ReducerAnalysis.Decomposed combiner) {
        for (Emission emission : Iterables.filter(getUnprobedFlow().emissions(), Emission::mayBeSensitive)) {
            for (ReducerAnalysis.Operand operand : combiner.operands()) {
                combinerOperands.add(new InputFlow.Operand(
                        new Origin.Constant(operand.value()),
                        emission.method(),
                        emission.instruction(),
                        operand.value() instanceof Number,
                        operand.isOrdering(),
                        emission.isSensitive(),
                        false,
                        false));
            }
        }
    }

    /** Returns the constants and values of settings that the mapper parses, or compares with anything. */
    Set<String> listTestedTexts() {
        Set<String> texts = new HashSet<>();
        getUnprobedFlow().testedOrigins().forEach(origin -> texts.addAll(listTexts(origin)));
        return texts;
    }

    /** Returns the texts that stay inside if the job has any filter on a sensitive column, since they may select it. */
    Map<String, PlacementReason> listSelectors() {
        var _ = getUnprobedFlow();
        Map<String, PlacementReason> texts = new TreeMap<>();
        for (InputFlow.Operand selector : selectors) {
            for (String text : listTexts(selector.origin())) {
                if (NUMBER.matcher(text).matches()
                        ? mayBeCode(text, selector)
                        : maySpellValue(text, selector) && !isHeaderOfJoinedTable(selector.origin())) {
                    texts.putIfAbsent(
                            text,
                            createReason(
                                    selector,
                                    "this test may select a filter on a sensitive column",
                                    "select the filter's operands in the driver, and pass only them in a setting"));
                }
            }
        }
        return texts;
    }

    /** Returns a filter on a known sensitive column whose operand no alias or trap can replace, as in {@code score == 3}. */
    Optional<PlacementReason> findImplicitOperand() {
        return listOperands(mapper, Objects.requireNonNullElseGet(probedFlow, this::getUnprobedFlow)).stream()
                .filter(operand -> operand.isSensitive() && operand.isParsed() && isImplicitConstant(operand))
                .filter(operand -> needsSensitiveField || !showsColumn(operand))
                // The engine's own encoding of a replayed step compares no operand of the job.
                .filter(operand -> !operand.method().owner().startsWith("cordon/replay/"))
                .findFirst()
                .map(this::describeOperand);
    }

    /** Returns the operands of a mapper that cannot be run. */
    Map<String, PlacementReason> listOperands() {
        return selectOperands(listOperands(mapper, getUnprobedFlow()));
    }

    /** Probes blocks until no operand is left, and returns those that are. */
    Map<String, PlacementReason> probeOperands(
            MapperProbe probe, CallableRaisingIOE<List<Block>> sampledBlocks, Function<JobCode, LoadedJob> loader)
            throws IOException {
        Map<String, PlacementReason> candidates = listOperands();
        if (candidates.isEmpty() && findImplicitOperand().isEmpty()) {
            return candidates;
        }
        // A run shows only the columns of its own table.
        needsSensitiveField = tables.stream()
                        .map(FilterSearch::listSensitiveColumns)
                        .distinct()
                        .count()
                > 1;
        CoverageProbes probes = new CoverageProbes(code, mapper.reachedMethods());
        LoadedJob job = loader.apply(probes.instrumentCode());
        BitSet reachedBlocks = new BitSet();
        Map<String, PlacementReason> operands = candidates;
        for (Block block : sampledBlocks.apply()) {
            BasicBlockCoverage.takeBlocks();
            MapperProbe.Sample sample = probe.sampleBlock(job, block);
            BitSet blocks = BasicBlockCoverage.takeBlocks();
            if (sample.trace() instanceof DeferralTrace trace) {
                reachedBlocks.or(blocks);
                addTrace(trace, candidates.keySet());
                needsSensitiveField = needsSensitiveField || hasShiftingParser(job, trace);
            }
            probedFlow = reachedBlocks.isEmpty()
                    ? getUnprobedFlow()
                    : analyzeFlow(mapper, probes.selectInstructions(reachedBlocks));
            List<InputFlow.Operand> flow = listOperands(mapper, probedFlow);
            findVisibleTexts(selectOperands(flow).keySet(), sample);
            operands = selectOperands(flow);
            if (comparedTexts.containsAll(operands.keySet())
                    && findImplicitOperand().isEmpty()) {
                break;
            }
        }
        return operands;
    }

    /** Such a parser is mapped inside in the rows that it misreads, but its caller's operands then meet another column. */
    private boolean hasShiftingParser(LoadedJob job, DeferralTrace trace) {
        if (trace.listParsers().isEmpty()) {
            return false;
        }
        Set<String> texts = new TreeSet<>();
        mapper.reachedMethods().forEach(method -> texts.addAll(CodeConstants.listConstants(method.node())));
        listSettingNames().forEach(name -> texts.addAll(configuration.getTrimmedStringCollection(name)));
        return MapperProbe.runJobCode(
                        job, () -> trace.listParsers().stream().anyMatch(parser -> parser.movesSensitiveField(texts)))
                .orElse(true);
    }

    /** Answers the flow's questions. */
    private final class TableSchema implements InputFlow.Schema {
        @Override
        public Set<Origin.Marker> classifyColumn(String selector) {
            if (records != null) {
                return records.selectsColumn(selector, FilterSearch::isSensitive)
                        .map(isSensitive -> isSensitive
                                ? Set.of(Origin.Marker.UNRESOLVED, Origin.Marker.SENSITIVE)
                                : Set.<Origin.Marker>of())
                        .orElse(Set.of(Origin.Marker.UNRESOLVED));
            }
            Set<Origin.Marker> markers = EnumSet.noneOf(Origin.Marker.class);
            for (Table table : tables) {
                int[] indexes = IntStream.range(0, table.getColumnsCount())
                        .filter(index -> FilterCheck.selectsColumn(selector, table, index))
                        .toArray();
                if (IntStream.of(indexes).mapToObj(table::getColumns).anyMatch(FilterSearch::isSensitive)) {
                    markers.addAll(List.of(Origin.Marker.UNRESOLVED, Origin.Marker.SENSITIVE));
                } else if (indexes.length == 0 && mayShowWholeJsonLines(table)) {
                    markers.addAll(List.of(Origin.Marker.UNRESOLVED, Origin.Marker.ROW_SELECTED));
                } else if (indexes.length == 0
                        || hasFieldKey()
                        || table.getColumnsList().stream().anyMatch(column -> column.getDepth() > 0)) {
                    // A member of a nested object may have the name of a column.
                    markers.add(Origin.Marker.UNRESOLVED);
                }
            }
            return markers;
        }

        @Override
        public boolean hasFieldKey() {
            return new JobWiring(configuration).hasAdapter(InputAdapter.KEY_VALUES);
        }

        @Override
        public boolean isDelimiter(String regex) {
            // A lookahead may test the next field.
            return records == null
                    && columnNames.consistsOfNames(listWords(regex))
                    && tables.stream()
                            .map(Table::getDelimiter)
                            .allMatch(delimiter -> !delimiter.isEmpty()
                                    && regex.replace("\\t", "\t")
                                            .matches("(?s)(\\\\s\\*)?\\\\?" + Pattern.quote(delimiter)
                                                    + "(\\\\s\\*|\\(\\?=.*)?"));
        }

        @Override
        public boolean shufflesKeys() {
            return new JobWiring(configuration).hasReducer();
        }

        @Override
        public boolean mayHaveRecordInKey() {
            return records != null;
        }

        @Override
        public @Nullable String findSetting(String name) {
            return configuration.get(name);
        }
    }

    /** Setup sees no record, although it may share a parser with the code that does. */
    private static List<InputFlow.Operand> listOperands(MapperAnalysis analysis, InputFlow.Result flow) {
        return flow.operands().stream()
                .filter(operand -> analysis.laterMethods().contains(operand.method()))
                .toList();
    }

    private InputFlow.Result getUnprobedFlow() {
        if (unprobedFlow == null) {
            unprobedFlow = analyzeFlow(mapper, _ -> false);
        }
        return unprobedFlow;
    }

    private InputFlow.Result analyzeFlow(MapperAnalysis analysis, Predicate<AbstractInsnNode> isProbed) {
        try {
            InputFlow.Result flow = FlowCache.analyzeMethods(store, code, analysis, new TableSchema(), isProbed);
            selectors.addAll(flow.selectors());
            return flow;
        } catch (AnalyzerException e) {
            throw new IllegalStateException("The mapper's analysis has interpreted the same methods", e);
        }
    }

    private static BitSet listSensitiveColumns(Table table) {
        BitSet indexes = new BitSet();
        for (int index = 0; index < table.getColumnsCount(); index++) {
            indexes.set(index, isSensitive(table.getColumns(index)));
        }
        return indexes;
    }

    private static boolean isSensitive(TableColumn column) {
        return column.getColumnClass() == ColumnClass.COLUMN_CLASS_SENSITIVE && !column.getHoldsLabels();
    }

    /**
     * A member of JSON Lines that is no column is sensitive. A probe that reads one needs the whole line, which is deferred
     * unless that row has nothing to withhold.
     */
    private static boolean mayShowWholeJsonLines(Table table) {
        return table.getFormat().equals("jsonl") && listSensitiveColumns(table).isEmpty();
    }

    /** Whether {@code operand} may name a member that is no column, and that the probed rows lack. */
    private boolean namesUnlistedMember(InputFlow.Operand operand) {
        return operand.instruction() instanceof MethodInsnNode call
                && MEMBER_LOOKUP.matcher(call.name).matches()
                && listTexts(operand.origin()).stream()
                        .anyMatch(text -> maySpellValue(text, operand) && !visibleTexts.contains(text));
    }

    private void addTrace(DeferralTrace trace, Set<String> candidates) {
        BitSet sensitive = listSensitiveColumns(tables.getFirst());
        needsSensitiveField |= trace.needsContent(
                sensitive::get, position -> isParser(position.getClassName(), position.getMethodName()));
        for (Assumption assumption : trace.listAssumptions()) {
            String text = assumption.getText();
            if (sensitive.get(assumption.getColumnIndex())
                    && !sensitiveNames.consistsOfNames(listWords(text))
                    && !FilterCheck.isIncidental(text, tables.getFirst(), assumption.getColumnIndex())) {
                (Assumptions.comparesField(assumption) ? comparedTexts : searchedTexts).add(text);
                // The mapper has computed this operand from others.
                needsSensitiveField |= !candidates.contains(text);
            }
        }
    }

    private Map<String, PlacementReason> selectOperands(List<InputFlow.Operand> flow) {
        Map<String, PlacementReason> operands = new TreeMap<>();
        boolean mayHideMembers = tables.stream().anyMatch(FilterSearch::mayShowWholeJsonLines);
        if (!mayHideMembers
                && tables.stream().allMatch(table -> listSensitiveColumns(table).isEmpty())) {
            return operands;
        }
        boolean isProbeInconclusive =
                needsSensitiveField || (mayHideMembers && flow.stream().anyMatch(this::namesUnlistedMember));
        for (InputFlow.Operand operand : Iterables.concat(flow, replayedOperands, combinerOperands)) {
            boolean isProbed = showsColumn(operand);
            boolean isNumber = operand.origin() instanceof Origin.Constant(Number _)
                    || (operand.origin() instanceof Origin.Setting setting && setting.isNumber());
            boolean isNumeric = operand.isNumeric() || isNumber;
            for (String text : listTexts(operand.origin())) {
                boolean isVisible = visibleTexts.contains(text) && !operand.isSensitive();
                boolean isUnproven = isProbeInconclusive || searchedTexts.contains(text) || !isProbed;
                // Two texts are also compared as numbers: by their characters, bytes or hash codes.
                if ((comparedTexts.contains(text) || (isUnproven && !isVisible))
                        && ((isNumeric && mayBeCode(text, operand)) || (!isNumber && maySpellValue(text, operand)))) {
                    operands.merge(
                            text,
                            describeOperand(operand),
                            (first, second) -> first.toString().compareTo(second.toString()) < 0 ? first : second);
                }
            }
        }
        return operands;
    }

    private boolean showsColumn(InputFlow.Operand operand) {
        return operand.isProbed()
                && !isParser(
                        operand.method().owner().replace('/', '.'),
                        operand.method().node().name);
    }

    /** A method that splits the line runs on fillers, which shows no column, and defers each row that it may misread. */
    private boolean isParser(String className, String methodName) {
        return mapper.traits().getParsersList().stream()
                .anyMatch(parser -> parser.getClassName().equals(className)
                        && parser.getMethodName().equals(methodName)
                        && !parser.getMethodDescriptor().endsWith(")Ljava/lang/String;"));
    }

    private PlacementReason describeOperand(InputFlow.Operand operand) {
        String subject = combinerOperands.contains(operand)
                ? "the reducer may filter on a sensitive column in the value that is emitted here"
                : "the mapper may filter on a sensitive column here";
        return createReason(
                operand,
                subject,
                "take a public field from the line's split, a CSVRecord or a Row, with a constant or configured index");
    }

    private static PlacementReason createReason(InputFlow.Operand operand, String subject, String suggestion) {
        return Reasons.createAt(
                        PlacementReason.newBuilder()
                                .setClassName(operand.method().owner().replace('/', '.'))
                                .setMethodName(operand.method().node().name)
                                .setLine(MemberUse.getLine(operand.instruction()))
                                .build(),
                        subject + ", and such a filter and its operands stay inside",
                        suggestion)
                .orElseThrow();
    }

    private List<String> listTexts(Origin origin) {
        return switch (origin) {
            case Origin.Constant(Object value) -> List.of(value.toString());
            case Origin.Setting(String name, boolean _) ->
                listSettingNames().stream()
                        .filter(read -> name == null
                                ? computedNames.contains(read)
                                        || !mapper.settingNames().containsKey(read)
                                : read.matches(Pattern.quote(name).replace("\u0001", "\\E.*\\Q")))
                        .map(configuration::get)
                        .filter(Objects::nonNull)
                        .toList();
            case Origin.SettingNames(String prefix) ->
                listSettingNames().stream()
                        .filter(name -> !prefix.isEmpty() && name.startsWith(prefix))
                        .toList();
            default -> List.of();
        };
    }

    private Set<String> listSettingNames() {
        Set<String> names = new TreeSet<>(mapper.settingNames().keySet());
        names.addAll(computedNames);
        for (String prefix : mapper.settingPrefixes().keySet()) {
            if (!prefix.equals(MapperAnalysis.ANY_VARIABLE)) {
                configuration.getPropsWithPrefix(prefix).keySet().forEach(suffix -> names.add(prefix + suffix));
            }
        }
        return names;
    }

    /** False for the codes of punctuation, which are also the usual indexes, and for the bounds of a parser's character classes. */
    private boolean mayBeCode(String text, InputFlow.Operand operand) {
        if (!NUMBER.matcher(text.trim()).matches()) {
            return text.contains(",") && listWords(text).stream().anyMatch(word -> mayBeCode(word, operand));
        }
        BigDecimal number = new BigDecimal(text.trim()).abs().stripTrailingZeros();
        if (number.compareTo(MIN_NON_ASCII_CODE) >= 0 || number.precision() > 2) {
            return true;
        }
        if (operand.isParsed()) {
            return !isImplicitConstant(operand);
        }
        boolean boundsCharacterClass =
                operand.isOrdering() && !operand.isSensitive() && "09AZaz".indexOf(number.intValue()) >= 0;
        return Character.isLetterOrDigit(number.intValue()) && !boundsCharacterClass;
    }

    /** Such a number is an instruction of its own, which no alias or trap replaces. */
    private static boolean isImplicitConstant(InputFlow.Operand operand) {
        return operand.origin() instanceof Origin.Constant(Integer number) && number >= -1 && number <= 5;
    }

    /**
     * False for punctuation, what only marks a missing or Boolean value, and names of columns. A field that is known to be sensitive
     * meets a name only in a lookup or in a test for the header.
     */
    private boolean maySpellValue(String text, InputFlow.Operand operand) {
        String methodName = operand.instruction() instanceof MethodInsnNode call ? call.name : "";
        boolean isLookup = MEMBER_LOOKUP.matcher(methodName).matches();
        List<String> words = listWords(text);
        if (words.stream().allMatch(CodeCheck::isLiteral)
                || FilterCheck.isMissingValueMarker(text)
                || columnNames.spansHeaderFields(text)
                || (isLookup && !operand.isSensitive() && isHeaderOfJoinedTable(operand.origin()))) {
            return false;
        }
        boolean testsSensitiveText = operand.isSensitive() && !isLookup;
        if (testsSensitiveText && !HEADER_TEST.matcher(methodName).matches()) {
            return true;
        }
        ColumnNames names = testsSensitiveText ? sensitiveNames : columnNames;
        return !names.consistsOfNames(words)
                && !(methodName.matches("(starts|ends)With.*") && names.isPartOfFirstName(text));
    }

    /** Whether {@code origin} is a constant list of names, among them a key of the mapper's tables such as patient_id. */
    private boolean isHeaderOfJoinedTable(Origin origin) {
        List<String> names =
                origin instanceof Origin.Constant(String text) ? NAME_SEPARATOR.splitToList(text) : List.of();
        return names.size() >= MIN_HEADER_NAMES
                && names.stream().allMatch(COLUMN_NAME.asMatchPredicate())
                && tables.stream()
                        .flatMap(table -> table.getColumnsList().stream())
                        .anyMatch(column -> column.getName().endsWith("_id") && names.contains(column.getName()));
    }

    private static List<String> listWords(String text) {
        String spelling = JSON_POINTER.matcher(text).matches() ? text.replaceAll("/\\d+", "") : text;
        return WORD.matcher(SYNTAX.matcher(spelling).replaceAll(" ").toLowerCase(Locale.ROOT))
                .results()
                .map(MatchResult::group)
                .toList();
    }

    /** An operand is visible if it is a whole field, or if each of its words is one or is the start of a long word. */
    private void findVisibleTexts(Set<String> texts, MapperProbe.Sample sample) {
        List<String> pending = new ArrayList<>(texts);
        pending.removeIf(
                text -> comparedTexts.contains(text) || NUMBER.matcher(text).matches());
        if (pending.isEmpty()) {
            return;
        }
        Set<String> fields = new HashSet<>();
        Set<String> unseenPrefixes = pending.stream()
                .flatMap(text -> listWords(text).stream())
                .filter(word -> word.length() >= MIN_PREFIX_LENGTH)
                .collect(Collectors.toCollection(HashSet::new));
        int maxOperandLength = pending.stream().mapToInt(String::length).max().orElseThrow();
        for (String field : listVisibleFields(sample)) {
            // Splitting every long text into words would take most of the plan's time.
            if (field.length() <= maxOperandLength + MAX_PUNCTUATION_LENGTH
                    || unseenPrefixes.stream().anyMatch(field.toLowerCase(Locale.ROOT)::contains)) {
                List<String> fieldWords = listWords(field);
                fields.add(String.join(" ", fieldWords));
                TreeSet<String> words = new TreeSet<>(fieldWords);
                unseenPrefixes.removeIf(
                        prefix -> words.ceiling(prefix) instanceof String next && next.startsWith(prefix));
            }
        }
        Predicate<String> isVisible = word -> word.chars().anyMatch(Character::isLetter)
                && (fields.contains(word)
                        || columnNames.consistsOfNames(List.of(word))
                        || (word.length() >= MIN_PREFIX_LENGTH && !unseenPrefixes.contains(word)));
        pending.stream()
                .filter(text -> fields.contains(String.join(" ", listWords(text)))
                        || listWords(text).stream().allMatch(isVisible))
                .forEach(visibleTexts::add);
    }

    private static Set<String> listVisibleFields(MapperProbe.Sample sample) {
        Set<String> fields = new HashSet<>();
        BlockView block = sample.block();
        for (int column = 0; column < block.getColumnCount(); column++) {
            if (!block.getFacts(column).alwaysWithheld()) {
                BitSet rows = (BitSet) sample.rows().clone();
                IntStream.of(block.getWithheldRows(column)).forEach(rows::clear);
                for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
                    fields.add(block.getColumn(column).getString(row));
                }
            }
        }
        return fields;
    }
}
