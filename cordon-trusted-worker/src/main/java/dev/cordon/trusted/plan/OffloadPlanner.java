package dev.cordon.trusted.plan;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.cordon.analysis.JobCode;
import dev.cordon.analysis.closure.CodeRedactor.LabeledConstant;
import dev.cordon.analysis.filter.TrapCoverage;
import dev.cordon.analysis.mapper.AnalysisStore;
import dev.cordon.analysis.mapper.MapperAnalysis;
import dev.cordon.analysis.reducer.ReducerAnalysis.Decomposed;
import dev.cordon.bytecode.ClassHierarchy;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.files.Table;
import dev.cordon.protocol.job.JobExplanation;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.Placement;
import dev.cordon.protocol.job.PlacementReason;
import dev.cordon.protocol.task.JobPlan;
import dev.cordon.protocol.untrusted.DelegateMapper;
import dev.cordon.protocol.untrusted.MapperTraits;
import dev.cordon.protocol.untrusted.UntrustedCode;
import dev.cordon.runtime.hadoop.JobConfigurations;
import dev.cordon.runtime.hadoop.LoadedJob;
import dev.cordon.runtime.job.JobRuntime;
import dev.cordon.runtime.map.LibraryStandIns;
import dev.cordon.runtime.map.SetupFiles;
import dev.cordon.runtime.symbolic.term.Assumptions;
import dev.cordon.storage.FileBlocks;
import dev.cordon.trusted.CacheSources;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.mapred.JobConf;
import org.jspecify.annotations.Nullable;

/** Decides, one by one, which of a job's mappers of blocks may run in the untrusted pool, and seals their code. */
final class OffloadPlanner {
    /** Of one mapper's input: the first block of the first file, and the last block of so many more. */
    private static final int MAX_SAMPLED_FILES = 4;

    private final long jobId;
    private final PlanningFiles files;
    private final AnalysisStore store;
    private final JobSpec spec;
    private final boolean hasDelegates;
    private final JobCode code;
    private final ClassHierarchy hierarchy;
    private final CodeCheck codeCheck;
    private final MapperProbe probe;
    private final SideTables tables;
    /** Those of all mappers, which share the settings that name members. */
    private final List<Table> jsonTables;

    private final JobExplanation.Builder explanation;
    private final List<Candidate> candidates = new ArrayList<>();
    private final Set<String> sentTexts = new HashSet<>();
    /** Those of all the job's mappers, whether or not they leave, since another mapper may hold the same text. */
    private final Map<String, PlacementReason> filterOperands = new HashMap<>();

    /** They become operands as soon as the job has one. */
    private final Map<String, PlacementReason> selectors = new HashMap<>();

    private final CodeCheck.Filters filters;
    /** The mappers that have not run, whose comparisons may all be filters. */
    private final Map<MapperInputs, FilterSearch> unprobedMappers = new IdentityHashMap<>();

    /** The analysis of filters is slow, and a job of which nothing can leave needs none. */
    private final List<Runnable> pendingSearches = new ArrayList<>();

    private boolean rejectsCombiner;
    /** The calls behind traps that the search for filters cannot follow. Any mapper may hold the operands of that code. */
    private final List<PlacementReason> unknownCalls = new ArrayList<>();

    /** A mapper that may leave, unless the code check objects. */
    private record Candidate(int index, MapperInputs inputs, CodeCheck.Stage stage, FirstRows firstRows) {}

    /**
     * What the mapper's own code did with its first rows.
     *
     * @param filters those that only this run has shown, by their operands
     */
    private record FirstRows(int deferredCount, Map<String, PlacementReason> filters) {}

    /** {@code hierarchy} is that of the mappers' analysis, and {@code explanation} receives the reasons. */
    OffloadPlanner(
            long jobId,
            JobSpec spec,
            List<FileEntry> inputs,
            boolean hasDelegates,
            JobCode code,
            ClassHierarchy hierarchy,
            CodeCheck codeCheck,
            MapperProbe probe,
            PlanningFiles files,
            AnalysisStore store,
            JobExplanation.Builder explanation) {
        this.jobId = jobId;
        this.files = files;
        this.store = store;
        filters = new CodeCheck.Filters(filterOperands, new HashSet<>());
        this.spec = spec;
        this.hasDelegates = hasDelegates;
        jsonTables = inputs.stream()
                .map(FileEntry::getTable)
                .filter(table -> table.getFormat().equals("jsonl"))
                .distinct()
                .toList();
        this.code = code;
        this.hierarchy = hierarchy;
        this.codeCheck = codeCheck;
        this.probe = probe;
        this.explanation = explanation;
        tables = new SideTables(jobId, files, sentTexts::contains, codeCheck.getApprovedCode());
    }

    /** Whether the combiner's run-time check failed on the first rows of some mapper. */
    boolean rejectsCombiner() {
        return rejectsCombiner;
    }

    /**
     * Call for each of the job's mappers, before the first is probed. {@code unmodified} is the mapper without its traps.
     * {@code whole} is null unless it is a prefix.
     */
    void addFilters(
            MapperInputs selected, MapperAnalysis analysis, MapperAnalysis unmodified, @Nullable MapperAnalysis whole) {
        var _ = FilterCheck.findFilter(
                analysis, selected.wiring().configuration(), selected.listTables(), filterOperands);
        if (spec.getPlacement() != Placement.PLACEMENT_TRUSTED) {
            pendingSearches.add(() -> {
                FilterSearch search =
                        new FilterSearch(LibraryStandIns.replaceLibraries(code), analysis, selected, store);
                Stream.concat(Stream.of(unmodified), Stream.ofNullable(whole))
                        .flatMap(untrapped -> TrapCoverage.findUnknownCode(hierarchy, untrapped, analysis).stream())
                        .forEach(unknownCalls::add);
                if (unknownCalls.isEmpty()) {
                    search.addTrappedOperands(unmodified);
                    if (whole != null) {
                        search.addReplayedOperands(whole);
                    }
                }
                filters.testedTexts().addAll(search.listTestedTexts());
                search.listSelectors().forEach(selectors::putIfAbsent);
                unprobedMappers.put(selected, search);
            });
        }
    }

    /** Call after {@link #addFilters} for all mappers, before the first is probed. */
    void addCombinerFilters(Decomposed combiner) {
        pendingSearches.add(() -> unprobedMappers.values().forEach(search -> search.addCombinerOperands(combiner)));
    }

    /** Call before any use of {@link #filters} or {@link #unprobedMappers}. */
    private void runPendingSearches() {
        pendingSearches.forEach(Runnable::run);
        pendingSearches.clear();
    }

    /** Runs the mapper with {@code index} on its first sanitized rows, and keeps it as a candidate if nothing objects. */
    void probeMapper(
            int index, MapperInputs selected, MapperAnalysis proven, @Nullable Decomposed combiner, JobCode reducerCode)
            throws IOException {
        JobWiring wiring = selected.wiring();
        JobConf configuration = JobConfigurations.copy(
                wiring.configuration(), wiring.configuration().getClassLoader());
        MapperAnalysis analysis = proven;
        Map<String, String> settings = new HashMap<>();
        Set<String> computedNames = new HashSet<>();
        Map<String, String> cacheSettings = new HashMap<>();
        Map<String, PlacementReason> operands = new HashMap<>();
        boolean isUnfiltered =
                passesCheck(FilterCheck.findFilter(analysis, configuration, selected.listTables(), operands))
                        && passesCheck(findReaderFilter(selected));
        LoadedJob job = new LoadedJob(code, configuration, analysis.traits());
        if (!analysis.setupInputs().equals(MapperAnalysis.SetupInputs.NONE)) {
            runPendingSearches();
            sentTexts.clear();
            tables.forgetPaths();
            List<LabeledConstant> matches = new ArrayList<>();
            sentTexts.addAll(codeCheck.listSentConstants(hierarchy, wiring, analysis, filters, matches));
            sentTexts.addAll(new SettingsCheck(spec, wiring.configuration()).listSendableValues(analysis));
            SetupProbe.Replay replay = new SetupProbe(job, analysis, tables, sentTexts)
                    .probeSetup(explanation::addReasons)
                    .orElse(null);
            if (replay == null) {
                // Setup may look for a labeled name in a file's header.
                matches.forEach(match -> CodeCheck.describeMatch(match, false, filterOperands, explanation));
                return;
            }
            PlacementReason position = Objects.requireNonNullElse(
                    analysis.setupInputs().computedSetting(), PlacementReason.getDefaultInstance());
            analysis = analysis.extend(
                    analysis.traits().toBuilder()
                            .addAllOpenedTables(replay.openedTables())
                            .build(),
                    Maps.asMap(replay.readSettings(), _ -> position));
            if (proven.setupInputs().computedSetting() != null) {
                computedNames.addAll(replay.readSettings());
            }
            replay.overrides().forEach(configuration::set);
            cacheSettings.putAll(replay.cacheSettings());
        }
        if (!wiring.readsRows() && selected.findLabelColumn() >= 0) {
            settings.put(Assumptions.LABEL_COLUMN_SETTING, Integer.toString(selected.findLabelColumn()));
        }
        settings.forEach(configuration::set);
        cacheSettings.forEach(configuration::set);
        cacheSettings.forEach((name, value) ->
                settings.put(hasDelegates ? SetupFiles.qualifyCacheSetting(name, index) : name, value));
        ColumnBinding columns = new ColumnBinding(
                wiring.readsRows() ? selected.listTables() : List.of(), jsonTables, selected.records());
        columns.createSettings(columns.listNames(), Map.of()).forEach(configuration::set);
        job = new LoadedJob(code, configuration, analysis.traits());
        if (analysis.traits().getReadsFiles()) {
            job = SetupFiles.createReplay(job, tables.getTables());
        }

        SettingsCheck check = new SettingsCheck(spec, configuration);
        JobRuntime runtime = new JobRuntime(
                new LoadedJob(
                        reducerCode,
                        JobConfigurations.copy(job.configuration(), configuration.getClassLoader()),
                        job.mapperTraits()),
                job.code(),
                combiner != null);
        FirstRows firstRows = mapFirstRows(selected, runtime, combiner, operands);
        if (spec.getPlacement() != Placement.PLACEMENT_TRUSTED
                && (hasDelegates || (firstRows != null && isUnfiltered))) {
            isUnfiltered &= passesCheck(searchFilters(selected, analysis, computedNames, configuration));
        }
        if (firstRows != null
                && isUnfiltered
                && spec.getPlacement() != Placement.PLACEMENT_TRUSTED
                && passesCheck(findUnenforcedRead(wiring, analysis))
                && passesCheck(check.findRefusalReason(analysis, listWiringSettings(selected)))) {
            candidates.add(new Candidate(
                    index,
                    selected,
                    new CodeCheck.Stage(
                            wiring,
                            analysis,
                            check.getValues(),
                            computedNames,
                            settings,
                            columns,
                            filters,
                            List.of(),
                            Set.of(),
                            Set.of()),
                    firstRows));
        }
    }

    private Set<String> listWiringSettings(MapperInputs selected) {
        Set<String> names =
                new TreeSet<>(selected.wiring().getMapStageSettings().keySet());
        spec.getWithheldSettingsList().stream()
                .filter(selected.records()::readsSetting)
                .forEach(names::add);
        return names;
    }

    /** All mappers of a job get the same plans of typed tables, so a filter in one keeps all inside. */
    private static Optional<PlacementReason> findReaderFilter(MapperInputs selected) {
        return selected.records()
                .findSensitiveFilter()
                .flatMap(column -> Reasons.create(
                        "the filter predicate tests the sensitive column " + column
                                + ", and such a filter and its operands stay inside",
                        "emit the column in the key, and filter in the reducer"));
    }

    /** Only the mapper's configuration defers a read that the plan does not list; an output class gets the runtime's. */
    private Optional<PlacementReason> findUnenforcedRead(JobWiring wiring, MapperAnalysis analysis) {
        boolean isConfigured = Stream.of(wiring.getKeyClass(), wiring.getValueClass())
                .flatMap(name -> hierarchy.getSupertypes(name.replace('.', '/')).stream())
                .anyMatch(type -> type.matches("org/apache/hadoop/(conf/|mapred/Job)Configurable"));
        return analysis.settingPrefixes().values().stream()
                .filter(_ -> isConfigured)
                .findFirst()
                .flatMap(position -> Reasons.createAt(
                        position,
                        "a map output class is Configurable, and the code computes the name or the default value of a setting",
                        "use constant names and default values"));
    }

    /** Adds the operands of the mapper, and returns a filter whose operand would leave with it. */
    private Optional<PlacementReason> searchFilters(
            MapperInputs selected, MapperAnalysis analysis, Set<String> computedNames, JobConf configuration)
            throws IOException {
        runPendingSearches();
        FilterSearch search = Objects.requireNonNull(unprobedMappers.remove(selected));
        if (!computedNames.isEmpty()) {
            search.addComputedNames(computedNames);
            filters.testedTexts().addAll(search.listTestedTexts());
            search.listSelectors().forEach(selectors::putIfAbsent);
        }
        // With mutable statics, the run has a class loader of its own, and so covers the static initializers.
        MapperTraits traits =
                analysis.traits().toBuilder().setHasMutableStatics(true).build();
        search.probeOperands(probe, () -> selectBlocks(selected), instrumented -> {
                    LoadedJob job = new LoadedJob(instrumented, configuration, traits);
                    return traits.getReadsFiles() ? SetupFiles.createReplay(job, tables.getTables()) : job;
                })
                .forEach(filterOperands::putIfAbsent);
        return search.findImplicitOperand();
    }

    /** The rows that a report selects are often the newest. */
    private List<Block> selectBlocks(MapperInputs selected) throws IOException {
        FileEntry first = findFirstInput(selected);
        if (first == null) {
            return List.of();
        }
        SequencedSet<Block> blocks = new LinkedHashSet<>(List.of(first.getBlocks(0)));
        List<FileEntry> inputs = selected.files();
        for (int step = MAX_SAMPLED_FILES; step > 0; step--) {
            FileEntry input = inputs.get((inputs.size() - 1) * step / MAX_SAMPLED_FILES);
            if (input.getLength() > first.getBlocks(0).getLength() || !input.equals(first)) {
                try {
                    FileEntry stored = files.getFile(jobId, input.getPath());
                    List<Block> mapBlocks = FileBlocks.listMapBlocks(stored);
                    if (stored.getVersion() == input.getVersion() && !mapBlocks.isEmpty()) {
                        blocks.add(mapBlocks.getLast());
                    }
                } catch (FileNotFoundException _) {
                    // An explanation pins no version, and fewer rows only keep more inside.
                }
            }
        }
        return List.copyOf(blocks);
    }

    boolean hasCandidates() {
        return !candidates.isEmpty();
    }

    /**
     * Adds the code of the candidates that pass the code check to {@code plan}, and returns their indexes.
     *
     * @param delegates empty for a job with one mapper
     */
    Set<Integer> sealCode(List<DelegateMapper> delegates, @Nullable Decomposed combiner, JobPlan.Builder plan)
            throws IOException {
        List<Candidate> accepted = new ArrayList<>();
        JobPlan sealed = JobPlan.getDefaultInstance();
        runPendingSearches();
        if (!unknownCalls.isEmpty()) {
            PlacementReason call = unknownCalls.getFirst();
            passesCheck(Reasons.createAt(
                    call,
                    "the code behind a trap may filter on a sensitive column, and " + call.getMessage(),
                    "move the unproven operation and the code after it to the reducer"));
            return Set.of();
        }
        unprobedMappers.values().forEach(search -> search.listOperands().forEach(filterOperands::putIfAbsent));
        JobExplanation earlierReasons = explanation.build();
        int operandCount;
        // The check of one mapper may find an operand that an earlier one holds.
        do {
            operandCount = filterOperands.size();
            accepted.clear();
            explanation.clear().mergeFrom(earlierReasons);
            for (Candidate candidate : candidates) {
                if (passesCheck(findConflict(candidate, accepted))
                        && checkCandidate(candidate, delegates, combiner) instanceof CodeCheck.Result alone) {
                    accepted.add(candidate);
                    sealed = alone.plan();
                }
            }
        } while (candidates.size() > 1 && filterOperands.size() > operandCount);
        plan.mergeFrom(
                accepted.size() > 1
                        ? sealCandidates(accepted, delegates, combiner).plan()
                        : sealed);
        if (plan.hasUntrustedCode()) {
            plan.setRedactedCode(plan.getUntrustedCode().getCode());
        }
        return plan.hasUntrustedCode() ? accepted.stream().map(Candidate::index).collect(Collectors.toSet()) : Set.of();
    }

    /** Mappers share the sent settings, but each has its own name for a file. */
    private static Optional<PlacementReason> findConflict(Candidate candidate, List<Candidate> accepted) {
        return accepted.stream()
                .flatMap(other -> Maps.difference(
                        candidate.stage().settings(), other.stage().settings())
                        .entriesDiffering()
                        .keySet()
                        .stream())
                .findFirst()
                .flatMap(name -> Reasons.createAt(
                        locateMapper(candidate.inputs()),
                        "another mapper needs a different part of the path in the setting " + name,
                        "give each mapper a setting of its own"));
    }

    /** Seals the code of {@code candidate} alone. Returns null if that maps none of the first rows, or shows an operand. */
    private CodeCheck.@Nullable Result checkCandidate(
            Candidate candidate, List<DelegateMapper> delegates, @Nullable Decomposed combiner) throws IOException {
        Map<String, PlacementReason> assumed = candidate.firstRows().filters();
        FileEntry input = findFirstInput(candidate.inputs());
        while (true) {
            assumed.forEach(filterOperands::putIfAbsent);
            if (!filterOperands.isEmpty()) {
                selectors.forEach(filterOperands::putIfAbsent);
            }
            CodeCheck.Result result = sealCandidates(List.of(candidate), delegates, combiner);
            // An operand that is no constant and no setting was computed from some that would leave.
            for (Map.Entry<String, PlacementReason> filter : assumed.entrySet()) {
                if (result.matches().stream().noneMatch(match -> match.words().contains(filter.getKey()))) {
                    explanation.addReasons(filter.getValue());
                    return null;
                }
            }
            boolean isSealed = result.plan().hasUntrustedCode();
            // A read of a setting that the plan cannot list may fail the setup.
            boolean isComplete = result.matches().isEmpty()
                    && candidate.stage().mapper().settingPrefixes().isEmpty();
            if (!isSealed || input == null || isComplete) {
                result.matches()
                        .forEach(match ->
                                CodeCheck.describeMatch(match, match.keepsJobInside(), filterOperands, explanation));
                return isSealed ? result : null;
            }
            MapperProbe.SealedOutcome outcome = probe.runSealedCode(
                            UntrustedCode.parseFrom(
                                    result.plan().getUntrustedCode().getCode()),
                            candidate.index(),
                            input.getBlocks(0))
                    .orElse(null);
            // The code behind a filter may hold another one.
            assumed = FilterCheck.listAssumedFilters(
                    outcome == null ? List.of() : outcome.assumptions(),
                    _ -> locateMapper(candidate.inputs()),
                    candidate.stage().wiring().configuration(),
                    input.getTable());
            if (filterOperands.keySet().containsAll(assumed.keySet())) {
                if (outcome == null && result.matches().isEmpty()) {
                    passesCheck(Reasons.createAt(
                            locateMapper(candidate.inputs()),
                            "the mapper fails on its first rows with only the settings that may leave",
                            "read only the job's own settings, and use no variable in a default value"));
                }
                explanation.addAllReasons(assumed.values());
                describeMatches(candidate, result.matches(), outcome);
                return outcome != null && assumed.isEmpty() ? result : null;
            }
        }
    }

    /** Leaves out the names of columns if their aliases defer none of the first rows. */
    private void describeMatches(
            Candidate candidate, List<LabeledConstant> matches, MapperProbe.@Nullable SealedOutcome outcome) {
        boolean defersMore = outcome == null
                || outcome.deferredRowCount() > candidate.firstRows().deferredCount();
        for (LabeledConstant match : matches) {
            if (defersMore || !candidate.stage().columns().isName(match.aliasedText())) {
                CodeCheck.describeMatch(match, outcome == null, filterOperands, explanation);
            }
        }
    }

    private CodeCheck.Result sealCandidates(
            List<Candidate> sent, List<DelegateMapper> delegates, @Nullable Decomposed combiner) throws IOException {
        Map<Integer, Block> probedBlocks = new TreeMap<>();
        List<DelegateMapper> sentDelegates =
                new ArrayList<>(Collections.nCopies(delegates.size(), DelegateMapper.getDefaultInstance()));
        List<ByteString> sentTables =
                new ArrayList<>(Collections.nCopies(tables.getTables().size(), ByteString.EMPTY));
        Map<String, String> settings = new HashMap<>();
        Map<String, String> ownSettings = new HashMap<>();
        Set<String> computedNames = new HashSet<>();
        Set<String> tableSanitizedIds = new TreeSet<>();
        for (Candidate candidate : sent) {
            MapperTraits traits = candidate.stage().mapper().traits();
            if (ClassPathProbe.isNeeded(traits) && findReleasedBlock(candidate.inputs()) instanceof Block block) {
                probedBlocks.put(candidate.index(), block);
            }
            settings.putAll(candidate.stage().settings());
            ownSettings.putAll(candidate.stage().ownSettings());
            computedNames.addAll(candidate.stage().computedNames());
            traits.getOpenedTablesList().stream().filter(index -> index >= 0).forEach(index -> {
                sentTables.set(index, tables.getTables().get(index));
                tableSanitizedIds.addAll(tables.listSanitizedIds(index));
            });
            if (!delegates.isEmpty()) {
                sentDelegates.set(
                        candidate.index(),
                        delegates.get(candidate.index()).toBuilder()
                                .setTraits(traits)
                                .setMapsUntrusted(true)
                                .build());
            }
        }
        MapperAnalysis mapper = MapperAnalysis.merge(
                sent.stream().map(candidate -> candidate.stage().mapper()).toList(), sentDelegates);
        CodeCheck.Stage first = sent.getFirst().stage();
        return codeCheck.sealCode(
                hierarchy,
                new CodeCheck.Stage(
                        first.wiring(),
                        mapper,
                        settings,
                        computedNames,
                        ownSettings,
                        first.columns(),
                        filters,
                        sentTables,
                        tableSanitizedIds,
                        tables.getApprovedHashes()),
                combiner == null ? null : combiner.classFile(),
                new ClassPathProbe(
                        code,
                        codeCheck.getApprovedCode(),
                        CacheSources.listLinkNames(first.wiring().configuration()),
                        probe,
                        probedBlocks,
                        explanation),
                explanation);
    }

    private @Nullable Block findReleasedBlock(MapperInputs selected) throws IOException {
        for (FileEntry file : selected.files()) {
            if (file.getBlocksCount() > 0
                    && file.getBlocks(0).getRowCount() > 0
                    && files.findReleasedFile(jobId, file) != null
                    && files.openReleasedBlock(file, file.getBlocks(0)) != null) {
                return file.getBlocks(0);
            }
        }
        return null;
    }

    private static PlacementReason locateMapper(MapperInputs selected) {
        return PlacementReason.newBuilder()
                .setClassName(selected.wiring().getMapper())
                .setMethodName("map")
                .build();
    }

    private static @Nullable FileEntry findFirstInput(MapperInputs selected) {
        return selected.files().stream()
                .filter(file -> file.getBlocksCount() > 0 && file.getBlocks(0).getRowCount() > 0)
                .findFirst()
                .orElse(null);
    }

    /** Returns null if the mapper needs withheld content for each row. {@code operands} are those of the known filters. */
    private @Nullable FirstRows mapFirstRows(
            MapperInputs selected, JobRuntime job, @Nullable Decomposed combiner, Map<String, PlacementReason> operands)
            throws IOException {
        FileEntry input = findFirstInput(selected);
        MapperProbe.Outcome outcome = input == null
                ? null
                : probe.runMapper(job, combiner, input.getBlocks(0)).orElse(null);
        if (input == null || outcome == null) {
            return new FirstRows(0, Map.of());
        }
        outcome.columnsRead().stream()
                .forEach(index -> explanation.addColumnsRead(
                        input.getTable().getColumns(index).getName()));
        rejectsCombiner |= outcome.rejectsCombiner();
        UnaryOperator<PlacementReason> locate =
                traced -> traced.getClassName().isEmpty() ? locateMapper(selected) : traced;
        Map<String, PlacementReason> assumed = FilterCheck.listAssumedFilters(
                outcome.assumptions(),
                assumption -> locate.apply(outcome.trace().locateAssumption(assumption)),
                job.getJob().configuration(),
                input.getTable());
        assumed.forEach(filterOperands::putIfAbsent);
        if (outcome.defersEveryRow()) {
            List<PlacementReason> causes = outcome.trace()
                    .listCauses(index -> input.getTable().getColumns(index).getName());
            PlacementReason cause = causes.isEmpty()
                    ? PlacementReason.newBuilder()
                            .setMessage("the mapper needs withheld content")
                            .build()
                    : causes.getFirst();
            Reasons.createAt(
                            locate.apply(cause),
                            cause.getMessage() + " for each of the first rows",
                            "use sensitive fields only in the emitted key or value")
                    .ifPresent(explanation::addReasons);
            return null;
        }
        assumed.keySet().removeAll(operands.keySet());
        return new FirstRows(outcome.deferredRowCount(), assumed);
    }

    private boolean passesCheck(Optional<PlacementReason> obstacle) {
        obstacle.ifPresent(explanation::addReasons);
        return obstacle.isEmpty();
    }
}
