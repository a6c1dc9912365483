package dev.cordon.trusted.plan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Suppliers;
import com.google.common.hash.HashCode;
import dev.cordon.analysis.ChainComposer;
import dev.cordon.analysis.JobCode;
import dev.cordon.analysis.mapper.AnalysisStore;
import dev.cordon.analysis.mapper.MapperAnalysis;
import dev.cordon.analysis.mapper.MapperAnalyzer;
import dev.cordon.analysis.mapper.StateSlicer;
import dev.cordon.analysis.reducer.ReducerAnalysis;
import dev.cordon.analysis.reducer.ReducerAnalyzer;
import dev.cordon.analysis.rewrite.RewriteCheck;
import dev.cordon.ingest.label.dictionary.Dictionary;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.JobExplanation;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.Placement;
import dev.cordon.protocol.job.PlacementReason;
import dev.cordon.protocol.node.Provenance;
import dev.cordon.protocol.task.Declaration;
import dev.cordon.protocol.task.JobPlan;
import dev.cordon.protocol.task.SplitPlan;
import dev.cordon.protocol.untrusted.DelegateMapper;
import dev.cordon.protocol.untrusted.MapperTraits;
import dev.cordon.runtime.hadoop.JobConfigurations;
import dev.cordon.runtime.map.LibraryStandIns;
import dev.cordon.runtime.map.Traps;
import dev.cordon.trusted.plan.record.RecordInputs;
import dev.cordon.trusted.plan.record.UnsupportedReadException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.hadoop.mapred.JobConf;
import org.jspecify.annotations.Nullable;

/** Plans a job from its bytecode. Whatever is not proven runs unmodified in the trusted pool, with a reason. */
public final class AnalyzingPlanner implements JobPlanner {
    private static final int MAX_CACHED_CODES = 64;
    /** Reduce tasks that write the output of a job with no reducer. */
    private static final int MAX_WRITER_TASKS = 64;

    /** Gives a dictionary that was current at some time after {@code sinceNanos}. */
    public interface DictionarySource {
        Dictionary loadDictionary(long sinceNanos) throws IOException;
    }

    private record Request(
            long jobId, JobSpec spec, List<FileEntry> inputs, boolean hasDelegates, CodeCheck codeCheck) {}

    private record CodeAnalyses(
            MapperAnalyzer analyzer,
            Map<MapperAnalyzer.Subject, Optional<PlacementReason>> rewriteObstacles,
            Supplier<HashCode> libraryDigest) {}

    private final Cache<JobCode, CodeAnalyses> analysesByCode = Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_CODES)
            .executor(Runnable::run)
            .build();
    private final Provenance provenance;
    private final DictionarySource dictionaries;
    private final PlanningFiles files;
    private final MapperProbe probe;
    private final AnalysisStore store;

    public AnalyzingPlanner(Provenance provenance, DictionarySource dictionaries, PlanningFiles files) {
        this(provenance, dictionaries, files, AnalysisStore.NONE);
    }

    public AnalyzingPlanner(
            Provenance provenance, DictionarySource dictionaries, PlanningFiles files, AnalysisStore store) {
        this.store = store;
        probe = new MapperProbe(files);
        this.files = files;
        this.provenance = provenance;
        this.dictionaries = dictionaries;
    }

    @Override
    public JobPlan planJob(
            long jobId, JobSpec spec, JobCode code, JobConf configuration, List<FileEntry> inputs, long receivedNanos)
            throws IOException {
        JobWiring wiring = new JobWiring(configuration);
        List<MapperInputs> ownMapper = List.of(new MapperInputs(wiring, inputs));
        boolean hasDelegates = wiring.usesMultipleInputs();
        List<String> mapperNames = listMapperNames(configuration);
        ApprovedCode approved = matchApprovals(code, configuration);
        JobCode provenCode = approved.isUsedBy(mapperNames) ? code.markApproved() : code;
        CodeCheck codeCheck = new CodeCheck(provenance, () -> dictionaries.loadDictionary(receivedNanos), approved);
        if (MapperChain.isUsedBy(wiring)) {
            return planChain(new Request(jobId, spec, inputs, true, codeCheck), provenCode, ownMapper);
        }
        List<MapperInputs> mappers = List.of();
        Optional<PlacementReason> refusal = Reasons.create(
                "MultipleInputs maps whole splits unless each file has one mapper, and an input format that is mapped by block",
                "");
        try {
            mappers = MapperInputs.planReads(
                    code, hasDelegates ? MapperInputs.listDelegates(spec, wiring, inputs) : ownMapper);
        } catch (UnsupportedReadException e) {
            refusal = describeOwnReader(e);
        }
        Request request = new Request(jobId, spec, inputs, hasDelegates, codeCheck);
        JobPlan plan = spec.getIndependentLibraries()
                ? planDeclared(
                        request, spec, code, Declarations.create(spec, code, approved, mapperNames), mappers, ownMapper)
                : null;
        return plan != null
                ? plan
                : planProven(
                        request,
                        spec,
                        provenCode,
                        mappers,
                        ownMapper,
                        refusal.stream().toList());
    }

    private static Optional<PlacementReason> describeOwnReader(UnsupportedReadException cause) {
        return Reasons.create("the job's own record reader reads whole splits, because " + cause.getMessage(), "");
    }

    /** The composed mapper is the job's only delegate, so only the mappers of blocks see it. */
    private JobPlan planChain(Request request, JobCode code, List<MapperInputs> ownMapper) throws IOException {
        MapperChain chain = new MapperChain(ownMapper.getFirst().wiring());
        List<PlacementReason> refusal =
                chain.readStages(request.spec(), code).stream().toList();
        List<MapperInputs> mappers = List.of();
        try {
            if (refusal.isEmpty()) {
                mappers = List.of(chain.composeMapper(code, request.inputs()));
                JobCode trapped = code.getVariant(
                        insertTraps(code, mappers.getFirst().records(), mappers).classes());
                refusal = chain.listRefusalReasons(
                        analyzeMappers(trapped, mappers).getFirst(), trapped.getHierarchy());
            }
        } catch (UnsupportedReadException e) {
            refusal = describeOwnReader(e).stream().toList();
        }
        return planProven(request, request.spec(), code, refusal.isEmpty() ? mappers : List.of(), ownMapper, refusal);
    }

    private ApprovedCode matchApprovals(JobCode code, JobConf configuration) throws IOException {
        List<String> stageNames = new ArrayList<>(listMapperNames(configuration));
        stageNames.add(new JobWiring(configuration).getReducer());
        return ApprovedCode.match(code, files.listApprovals(), stageNames);
    }

    private static List<String> listMapperNames(JobConf configuration) {
        JobWiring wiring = new JobWiring(configuration);
        return Stream.of(List.of(wiring.getMapper()), wiring.listLineMappers(), MapperChain.listStageNames(wiring))
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    @Override
    public JobPlan addUnapprovedCode(JobPlan plan, JobCode code, JobConf configuration) throws IOException {
        if (plan.hasUntrustedCode() && plan.getExplanation().getLabeledWordsCount() == 0) {
            return plan;
        }
        List<String> mapperNames = listMapperNames(configuration);
        ApprovedCode approved = matchApprovals(code, configuration);
        Set<String> unapproved = new TreeSet<>(plan.getExplanation().getUnapprovedCodeList());
        unapproved.addAll(approved.listUnapprovedPackages(mapperNames));
        return plan.toBuilder()
                .setExplanation(
                        plan.getExplanation().toBuilder().clearUnapprovedCode().addAllUnapprovedCode(unapproved))
                .build();
    }

    /** Returns null if no mapper calls a library. No library is analyzed, also when the job then maps by split. */
    private @Nullable JobPlan planDeclared(
            Request request,
            JobSpec spec,
            JobCode code,
            Declaration declaration,
            List<MapperInputs> mappers,
            List<MapperInputs> ownMapper)
            throws IOException {
        JobCode declared = code.separateLibraries(declaration.getLibraryClassMask(), true);
        RecordInputs records =
                mappers.isEmpty() ? RecordInputs.NONE : mappers.getFirst().records();
        if (analyzeMappers(declared.getVariant(records.getStandIns()), mappers).stream()
                .noneMatch(mapper -> mapper.traits().getCallsDeclaredLibraries())) {
            return null;
        }
        JobExplanation.Builder explanation = JobExplanation.newBuilder();
        if (files.isSuspended(declaration.getCodeHash())) {
            explanation.addReasons(Declarations.describeSuspension(declaration));
        } else if (spec.getPlacement() != Placement.PLACEMENT_TRUSTED) {
            TrappedCode traps = insertTraps(declared, records, mappers);
            JobPlan plan = planMappers(request, declared, traps, mappers, List.of());
            // Inside, whole splits are exact without the declaration, and are mapped only once.
            if (plan.hasUntrustedCode()) {
                return Declarations.addToPlan(plan, declaration);
            }
            explanation = plan.getExplanation().toBuilder();
        }
        JobCode unproven = code.separateLibraries(declaration.getLibraryClassMask(), false);
        JobPlan.Builder bySplit = new Draft(
                        spec, unproven, TrappedCode.NONE, request.inputs(), ownMapper, false, List.of(), null)
                .complete(request.jobId(), request.codeCheck()).toBuilder();
        bySplit.getExplanationBuilder()
                .clearReasons()
                .addAllReasons(explanation.getReasonsList())
                .addAllLabeledWords(explanation.getLabeledWordsList())
                .addAllUnapprovedCode(explanation.getUnapprovedCodeList());
        return bySplit.build();
    }

    /** {@code refusal} applies if {@code mappers} is empty. */
    private JobPlan planProven(
            Request request,
            JobSpec spec,
            JobCode code,
            List<MapperInputs> mappers,
            List<MapperInputs> ownMapper,
            List<PlacementReason> refusal)
            throws IOException {
        List<PlacementReason> reasons = refusal;
        RecordInputs records =
                mappers.isEmpty() ? RecordInputs.NONE : mappers.getFirst().records();
        TrappedCode traps = insertTraps(code, records, mappers);
        JobPlan plan = null;
        if (!mappers.isEmpty()) {
            plan = planMappers(request, code, traps, mappers, List.of());
            if (plan.hasBlocks()) {
                return plan;
            }
            reasons = plan.getExplanation().getReasonsList();
        }
        if (plan == null || request.hasDelegates() || !traps.classes().isEmpty() || plan.hasDateDependence()) {
            List<MapperAnalysis> withStandIns = analyzeMappers(code.getVariant(records.getStandIns()), mappers);
            // The real libraries would need more work than their stand-ins, and a result that proves nothing holds for
            // any code.
            boolean isHopeless = plan != null
                    && !request.hasDelegates()
                    && withStandIns.getFirst().exceedsLimit();
            JobPlan.Builder bySplit = new Draft(
                            spec,
                            code,
                            TrappedCode.NONE,
                            request.inputs(),
                            ownMapper,
                            false,
                            List.of(),
                            isHopeless ? withStandIns : null)
                    .complete(request.jobId(), request.codeCheck()).toBuilder();
            bySplit.getExplanationBuilder().clearReasons().addAllReasons(reasons);
            // Only the first plan has analyzed the delegates.
            plan = bySplit.setSplitCacheKey(plan == null ? "" : plan.getSplitCacheKey())
                    .setReuseObstacle(plan == null ? "" : plan.getReuseObstacle())
                    .build();
        }
        return mappers.isEmpty() || spec.getPlacement() == Placement.PLACEMENT_TRUSTED
                ? plan
                : planReplay(request, code, traps, mappers, plan);
    }

    private TrappedCode insertTraps(JobCode code, RecordInputs records, List<MapperInputs> mappers) {
        return TrappedCode.insertTraps(code, records.getStandIns(), variant -> analyzeMappers(variant, mappers));
    }

    /** {@code slicedMappers} is empty unless {@code mappers} are their prefixes. */
    private JobPlan planMappers(
            Request request,
            JobCode code,
            TrappedCode traps,
            List<MapperInputs> mappers,
            List<MapperAnalysis> slicedMappers)
            throws IOException {
        Optional<DatePlanner.Result> dates = request.spec().getAllowsReuse()
                ? DatePlanner.planDates(
                        code,
                        traps,
                        mappers,
                        new SideTables(
                                request.jobId(),
                                files,
                                _ -> true,
                                request.codeCheck().getApprovedCode()),
                        variant -> analyzeMappers(variant, mappers))
                : Optional.empty();
        Draft draft = new Draft(
                request.spec(),
                code,
                dates.map(DatePlanner.Result::code).orElse(traps),
                request.inputs(),
                mappers,
                request.hasDelegates(),
                slicedMappers,
                null);
        dates.ifPresent(found -> draft.plan.setDateDependence(found.dependence()));
        return draft.complete(request.jobId(), request.codeCheck());
    }

    /** Returns {@code bySplit}, perhaps with more reasons, unless the mappers' prefixes can run in the untrusted pool. */
    private JobPlan planReplay(
            Request request, JobCode code, TrappedCode traps, List<MapperInputs> mappers, JobPlan bySplit)
            throws IOException {
        JobWiring wiring = mappers.getFirst().wiring();
        if (bySplit.getSplits().getSortsInMapTask()
                || ChainComposer.isComposed(wiring.getMapper())
                || !traps.deferralReasons().isEmpty()
                || !LineFormats.allowsReplay(request.spec(), request.inputs(), mappers)
                || !request.inputs().stream().allMatch(FileEntry::hasTable)) {
            return bySplit;
        }
        List<MapperAnalyzer.Subject> subjects = mappers.stream()
                .map(each -> wiring.createSubject(each.wiring().getMapper()))
                .toList();
        RecordInputs records = mappers.getFirst().records();
        TrappedCode untrapped = new TrappedCode(records.getStandIns(), List.of(), List.of(), false);
        // A replay can run some of what the traps replace.
        for (TrappedCode variant : List.of(untrapped, traps)) {
            StateSlicer.Result result = getAnalyses(code.getVariant(variant.classes()))
                    .analyzer()
                    .sliceMappers(subjects, wiring.configuration()::get);
            if (result instanceof StateSlicer.Refused(List<PlacementReason> reasons)) {
                return ReplayPlanning.addReasons(
                        bySplit, JobExplanation.newBuilder().addAllReasons(reasons));
            }
            if (result instanceof StateSlicer.Sliced sliced) {
                ReplayPlanning replay = new ReplayPlanning(code, variant, sliced, records);
                return bySplit.getMapsInCommitTask()
                                || replay.hasUnslicedDependence(wiring)
                                || replay.mayObserveStandIns()
                        ? bySplit
                        : replay.combinePlans(
                                planMappers(
                                        request,
                                        replay.getPrefixCode(),
                                        replay.getPrefixTraps(),
                                        replay.wirePrefixes(mappers),
                                        // The filters behind a trap count too.
                                        variant.reasons().isEmpty()
                                                ? sliced.analyses()
                                                : analyzeMappers(code.getVariant(untrapped.classes()), mappers)),
                                bySplit);
            }
        }
        return bySplit;
    }

    @Override
    public void releaseCode(JobCode code) {
        ApprovedCode.releaseCode(code);
        analysesByCode.asMap().keySet().removeIf(variant -> variant.getJars().equals(code.getJars()));
    }

    private CodeAnalyses getAnalyses(JobCode code) {
        return analysesByCode.get(
                code,
                _ -> new CodeAnalyses(
                        new MapperAnalyzer(RecordInputs.hideLibraries(LibraryStandIns.replaceLibraries(code)), store),
                        new ConcurrentHashMap<>(),
                        Suppliers.memoize(() -> CacheKeys.digestLibraries(code))));
    }

    private List<MapperAnalysis> analyzeMappers(JobCode code, List<MapperInputs> mappers) {
        return mappers.stream()
                .map(MapperInputs::wiring)
                .map(wiring -> getAnalyses(code)
                        .analyzer()
                        .analyzeMapper(wiring.createSubject(wiring.getMapper()), wiring.configuration()::get))
                .toList();
    }

    private Optional<PlacementReason> findRewriteObstacle(JobCode code, JobWiring wiring, String mapperName) {
        MapperAnalyzer.Subject subject = wiring.createSubject(mapperName);
        MapperAnalysis mapper = getAnalyses(code).analyzer().analyzeMapper(subject);
        return getAnalyses(code)
                .rewriteObstacles()
                .computeIfAbsent(
                        subject,
                        _ -> RewriteCheck.findRefusalReason(
                                LibraryStandIns.replaceLibraries(code),
                                mapperName,
                                mapper.traits().getDeterministic() ? mapper.reachedMethods() : null));
    }

    /** One job's plan while it is decided. */
    private final class Draft {
        private final JobSpec spec;
        private final JobCode code;
        private final TrappedCode traps;
        private final JobCode mapperCode;
        private final RecordInputs records;
        private final JobConf configuration;
        private final List<FileEntry> inputs;
        private final JobWiring wiring;
        private final MapperAnalyzer analyzer;
        private final WiredClasses classes;
        private final List<MapperInputs> mappers;
        /** For each of {@link #mappers}, with the traps. */
        private final List<MapperAnalysis> analyses;
        /** Empty unless {@link #mappers} are their prefixes. */
        private final List<MapperAnalysis> slicedMappers;
        /** Analyses that exceeded their limit, and stand for those of {@link #mappers}; or null. */
        private final @Nullable List<MapperAnalysis> abandoned;
        /** Empty for a job without MultipleInputs. */
        private final List<DelegateMapper> delegates = new ArrayList<>();

        /** False for prefixes, whose output no partitioner, comparator or reducer of the job sees. */
        private final boolean feedsReducer;

        private final JobPlan.Builder plan = JobPlan.newBuilder();
        private final SplitPlan.Builder splits = SplitPlan.newBuilder();
        private final JobExplanation.Builder explanation = JobExplanation.newBuilder();
        private ReducerAnalysis.@Nullable Decomposed combiner;

        Draft(
                JobSpec spec,
                JobCode code,
                TrappedCode traps,
                List<FileEntry> inputs,
                List<MapperInputs> mappers,
                boolean hasDelegates,
                List<MapperAnalysis> slicedMappers,
                @Nullable List<MapperAnalysis> abandoned) {
            this.abandoned = abandoned;
            feedsReducer = slicedMappers.isEmpty();
            this.slicedMappers = slicedMappers;
            this.spec = spec;
            this.code = code;
            this.traps = traps;
            this.inputs = inputs;
            this.mappers = mappers;
            mapperCode = code.getVariant(traps.classes());
            records = mappers.getFirst().records();
            wiring = mappers.getFirst().wiring();
            configuration = wiring.configuration();
            analyzer = getAnalyses(code).analyzer();
            classes = new WiredClasses(code, wiring, analyzer);
            analyses = new ArrayList<>(abandoned != null ? abandoned : analyzeMappers(mapperCode, mappers));
            analyses.replaceAll(traps::adjustTraits);
            for (int index = 0; index < slicedMappers.size(); index++) {
                analyses.set(index, analyses.get(index).addFilters(slicedMappers.get(index)));
            }
            for (int index = 0; hasDelegates && index < mappers.size(); index++) {
                delegates.add(DelegateMapper.newBuilder()
                        .setClassName(mappers.get(index).wiring().getMapper())
                        .setInputFormat(mappers.get(index).wiring().getInputFormat())
                        .setLabelColumnIndex(mappers.get(index).findLabelColumn())
                        .setTraits(analyses.get(index).traits())
                        .build());
            }
        }

        JobPlan complete(long jobId, CodeCheck codeCheck) throws IOException {
            MapperAnalysis mapper = MapperAnalysis.merge(analyses, delegates);
            // The job restarts without the traps when a row reaches one.
            MapperAnalysis unmodified = MapperAnalysis.merge(analyzeUntrapped(), List.of());
            explanation.addAllReasons(mapper.reasons());
            ShuffleCode shuffleCode = new ShuffleCode(wiring, analyzer);
            boolean checksShuffle = feedsReducer && !records.replacesKeyClass();
            Optional<PlacementReason> sharedState =
                    checksShuffle ? shuffleCode.findState(unmodified) : Optional.empty();
            splits.setSortsInMapTask(!passesCheck(sharedState));
            boolean shufflesCopies =
                    !checksShuffle || (!splits.getSortsInMapTask() && passesCheck(shuffleCode.findPartitionObstacle()));
            // The job's own reader needs its own classes.
            boolean hasPlainSplits = !(wiring.readsRecords() && records.isEmpty())
                    && passesCheck(BlockSlicing.findRefusalReason(spec, inputs, mappers, analyses, code))
                    && passesCheck(LineFormats.findKeyMismatch(jobId, mappers, code, files))
                    && shufflesCopies;
            boolean mapsBlocks = hasPlainSplits && mapper.isMappableByBlock() && passesCheck(checkStandIns(mapper));
            Optional<PlacementReason> combinerObstacle =
                    feedsReducer && wiring.hasReducer() && shufflesCopies ? deriveCombiner() : Optional.empty();
            mapsBlocks = mapsBlocks && planBlocks(jobId, codeCheck);
            passesCheck(combinerObstacle);
            if (!mapsBlocks && shufflesCopies && BlockSlicing.allowsColumnarSplits(wiring)) {
                wiring.listLineMappers().forEach(this::checkColumnarMapper);
            }
            if (combiner != null) {
                explanation.setCombiner(combiner.description());
            }
            int writerCount = mapsBlocks ? Math.clamp(spec.getSplitsCount(), 1, MAX_WRITER_TASKS) : 1;
            int partitionCount = wiring.hasReducer() ? configuration.getNumReduceTasks() : writerCount;
            new Committers(code, wiring).addToPlan(plan);
            if (feedsReducer && wiring.hasReducer()) {
                sharedState
                        .or(() -> ReduceSplitting.findRefusalReason(wiring, analyzer, plan.getHasOwnCommitter()))
                        .ifPresent(explanation::setReduceSplitObstacle);
                plan.setSplitsReduce(!explanation.hasReduceSplitObstacle());
                plan.setKeepsReduceKey(plan.getSplitsReduce()
                        && !ReduceSplitting.analyzeReducer(wiring, analyzer).comparesValueIdentity());
                explanation.setSplitsReduce(plan.getSplitsReduce());
            }
            if (!mapsBlocks) {
                plan.setSplits(splits);
            }
            boolean mapsRecords = mapsBlocks && !records.isEmpty();
            plan.setMapperTraits(mapper.traits().toBuilder().clearDelegates().addAllDelegates(delegates))
                    .setReducerDecomposed(combiner != null)
                    .setPartitionCount(plan.getHasOwnCommitter() ? 1 : partitionCount)
                    .setHasSideEffects(mappers.stream()
                            .anyMatch(selected -> new WiredClasses(code, selected.wiring(), analyzer)
                                    .mayHaveSideEffects(unmodified.traits(), mapsRecords)))
                    .setHasUnstablePartitions(!new PartitionStability(wiring, analyzer).isStable(unmodified.traits()))
                    .setExplanation(explanation.setMapsUntrusted(plan.hasUntrustedCode()));
            boolean cachesSplits = hasPlainSplits
                    && records.isEmpty()
                    && mappers.stream().noneMatch(each -> each.wiring().combinesFiles())
                    && wiring.hasReducer()
                    && unmodified.traits().getDeterministic()
                    && !unmodified.traits().getIndependent();
            if ((mapsBlocks || cachesSplits) && spec.getAllowsReuse()) {
                CacheKeys.addKey(
                        plan,
                        mapperCode,
                        getAnalyses(mapperCode).analyzer().getHierarchy(),
                        CacheKeys.digestClassPath(
                                getAnalyses(code).libraryDigest().get(), spec, mapper.traits()),
                        wiring,
                        analyses,
                        combiner);
            }
            return plan.build();
        }

        private Optional<PlacementReason> checkStandIns(MapperAnalysis mapper) {
            return records.isEmpty()
                    ? Optional.empty()
                    : BlockSlicing.findClassObservation(
                            getAnalyses(mapperCode).analyzer().getHierarchy(),
                            mapper,
                            records.getDifferingSupertypes());
        }

        private List<MapperAnalysis> analyzeUntrapped() {
            return abandoned != null ? abandoned : analyzeMappers(code.getVariant(records.getStandIns()), mappers);
        }

        /** Returns why there is no combiner. */
        private Optional<PlacementReason> deriveCombiner() {
            if (Stream.of(wiring.getKeyClass(), wiring.getValueClass())
                    .anyMatch(name -> RecordInputs.isLibraryClass(name) || records.changesClass(name))) {
                return Reasons.create(
                        "no combiner: the map output holds objects of Avro or ORC",
                        "emit Hadoop's Writables, or the job's own");
            }
            return classes.findDeserializationState().or(() -> switch (ReducerAnalyzer.analyze(code, configuration)) {
                case ReducerAnalysis.Decomposed decomposed -> {
                    combiner = decomposed;
                    yield Optional.empty();
                }
                case ReducerAnalysis.Ordered ordered -> Optional.of(ordered.reason());
            });
        }

        /** Plans each mapper of blocks. Returns false if a setup or one of the first rows reaches a trap. */
        private boolean planBlocks(long jobId, CodeCheck codeCheck) throws IOException {
            OffloadPlanner offload = new OffloadPlanner(
                    jobId,
                    spec,
                    inputs,
                    !delegates.isEmpty(),
                    mapperCode,
                    getAnalyses(mapperCode).analyzer().getHierarchy(),
                    codeCheck,
                    probe,
                    files,
                    store,
                    explanation);
            List<MapperAnalysis> unmodified = analyzeUntrapped();
            for (int index = 0; index < mappers.size(); index++) {
                offload.addFilters(
                        mappers.get(index),
                        analyses.get(index),
                        unmodified.get(index),
                        feedsReducer ? null : slicedMappers.get(index));
            }
            if (combiner != null) {
                offload.addCombinerFilters(combiner);
            }
            Traps.takeReachedIndex();
            for (int index = 0; index < mappers.size(); index++) {
                if (passesCheck(findRewriteObstacle(
                        mapperCode, wiring, mappers.get(index).wiring().getMapper()))) {
                    plan.getBlocksBuilder().setRewriteMapper(true);
                    offload.probeMapper(index, mappers.get(index), analyses.get(index), combiner, code);
                } else if (!delegates.isEmpty()) {
                    delegates.set(
                            index,
                            delegates.get(index).toBuilder()
                                    .setRunsUnmodified(true)
                                    .build());
                }
            }
            OptionalInt trapIndex = Traps.takeReachedIndex();
            if (trapIndex.isPresent()) {
                explanation.clearReasons().addReasons(traps.reasons().get(trapIndex.getAsInt()));
                return false;
            }
            if (offload.rejectsCombiner()) {
                combiner = null;
            }
            if (offload.hasCandidates()
                    && passesCheck(classes.checkOutputClasses(records))
                    && passesCheck(checkCombinerSettings())) {
                for (int index : offload.sealCode(delegates, combiner, plan)) {
                    if (!delegates.isEmpty()) {
                        delegates.set(
                                index,
                                delegates.get(index).toBuilder()
                                        .setMapsUntrusted(true)
                                        .build());
                    }
                }
            }
            explanation.addAllReasons(traps.deferralReasons());
            if (offload.rejectsCombiner()) {
                passesCheck(Reasons.create(
                        "the combiner's run-time check fails on the first rows, as for a floating-point sum of"
                                + " fractions, so the reducer gets ordered values",
                        "sum whole numbers, such as cents in a long, or BigDecimal values"));
            }
            traps.describe(plan.getBlocksBuilder());
            plan.getBlocksBuilder().putAllColumnSettings(records.createSettings());
            plan.getBlocksBuilder()
                    .putAllMapperIndexes(delegates.isEmpty() ? Map.of() : MapperInputs.indexPaths(mappers));
            return true;
        }

        /** Only a deterministic mapper can be compared with its unmodified classes, and mapped again if it fails. */
        private void checkColumnarMapper(String name) {
            MapperTraits traits =
                    analyzer.analyzeMapper(wiring.createSubject(name)).traits();
            if (code.findClassFile(name.replace('.', '/')) != null
                    && traits.getDeterministic()
                    && findRewriteObstacle(code, wiring, name).isEmpty()) {
                splits.putColumnarMappers(
                        name, traits.toBuilder().clearFirstRecordFlags().build());
            }
        }

        private boolean passesCheck(Optional<PlacementReason> obstacle) {
            obstacle.ifPresent(explanation::addReasons);
            return obstacle.isEmpty();
        }

        /** The combiner is derived from the classes that settings name. */
        private Optional<PlacementReason> checkCombinerSettings() {
            if (combiner == null || spec.getWithheldSettingsCount() == 0) {
                return Optional.empty();
            }
            Map<String, String> sendable = new HashMap<>(spec.getSettingsMap());
            spec.getWithheldSettingsList().forEach(sendable::remove);
            JobConf withoutWithheld = JobConfigurations.create(sendable, configuration.getClassLoader());
            return ReducerAnalyzer.analyze(code, withoutWithheld).equals(combiner)
                    ? Optional.empty()
                    : Reasons.create(
                            "the combiner depends on a setting that the driver set after it had read cluster data",
                            "configure the job before the driver reads any data");
        }
    }
}
