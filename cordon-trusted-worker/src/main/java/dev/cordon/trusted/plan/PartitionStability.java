package dev.cordon.trusted.plan;

import dev.cordon.analysis.mapper.MapperAnalyzer;
import dev.cordon.bytecode.LibraryRules;
import dev.cordon.protocol.untrusted.MapperTraits;
import java.util.regex.Pattern;

/** Proves that a slice that is mapped again sends the same records to the same partitions. */
record PartitionStability(JobWiring wiring, MapperAnalyzer analyzer) {
    private static final Pattern STABLE_INPUT_FORMAT = Pattern.compile(
            "org\\.apache\\.hadoop\\.mapred[\\w.]*\\.(Text|KeyValueText|NLine|FixedLength|CombineText|CombineSequenceFile"
                    + "|SequenceFile(AsText|AsBinary)?)InputFormat|dev\\.cordon\\.[\\w.]*RowInputFormat");
    private static final Pattern STABLE_PARTITIONER = Pattern.compile(
            "org\\.apache\\.hadoop\\.mapred[\\w.]*\\.(Hash|KeyFieldBased|Binary|TotalOrder)Partitioner");
    private static final String MAP_RUNNER_SETTING = "mapred.map.runner.class";

    /** {@code unmodified} are the traits of the job's own mappers, in which no trap hides a call. */
    boolean isStable(MapperTraits unmodified) {
        return unmodified.getDeterministic()
                && wiring.configuration().get(MAP_RUNNER_SETTING) == null
                && STABLE_INPUT_FORMAT.matcher(wiring.getInputFormat()).matches()
                && (wiring.configuration().getNumReduceTasks() <= 1 || hasStablePartitioner());
    }

    /** A library's partitioner calls the key's {@code hashCode}, {@code toString} or {@code compareTo}. */
    private boolean hasStablePartitioner() {
        String partitioner = wiring.getPartitioner();
        if (STABLE_PARTITIONER.matcher(partitioner).matches()
                && LibraryRules.isLeaf(wiring.getKeyClass().replace('.', '/'))) {
            return true;
        }
        return analyzer.getHierarchy().isAnalyzed(partitioner.replace('.', '/'))
                && analyzer.analyzePartitioner(wiring.createSubject(partitioner))
                        .traits()
                        .getDeterministic();
    }
}
