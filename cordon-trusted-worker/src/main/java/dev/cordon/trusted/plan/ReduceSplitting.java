package dev.cordon.trusted.plan;

import dev.cordon.analysis.mapper.MapperAnalysis;
import dev.cordon.analysis.mapper.MapperAnalyzer;
import dev.cordon.protocol.job.PlacementReason;
import java.util.Optional;
import org.apache.hadoop.fs.CommonConfigurationKeysPublic;
import org.apache.hadoop.io.serializer.WritableSerialization;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

/** Decides whether the outputs of a partition's key ranges, concatenated, equal the output of the whole partition. */
final class ReduceSplitting {
    private static final String WRITABLES = WritableSerialization.class.getName();

    private ReduceSplitting() {}

    /** The comparators are not analyzed: each range checks at run time that it ends between two groups. */
    static Optional<PlacementReason> findRefusalReason(
            JobWiring wiring, MapperAnalyzer analyzer, boolean hasOwnCommitter) {
        if (!wiring.writesLines()
                || !wiring.getBaseOutputFormat().equals(wiring.getOutputFormat())
                || wiring.configuration().getBoolean(FileOutputFormat.COMPRESS, false)) {
            return Reasons.create(
                    "only the files of an uncompressed TextOutputFormat are concatenated", "ask for several reducers");
        }
        if (hasOwnCommitter) {
            return Reasons.create("the job has its own output committer", "use the default committer");
        }
        if (!wiring.configuration()
                .get(CommonConfigurationKeysPublic.IO_SERIALIZATIONS_KEY, WRITABLES)
                .trim()
                .startsWith(WRITABLES)) {
            return Reasons.create("another serialization precedes that of Writables", "ask for several reducers");
        }
        MapperAnalysis reducer = analyzeReducer(wiring, analyzer);
        PlacementReason position =
                PlacementReason.newBuilder().setClassName(wiring.getReducer()).build();
        if (!reducer.traits().getIndependent()) {
            return reducer.reasons().stream()
                    .findFirst()
                    .flatMap(reason -> Reasons.createAt(reason, reason.getMessage(), "ask for several reducers"));
        }
        if (reducer.traits().getHasSplitEffects() || reducer.traits().getReusesFailedParser()) {
            return Reasons.createAt(
                    position,
                    reducer.traits().getHasSplitEffects()
                            ? "the reducer's setup or cleanup writes output or uses a counter"
                            : "the reducer's CSV parser keeps state after a failure",
                    "ask for several reducers");
        }
        return Optional.empty();
    }

    /** The analyzer keeps the result. */
    static MapperAnalysis analyzeReducer(JobWiring wiring, MapperAnalyzer analyzer) {
        return analyzer.analyzeReducer(
                new MapperAnalyzer.Subject(wiring.getReducer(), wiring.getKeyClass(), wiring.getValueClass(), true));
    }
}
