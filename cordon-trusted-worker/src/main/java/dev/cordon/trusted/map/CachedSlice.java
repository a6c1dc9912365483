package dev.cordon.trusted.map;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.cordon.api.RowLayout;
import dev.cordon.format.BlockView;
import dev.cordon.format.OriginalView;
import dev.cordon.protocol.CacheNames;
import dev.cordon.protocol.MapperIndexes;
import dev.cordon.protocol.cache.CachedResult;
import dev.cordon.protocol.date.DateCondition;
import dev.cordon.protocol.date.DateDependence;
import dev.cordon.protocol.date.DateUses;
import dev.cordon.protocol.job.Placement;
import dev.cordon.protocol.task.JobPlan;
import dev.cordon.protocol.task.MapStatistics;
import dev.cordon.protocol.task.MapTask;
import dev.cordon.protocol.untrusted.MapperTraits;
import dev.cordon.runtime.BatchPool;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.ThreadCpuTime;
import dev.cordon.runtime.UnusableResultException;
import dev.cordon.runtime.date.DateRecorder;
import dev.cordon.runtime.date.DateValues;
import dev.cordon.runtime.job.JobRuntime;
import dev.cordon.runtime.map.BlockMapper;
import dev.cordon.runtime.map.BlockMapper.BlockContext;
import dev.cordon.runtime.map.BlockMapper.MapSummary;
import dev.cordon.runtime.map.Residues;
import dev.cordon.runtime.shuffle.Shuffle;
import dev.cordon.trusted.cache.BlockKey;
import dev.cordon.trusted.cache.ResultCache;
import dev.cordon.trusted.job.Attempt;
import dev.cordon.trusted.job.JobResources;
import dev.cordon.trusted.job.SetupDigest;
import dev.cordon.trusted.job.Task;
import dev.cordon.trusted.store.CounterValues;
import dev.cordon.trusted.store.Store;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapred.JobConf;
import org.jspecify.annotations.Nullable;

/** Reads and writes the cached result of one block for one job. */
final class CachedSlice {
    private static final int SAMPLED_ROW_COUNT = 64;

    private final ResultCache cache;
    private final String cacheName;
    private final JobResources job;
    private final SliceWriter writer;
    private final BlockContext location;
    private final BlockKey key;
    private final DateDependence dates;
    /** Differs from that of {@link #dates} if the mapper's setup reads files. */
    private final List<ByteString> dateValues;

    private final DateRecorder recorder = new DateRecorder();
    private DateUses untrustedUses = DateUses.getDefaultInstance();
    private DateUses sampledUses = DateUses.getDefaultInstance();
    private CachedResult.@Nullable Builder result;

    private CachedSlice(
            ResultCache cache,
            String cacheName,
            JobResources job,
            MapTask task,
            SliceWriter writer,
            SetupDigest.Result setup) {
        this.cache = cache;
        this.cacheName = cacheName;
        this.job = job;
        this.writer = writer;
        dates = writer.getJob().getPlan().getDateDependence();
        dateValues = setup.dateValues();
        location = job.createBlockContext(
                task.getPath(), task.getOffsetInFile(), task.getBlock().getLength());
        JobConf configuration = job.getJob().configuration();
        key = BlockKey.create(
                task.getBlock(),
                List.of(
                        setup.digest(),
                        location.path(),
                        MapperIndexes.findMapperIndex(writer.getJob().getPlan(), task.getPath()),
                        location.offsetInFile(),
                        location.startsWithFirstRecord(),
                        // Task numbers change when files are added, and are applied only after the cache.
                        location.splits().stream()
                                .map(split ->
                                        List.of(split.start(), split.length(), split.beginsSplit(), split.endsSplit()))
                                .toList(),
                        RowLayout.listSettings(configuration, new Path(location.path()))));
    }

    /** Returns null when the job's results are not cached. May run the job's code, as part of {@code owner}. */
    static @Nullable CachedSlice find(ResultCache cache, Task owner, MapTask task, SliceWriter writer) {
        JobPlan plan = writer.getJob().getPlan();
        String cacheName = CacheNames.getCacheName(plan);
        if (cacheName.isEmpty()) {
            return null;
        }
        JobResources job = writer.getJob().loadResources();
        // The digest precedes every setup on this worker, so no mapper has read an older file than it names.
        Optional<SetupDigest.Result> setupDigest = plan.getDigestsSetup()
                ? owner.callAttempt(new Attempt(writer.getJob(), null), () -> job.getSetupDigest(task.getPath()))
                : Optional.of(
                        new SetupDigest.Result("", plan.getDateDependence().getValuesList()));
        return setupDigest
                .filter(_ -> cache.isOpen(job.getJobId(), cacheName))
                .map(digest -> new CachedSlice(cache, cacheName, job, task, writer, digest))
                .orElse(null);
    }

    /** A job that is placed in the trusted pool uses no result of the untrusted one, which only a sample has checked. */
    @Nullable
    CachedResult findResult() {
        CachedResult found = cache.findResult(job.getJobId(), cacheName, key, dates.getValuesList());
        return found != null
                        && (job.getSpec().getPlacement() != Placement.PLACEMENT_TRUSTED
                                || found.getUntrustedWorkerId().isEmpty())
                        && DateValues.satisfyCondition(dateValues, found.getDateCondition())
                ? found
                : null;
    }

    /** Job code that maps the block must run before the result is closed. */
    DateRecorder.Installation recordDateUses() {
        return DateRecorder.install(recorder);
    }

    /**
     * Learns for which dates the block may be requested from the untrusted pool again. That must not depend on a
     * withheld field, nor on where the block is mapped, so fixed rows of the sanitized copy decide. Use it within the
     * job's attempt.
     */
    void sampleDateUses(OriginalView original) {
        JobPlan plan = writer.getJob().getPlan();
        MapperTraits traits = plan.getMapperTraits();
        if (!dates.getSamplesSanitizedRows()
                || dates.getValuesCount() == 0
                || (traits.getDelegatesCount() > 0
                        && !traits.getDelegates(MapperIndexes.findMapperIndex(plan, location.path()))
                                .getMapsUntrusted())) {
            return;
        }
        BlockView sanitized = original.getSanitizedView();
        BitSet rows = new BitSet();
        for (long index = 0; index < SAMPLED_ROW_COUNT && sanitized.getRowCount() > 0; index++) {
            rows.set((int) (index * (sanitized.getRowCount() - 1) / (SAMPLED_ROW_COUNT - 1)));
        }
        JobRuntime runtime = job.selectMapper(location.path()).getSanitizedRuntime();
        BlockMapper mapper = runtime.acquireMapper();
        DateRecorder sampled = new DateRecorder();
        try (var _ = DateRecorder.install(sampled)) {
            mapper.traceRows(sanitized, rows);
        }
        runtime.releaseMapper(mapper);
        sampledUses = DateValues.removeShifts(sampled.getUses());
    }

    /** Adds what the untrusted worker that mapped a part of the block did with the date values. */
    void addUntrustedDateUses(ByteString residue) throws IOException {
        if (dates.getValuesCount() > 0) {
            untrustedUses = Residues.decode(residue).getDateUses();
        }
    }

    /** Commits the slice, and returns whether {@code cached} was usable. Use it within the job's attempt. */
    boolean tryReplay(CachedResult cached) throws IOException {
        long startNanos = ThreadCpuTime.readNanos();
        Shuffle.Partial partial;
        try {
            partial =
                    job.getRuntime().getShuffle().decodeResult(writer.getSlice().getSliceIndex(), cached.getOutputs(0));
        } catch (UnusableResultException e) {
            return false;
        }
        MapSummary summary = new MapSummary(
                0,
                0,
                0,
                CounterValues.fromMessages(cached.getCountersList()),
                Longs.toArray(cached.getSplitStartsList()));
        EmissionBatch empty = BatchPool.acquireBatch();
        empty.clear();
        writer.addBlock(job, partial, empty, location, summary);
        BatchPool.releaseBatch(empty);
        MapStatistics statistics = MapStatistics.newBuilder()
                .setRowsReused(cached.getRowCount())
                .setCpuNanos(ThreadCpuTime.readNanos() - startNanos)
                .build();
        writer.describeReuse(cached.getUntrustedWorkerId());
        writer.commit(
                new Store.SliceResult(summary.counters(), List.of(), statistics, cached.getUntrustedWorkerId()), 0);
        return true;
    }

    /** Keeps the block's whole output for {@link #saveResult}, unless it is too large. */
    void captureOutput(Shuffle.@Nullable Partial partial, EmissionBatch remainder, MapSummary summary) {
        ByteString output;
        try {
            output =
                    job.getRuntime().getShuffle().encodeResult(writer.getSlice().getSliceIndex(), partial, remainder);
        } catch (IllegalArgumentException e) {
            markMapped();
            return;
        }
        result = CachedResult.newBuilder()
                .addOutputs(output)
                .setRowCount(summary.rowsMappedUntrusted() + summary.rowsMappedTrusted())
                .addAllCounters(CounterValues.toMessages(summary.counters()))
                .addAllSplitStarts(Longs.asList(summary.splitStarts()));
    }

    /** Call once the slice is committed. */
    void saveResult(String untrustedWorkerId, long cpuNanos) {
        if (result != null) {
            DateUses uses =
                    recorder.getUses().toBuilder().mergeFrom(untrustedUses).build();
            result.setUntrustedWorkerId(untrustedWorkerId)
                    .setDateCondition(DateValues.createCondition(uses, dateValues));
            addRecord(dates.getSamplesSanitizedRows() ? sampledUses : uses, result.build(), cpuNanos);
        }
    }

    /** Keeps the block inside on later runs, since a withheld field may be the reason that it has no result. */
    void markMapped() {
        addRecord(sampledUses, null, 0);
    }

    private void addRecord(DateUses listedUses, @Nullable CachedResult record, long cpuNanos) {
        DateCondition condition = DateValues.createCondition(listedUses, dates.getValuesList());
        cache.addResult(job.getJobId(), cacheName, key, condition, record, cpuNanos);
    }
}
