package dev.cordon.trusted.plan;

import dev.cordon.analysis.JobCode;
import dev.cordon.analysis.mapper.MapperAnalysis;
import dev.cordon.analysis.mapper.StateSlicer;
import dev.cordon.protocol.job.JobExplanation;
import dev.cordon.protocol.job.JobExplanationOrBuilder;
import dev.cordon.protocol.job.PlacementReason;
import dev.cordon.protocol.task.JobPlan;
import dev.cordon.protocol.task.ReplayPlan;
import dev.cordon.runtime.replay.PrefixSettings;
import dev.cordon.trusted.plan.record.RecordInputs;
import java.util.List;
import java.util.Objects;
import org.apache.hadoop.mapred.JobConf;

/** Turns a job whose mappers keep state into one that maps blocks with their prefixes, and replays the rest. */
record ReplayPlanning(JobCode code, TrappedCode traps, StateSlicer.Sliced sliced, RecordInputs records) {
    JobCode getPrefixCode() {
        return code.getVariant(
                traps.replaceClasses(sliced.code().prefixClasses()).classes());
    }

    /** The traps of {@link #getPrefixCode}, which already has them. */
    TrappedCode getPrefixTraps() {
        return new TrappedCode(List.of(), traps.reasons(), traps.deferralReasons(), traps.needsOwnLoader());
    }

    List<MapperInputs> wirePrefixes(List<MapperInputs> mappers) {
        return mappers.stream()
                .map(mapper -> new MapperInputs(wirePrefix(mapper.wiring()), mapper.files(), records.omitStandIns()))
                .toList();
    }

    /** Whether a mapper reads a setting that differs for its prefix, or may share a static field with an output format. */
    boolean hasUnslicedDependence(JobWiring wiring) {
        if (mergeAnalyses().traits().getHasMutableStatics()
                && (sliced.usesTask() || !wiring.hasReducer())
                && code.getClassNames().stream()
                        .flatMap(name -> code.getHierarchy().getSupertypes(name).stream())
                        .anyMatch(type -> type.matches("org/apache/hadoop/mapred(uce)?/OutputFormat"))) {
            return true;
        }
        JobConf prefix = wirePrefix(wiring).configuration();
        return mergeAnalyses().settingNames().keySet().stream()
                .anyMatch(name ->
                        !Objects.equals(prefix.get(name), wiring.configuration().get(name)));
    }

    /** The plan of a prefix searches only the prefix, but the steps and {@code cleanup} may create stand-ins too. */
    boolean mayObserveStandIns() {
        return !records.isEmpty()
                && BlockSlicing.findClassObservation(
                                code.getVariant(traps.classes()).getHierarchy(),
                                mergeAnalyses(),
                                records.getDifferingSupertypes())
                        .isPresent();
    }

    /** Takes the map stage from {@code prefix}, and all that follows it from {@code bySplit}, if the prefix may leave. */
    JobPlan combinePlans(JobPlan prefix, JobPlan bySplit) {
        if (!prefix.hasUntrustedCode()) {
            return addReasons(bySplit, prefix.getExplanation());
        }
        JobExplanation.Builder explanation = bySplit.getExplanation().toBuilder()
                .setMapsUntrusted(true)
                .clearCombiner()
                .clearReasons()
                .addAllColumnsRead(prefix.getExplanation().getColumnsReadList())
                .addAllLabeledWords(prefix.getExplanation().getLabeledWordsList());
        PlacementReason state = sliced.cause();
        explanation.addReasons(state.toBuilder()
                .setMessage(state.getMessage() + ", so the trusted pool replays what depends on it for each split"));
        return prefix.toBuilder()
                .setReplay(ReplayPlan.newBuilder()
                        .setPrefix(prefix.getBlocks().toBuilder()
                                .clearTrappedClasses()
                                .addAllTrappedClasses(
                                        traps.replaceClasses(sliced.code().prefixClasses())
                                                .replaceClasses(JobCode.toMap(
                                                        prefix.getBlocks().getTrappedClassesList()))
                                                .classes()))
                        .addAllClasses(traps.replaceClasses(sliced.code().replayClasses())
                                .classes())
                        .setFallback(bySplit.getSplits())
                        .setMayBeSampled(traps.reasons().isEmpty() && !sliced.usesTask())
                        .setRegisterCount(sliced.code().registerCount())
                        .setHasMutableStatics(mergeAnalyses().traits().getHasMutableStatics()))
                .setPartitionCount(bySplit.getPartitionCount())
                .setHasOwnCommitter(bySplit.getHasOwnCommitter())
                .setHasDifferentJvmOptions(bySplit.getHasDifferentJvmOptions())
                .setSplitsReduce(bySplit.getSplitsReduce())
                .setKeepsReduceKey(bySplit.getKeepsReduceKey())
                // A worker digests only the prefix's setup.
                .setSplitCacheKey(bySplit.getDigestsSetup() ? "" : bySplit.getSplitCacheKey())
                .setHasSideEffects(bySplit.getHasSideEffects())
                .setHasUnstablePartitions(bySplit.getHasUnstablePartitions())
                .setExplanation(
                        explanation.addAllReasons(prefix.getExplanation().getReasonsList()))
                .build();
    }

    /** Returns {@code bySplit}, with why it is not replayed. */
    static JobPlan addReasons(JobPlan bySplit, JobExplanationOrBuilder refusal) {
        JobPlan.Builder plan = bySplit.toBuilder();
        refusal.getReasonsList().stream()
                .filter(reason -> !bySplit.getExplanation().getReasonsList().contains(reason))
                .forEach(plan.getExplanationBuilder()::addReasons);
        plan.getExplanationBuilder().addAllLabeledWords(refusal.getLabeledWordsList());
        return plan.build();
    }

    private MapperAnalysis mergeAnalyses() {
        return traps.adjustTraits(MapperAnalysis.merge(sliced.analyses(), List.of()));
    }

    private JobWiring wirePrefix(JobWiring wiring) {
        return new JobWiring(PrefixSettings.configurePrefix(wiring.configuration(), getPrefixCode()));
    }
}
