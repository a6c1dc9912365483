package dev.cordon.trusted.server;

import com.google.common.base.Preconditions;
import com.google.common.collect.Lists;
import dev.cordon.analysis.JobCode;
import dev.cordon.format.BlockView;
import dev.cordon.format.OriginalView;
import dev.cordon.ingest.block.EncodedBlock;
import dev.cordon.ingest.block.OriginalBlock;
import dev.cordon.ingest.testing.MemoryIngest;
import dev.cordon.protocol.MapStrategy;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.Split;
import dev.cordon.protocol.node.Provenance;
import dev.cordon.protocol.task.JobPlan;
import dev.cordon.protocol.untrusted.SanitizedMapResult;
import dev.cordon.protocol.untrusted.UntrustedCode;
import dev.cordon.protocol.untrusted.UntrustedJobSlice;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.codec.SourceBlock;
import dev.cordon.runtime.hadoop.JobConfigurations;
import dev.cordon.runtime.hadoop.LoadedJob;
import dev.cordon.runtime.hadoop.isolation.JobClassLoaders;
import dev.cordon.runtime.job.JobRuntime;
import dev.cordon.runtime.job.SanitizedJob;
import dev.cordon.runtime.map.BlockMapper;
import dev.cordon.runtime.map.BlockMapper.BlockContext;
import dev.cordon.runtime.map.BlockMapper.MapSummary;
import dev.cordon.runtime.map.Interleaver;
import dev.cordon.runtime.map.Residues;
import dev.cordon.runtime.sample.SampleCatalog;
import dev.cordon.runtime.sample.SampleInput;
import dev.cordon.runtime.sample.SampleSlice;
import dev.cordon.runtime.sample.WarmUp;
import dev.cordon.runtime.shuffle.ByteLog;
import dev.cordon.runtime.shuffle.Shuffle;
import dev.cordon.runtime.shuffle.SpillSpace;
import dev.cordon.trusted.plan.AnalyzingPlanner;
import io.grpc.Context;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.reduce.WrappedReducer;
import org.jspecify.annotations.Nullable;

/** The warm-up of a trusted worker: it plans the jobs of one sample input, maps it in each way, and reduces the output. */
final class TrustedSamples {
    private static final int SLICE_COUNT = 4;

    private final SampleInput sample;
    private final MemoryIngest.IngestedFile file;
    private final ByteBuffer original;
    private final FileEntry input;
    private final BlockContext location;
    private final SpillSpace spillSpace;
    private final Map<Map<String, String>, SanitizedMapResult> resultsBySettings = new HashMap<>();

    /** {@code result} is null for a job that stays in the trusted pool. */
    private record Job(
            JobRuntime runtime,
            Shuffle.MapOutputBuffer buffer,
            @Nullable SanitizedMapResult result) {}

    TrustedSamples(SampleInput sample, Path spillDirectory) throws IOException {
        this.sample = sample;
        byte[] content = sample.content().get();
        file = MemoryIngest.ingest(sample.policy(), content);
        EncodedBlock block = file.blocks().getFirst();
        // Real blocks are mapped files, and compiled code depends on the kind of buffer.
        original = ByteBuffer.allocateDirect(block.originalBytes().length).put(0, block.originalBytes());
        input = FileEntry.newBuilder()
                .setPath("/" + sample.name())
                .setLength(content.length)
                .setTable(file.table())
                .addBlocks(block.block())
                .build();
        location = new BlockContext(
                input.getPath(), 0, content.length, List.of(new BlockMapper.SplitRange(0, content.length, 0)));
        spillSpace = new SpillSpace(spillDirectory, Runtime.getRuntime().maxMemory() / 16);
    }

    /** Runs the jobs of every sample input {@code roundCount} times. */
    static void runRounds(int roundCount, Path spillDirectory, Runnable pause)
            throws IOException, InterruptedException {
        List<TrustedSamples> inputs = new ArrayList<>();
        for (SampleInput sample : SampleCatalog.listInputs()) {
            pause.run();
            inputs.add(new TrustedSamples(sample, spillDirectory));
        }
        for (int round = 0; round < roundCount; round++) {
            for (TrustedSamples input : inputs) {
                input.runJobs(pause);
            }
        }
    }

    /** Runs every sample job, from new classes, and returns the number of those that were offloaded. */
    int runJobs(Runnable pause) throws IOException, InterruptedException {
        JobCode code = SampleCatalog.readCode();
        // The key is not the cluster's, so no gateway would accept this planner's code.
        AnalyzingPlanner planner = new AnalyzingPlanner(
                new Provenance(new byte[Provenance.KEY_BYTES]),
                _ -> file.dictionary(),
                _ -> OriginalBlock.open(original).getSanitizedView());
        BlockView sanitized = OriginalBlock.open(original).getSanitizedView();
        List<Job> jobs = new ArrayList<>();
        for (Map<String, String> settings : sample.jobs()) {
            pause.run();
            if (planJob(planner, code, settings, sanitized) instanceof Job job) {
                jobs.add(job);
            }
        }
        for (int slice = 0; slice < SLICE_COUNT; slice++) {
            OriginalView block = OriginalBlock.open(original);
            for (List<Job> step : Lists.partition(jobs, WarmUp.JOBS_PER_STEP)) {
                pause.run();
                List<SampleSlice<MapSummary>> slices = new ArrayList<>();
                for (Job job : step) {
                    slices.add(beginSlice(job, block, slice));
                }
                Interleaver.mapSlices(slices);
            }
        }
        for (Job job : jobs) {
            pause.run();
            compareWithUnmodified(job);
            runReducer(job);
        }
        JobRuntime.releaseCode(code);
        return resultsBySettings.size();
    }

    /** Returns null for a job that is only planned, since its mapper keeps state. */
    private @Nullable Job planJob(
            AnalyzingPlanner planner, JobCode code, Map<String, String> settings, BlockView sanitized)
            throws IOException {
        JobSpec spec = JobSpec.newBuilder()
                .addSplits(Split.newBuilder().setLength(input.getLength()))
                .setReduceCount(1)
                .putAllSettings(settings)
                .build();
        JobConf configuration = JobConfigurations.create(settings, JobClassLoaders.getSharedLoader(code));
        JobPlan plan = planner.planJob(0, spec, code, configuration, List.of(input), System.nanoTime());
        if (plan.hasReplay()) {
            return null;
        }
        if (plan.hasUntrustedCode() && !resultsBySettings.containsKey(settings)) {
            UntrustedCode untrusted =
                    UntrustedCode.parseFrom(plan.getUntrustedCode().getCode());
            resultsBySettings.put(
                    settings,
                    SanitizedJob.load(untrusted)
                            .beginBlock(sanitized, UntrustedJobSlice.getDefaultInstance())
                            .finish());
        }
        MapStrategy.of(plan).getBlockPlan().getColumnSettingsMap().forEach(configuration::set);
        JobRuntime runtime =
                new JobRuntime(new LoadedJob(code, configuration, plan.getMapperTraits()), plan.getReducerDecomposed());
        return new Job(runtime, runtime.getShuffle().createBuffer(spillSpace), resultsBySettings.get(settings));
    }

    private SampleSlice<MapSummary> beginSlice(Job job, OriginalView block, int slice) throws IOException {
        BlockMapper mapper = job.runtime.acquireMapper();
        EmissionBatch batch = new EmissionBatch();
        // The trusted pool also maps some blocks of an offloaded job whole.
        SanitizedMapResult result = slice % 2 == 1 ? null : job.result;
        return new SampleSlice<>(
                result == null
                        ? mapper.beginOriginal(block, location, batch)
                        : mapper.beginCompletion(block, location, Residues.decode(result.getResidue()), batch),
                _ -> {
                    job.runtime.releaseMapper(mapper);
                    if (result == null) {
                        job.buffer.addBatch(slice, batch);
                    } else {
                        job.buffer.addPartial(
                                0,
                                job.runtime
                                        .getShuffle()
                                        .decodePartial(
                                                0,
                                                result.getPartial(),
                                                SourceBlock.createForReading(block.getSanitizedView())),
                                batch);
                    }
                });
    }

    /** As for a job's first block. The unmodified classes also run the parsers of the JDK and of shared libraries. */
    private void compareWithUnmodified(Job job) {
        OriginalView block = OriginalBlock.open(original);
        BlockMapper mapper = job.runtime.acquireMapper();
        EmissionBatch actual = new EmissionBatch();
        EmissionBatch expected = new EmissionBatch();
        mapper.beginOriginal(block, location, actual).finish();
        mapper.beginUnmodified(block, block::readParts, location, expected).finish();
        Preconditions.checkState(
                job.runtime.getShuffle().matches(0, new Shuffle.Emissions(new EmissionBatch()), actual, expected),
                "The rewritten mapper of a sample job differs from the unmodified one");
    }

    @SuppressWarnings("unchecked")
    private void runReducer(Job job) throws IOException, InterruptedException {
        try (Shuffle.MapOutputBuffer buffer = job.buffer;
                ByteLog partition = new ByteLog(spillSpace)) {
            buffer.writePartition(0, partition);
            try (Shuffle.ReduceInput groups =
                    job.runtime.getShuffle().openPartition(0, List.of(partition.getContent()), spillSpace)) {
                ((Reducer<Object, Object, Object, Object>) groups.createReducer()).run(createContext(groups));
            }
        }
    }

    private static Reducer<Object, Object, Object, Object>.Context createContext(Shuffle.ReduceInput groups) {
        return new WrappedReducer<Object, Object, Object, Object>().new Context(null) {
            @Override
            public boolean nextKey() throws IOException {
                return groups.nextGroup();
            }

            @Override
            public @Nullable Object getCurrentKey() {
                return groups.getKey();
            }

            @Override
            public Iterable<Object> getValues() {
                return groups.getValues();
            }

            @Override
            public void write(Object key, Object value) {}
        };
    }
}
