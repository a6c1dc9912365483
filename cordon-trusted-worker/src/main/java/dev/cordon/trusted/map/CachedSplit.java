package dev.cordon.trusted.map;

import com.google.protobuf.ByteString;
import dev.cordon.api.RowLayout;
import dev.cordon.protocol.CacheNames;
import dev.cordon.protocol.cache.CachedResult;
import dev.cordon.protocol.date.DateCondition;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.Split;
import dev.cordon.protocol.task.JobPlan;
import dev.cordon.protocol.task.MapTask;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.UnusableResultException;
import dev.cordon.runtime.hadoop.TaskCounters;
import dev.cordon.runtime.shuffle.Shuffle;
import dev.cordon.trusted.cache.BlockKey;
import dev.cordon.trusted.cache.ResultCache;
import dev.cordon.trusted.job.JobResources;
import dev.cordon.trusted.job.SetupDigest;
import dev.cordon.trusted.store.CounterValues;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.fs.Path;
import org.jspecify.annotations.Nullable;

/** Reads and writes the cached result of one split, which is mapped whole or replayed. Use it within the job's attempt. */
final class CachedSplit {
    /** A hit is decoded whole before any of it is stored. */
    private static final int MAX_ENCODED_BYTES = 16 << 20;

    private final ResultCache cache;
    private final String cacheName;
    private final JobResources job;
    private final SliceWriter writer;
    private final BlockKey key;
    private final CachedResult.Builder result = CachedResult.newBuilder();
    private long encodedBytes;

    private CachedSplit(ResultCache cache, String cacheName, JobResources job, SliceWriter writer, BlockKey key) {
        this.cache = cache;
        this.cacheName = cacheName;
        this.job = job;
        this.writer = writer;
        this.key = key;
    }

    /** Returns null when the job's splits are not cached. */
    static @Nullable CachedSplit find(ResultCache cache, JobResources job, MapTask task, SliceWriter writer) {
        JobPlan plan = writer.getJob().getPlan();
        String cacheName = CacheNames.getSplitCacheName(plan);
        if (cacheName.isEmpty() || plan.getObservesSplits() || !cache.isOpen(job.getJobId(), cacheName)) {
            return null;
        }
        Split split = job.getSpec().getSplits(writer.getSlice().getSliceIndex());
        FileEntry file = job.getInputFile(split.getFileIndex());
        Optional<String> setupDigest = plan.getDigestsSetup() && !plan.hasReplay()
                ? job.getSetupDigest(file.getPath()).map(SetupDigest.Result::digest)
                : Optional.of("");
        return setupDigest
                .map(digest -> BlockKey.createForSplit(
                        file,
                        split.getStart(),
                        List.of(
                                digest,
                                file.getPath(),
                                split.getLength(),
                                // Under MultipleInputs, this names the mapper.
                                HexFormat.of().formatHex(split.getSerialized().toByteArray()),
                                task.getRevocationHash(),
                                RowLayout.listSettings(job.getJob().configuration(), new Path(file.getPath())))))
                .map(key -> new CachedSplit(cache, cacheName, job, writer, key))
                .orElse(null);
    }

    /** Adds the split's output to its store, and returns its counters; or null on a miss. */
    @Nullable
    TaskCounters tryRestoreOutput() throws IOException {
        CachedResult cached = cache.findResult(job.getJobId(), cacheName, key, List.of());
        if (cached == null) {
            return null;
        }
        Shuffle shuffle = job.getOutputShuffle();
        int sliceIndex = writer.getSlice().getSliceIndex();
        List<Shuffle.Partial> partials = new ArrayList<>();
        try {
            for (ByteString output : cached.getOutputsList()) {
                partials.add(shuffle.decodeResult(sliceIndex, output));
            }
        } catch (UnusableResultException e) {
            return null;
        }
        for (Shuffle.Partial partial : partials) {
            writer.openBuffer(shuffle).addPartial(sliceIndex, partial, new EmissionBatch());
        }
        return CounterValues.fromMessages(cached.getCountersList());
    }

    /** Keeps the next batch of the split's output for {@link #saveResult}. */
    void captureOutput(EmissionBatch batch) {
        try {
            if (encodedBytes <= MAX_ENCODED_BYTES && batch.getSize() > 0) {
                ByteString output =
                        job.getOutputShuffle().encodeResult(writer.getSlice().getSliceIndex(), null, batch);
                result.addOutputs(output);
                encodedBytes += output.size();
            }
        } catch (IllegalArgumentException e) {
            encodedBytes = Long.MAX_VALUE;
        }
    }

    /** Call once the split is mapped. */
    void saveResult(TaskCounters counters, long cpuNanos) {
        if (encodedBytes <= MAX_ENCODED_BYTES) {
            result.addAllCounters(CounterValues.toMessages(counters));
            cache.addResult(
                    job.getJobId(), cacheName, key, DateCondition.getDefaultInstance(), result.build(), cpuNanos);
        }
    }
}
