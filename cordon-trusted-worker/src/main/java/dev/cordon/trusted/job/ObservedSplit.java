package dev.cordon.trusted.job;

import com.google.protobuf.ByteString;
import dev.cordon.jvm.access.AccessAgent;
import dev.cordon.protocol.CacheNames;
import dev.cordon.protocol.cache.CachedResult;
import dev.cordon.protocol.cache.ObservedInput;
import dev.cordon.protocol.date.DateCondition;
import dev.cordon.protocol.job.CounterValue;
import dev.cordon.protocol.job.Split;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.hadoop.EmissionCodec;
import dev.cordon.trusted.cache.BlockKey;
import dev.cordon.trusted.cache.ResultCache;
import dev.cordon.trusted.store.CounterValues;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.lib.output.TextOutputFormat;
import org.jspecify.annotations.Nullable;

/** The cached result of a split whose mapper is not proven. It is valid while every input that its task observed is unchanged. */
public final class ObservedSplit {
    private final ResultCache cache;
    private final String cacheName;
    private final Attempt attempt;
    private final JobResources job;
    private final Split split;
    private final InputRecorder recorder;
    private final Map<Integer, Integer> settingHashes;
    private @Nullable RecordedEmissions emissions;
    private @Nullable SplitInputs currentInputs;
    private @Nullable BlockKey key;
    private @Nullable CachedResult result;
    private boolean isReused;

    /** Passes a task's emissions on in batches. */
    interface BatchOutput {
        EmissionBatch getBatch();

        /** Null unless each emission has its own partition. */
        int @Nullable [] getPartitions();

        void flushBatch() throws IOException;
    }

    private ObservedSplit(ResultCache cache, String cacheName, Attempt attempt, int sliceIndex) {
        this.cache = cache;
        this.cacheName = cacheName;
        this.attempt = attempt;
        job = attempt.getResources();
        split = job.getSpec().getSplits(sliceIndex);
        recorder = new InputRecorder(job);
        settingHashes = CacheNames.hashSettings(job.getSpec());
    }

    /** Returns null unless the job's splits are cached in this way. Call it on the task's thread. */
    public static @Nullable ObservedSplit find(ResultCache cache, Attempt attempt, int sliceIndex) {
        JobResources job = attempt.getResources();
        String cacheName = CacheNames.getSplitCacheName(job.getPlan());
        return job.getPlan().getObservesSplits() && AccessAgent.isInstalled() && cache.isOpen(job.getJobId(), cacheName)
                ? new ObservedSplit(cache, cacheName, attempt, sliceIndex)
                : null;
    }

    public boolean isReused() {
        return isReused;
    }

    /** Why the result is not cached, or an empty string. */
    public String getObstacle() {
        return Objects.requireNonNullElse(recorder.findObstacle(), "");
    }

    public void refuse(String reason) {
        recorder.refuse(reason);
    }

    /** Call once the task has succeeded. */
    public void saveResult(long cpuNanos) {
        if (result == null || key == null || recorder.findObstacle() != null) {
            return;
        }
        DateCondition.Builder condition = DateCondition.newBuilder();
        for (ObservedInput input : result.getInputsList()) {
            if (input.getKind() == ObservedInput.Kind.SETTING) {
                int nameHash = input.getName().hashCode();
                condition.putSettingHashes(nameHash, settingHashes.getOrDefault(nameHash, 0));
            }
        }
        cache.addResult(job.getJobId(), cacheName, key, condition.build(), result, cpuNanos);
    }

    InputRecorder getRecorder() {
        return recorder;
    }

    /** Whether {@code task}, of a job with no reducer, writes only what its keys and values print. */
    static boolean printsOutput(HadoopTask task) throws ClassNotFoundException {
        return task.usesNewApi()
                ? task.getContext().getOutputFormatClass().equals(TextOutputFormat.class)
                : task.getConfiguration().getOutputFormat().getClass()
                        == org.apache.hadoop.mapred.TextOutputFormat.class;
    }

    /** Call once the task's committer is set up. */
    void startRecording(HadoopTask task) throws Exception {
        recorder.setPaused(true);
        JobConf configuration = task.getConfiguration();
        if (!AuditedCalls.isFormatLibrary(task.getCommitter().getClass().getName())) {
            refuse("the job's own committer may depend on its mapper's state");
        }
        key = createKey(configuration);
        currentInputs = new SplitInputs(job, configuration);
        recorder.startMapping(currentInputs);
        recorder.setPaused(false);
    }

    /** Gives {@code output} the cached emissions and {@code task} their counters, or else runs and observes {@code mapping}. */
    void restoreOrMap(HadoopTask task, BatchOutput output, HadoopTask.Step mapping) throws Exception {
        if (recorder.findObstacle() != null) {
            mapping.run();
            return;
        }
        recorder.setPaused(true);
        JobConf configuration = task.getConfiguration();
        SplitInputs inputs = Objects.requireNonNull(currentInputs);
        RecordedEmissions recorded = new RecordedEmissions(
                EmissionCodec.forKeys(configuration).getKind(),
                EmissionCodec.forValues(configuration).getKind());
        CachedResult cached = cache.findResult(
                job.getJobId(),
                cacheName,
                Objects.requireNonNull(key),
                condition -> CacheNames.matchesSettings(condition, settingHashes));
        if (cached != null && isCurrent(cached, inputs)) {
            for (ByteString batch : cached.getOutputsList()) {
                attempt.recordProgress();
                recorded.readBatch(batch, output.getBatch(), output.getPartitions());
                output.flushBatch();
            }
            for (CounterValue counter : cached.getCountersList()) {
                task.getCounter(counter.getGroup(), counter.getName()).setValue(counter.getValue());
            }
            isReused = true;
            return;
        }
        emissions = recorded;
        recorder.setPaused(false);
        try {
            mapping.run();
        } finally {
            recorder.setPaused(true);
        }
        if (recorder.findObstacle() == null) {
            CachedResult mapped = CachedResult.newBuilder()
                    .addAllOutputs(recorded.getBatches())
                    .addAllCounters(CounterValues.toMessages(task.copyCounters()))
                    .addAllInputs(recorder.listInputs())
                    .setInputDigest(SplitInputs.digestValues(recorder.listValues()))
                    .build();
            // A file may have changed while the task ran.
            result = isCurrent(mapped, inputs) ? mapped : null;
        }
    }

    /** Keeps the next batch of the mapper's emissions. */
    void captureBatch(BatchOutput output) throws IOException {
        if (emissions != null
                && recorder.findObstacle() == null
                && !emissions.tryAddBatch(output.getBatch(), output.getPartitions())) {
            refuse("a split's compressed output exceeds " + (RecordedEmissions.MAX_BYTES >> 20) + " MiB");
        }
    }

    private static boolean isCurrent(CachedResult result, SplitInputs inputs) {
        List<String> values = new ArrayList<>();
        try {
            for (ObservedInput input : result.getInputsList()) {
                values.add(inputs.describeValue(input));
            }
        } catch (IOException e) {
            // The mapper's own read reports the failure.
            return false;
        }
        return SplitInputs.digestValues(values).equals(result.getInputDigest());
    }

    private BlockKey createKey(JobConf configuration) {
        List<Object> parts = new ArrayList<>(List.of(
                split.getLength(),
                split.getClassName(),
                HexFormat.of().formatHex(split.getSerialized().toByteArray()),
                job.getWorkingDirectory(),
                configuration.getUseNewMapper(),
                // A sorter needs the partition of every emission.
                job.getPlan().getSplits().getSortsInMapTask(),
                // This selects the site file.
                UploadFileSystem.isNeeded(job.getSpec()),
                LocalInputs.PROCESS_DIGEST.get()));
        if (split.getFileIndex() < 0) {
            return BlockKey.createForSerializedSplit(split, parts);
        }
        parts.add(job.getInputFile(split.getFileIndex()).getPath());
        return BlockKey.createForSplit(job.getInputFile(split.getFileIndex()), split.getStart(), parts);
    }
}
