package dev.cordon.runtime.job;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import dev.cordon.analysis.JobCode;
import dev.cordon.format.BlockView;
import dev.cordon.protocol.untrusted.ClassFile;
import dev.cordon.protocol.untrusted.SanitizedMapResult;
import dev.cordon.protocol.untrusted.Setting;
import dev.cordon.protocol.untrusted.UntrustedCode;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.combine.HeldPartials;
import dev.cordon.runtime.combine.PartialMerger;
import dev.cordon.runtime.hadoop.JobClassLoaders;
import dev.cordon.runtime.hadoop.JobConfigurations;
import dev.cordon.runtime.hadoop.JobExecution;
import dev.cordon.runtime.hadoop.LoadedJob;
import dev.cordon.runtime.map.BlockMapper;
import dev.cordon.runtime.shuffle.SpillSpace;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A job as an untrusted worker runs it. Thread-safe. */
public final class SanitizedJob {
    private static final Logger LOG = LoggerFactory.getLogger(SanitizedJob.class);
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final int MAX_CACHED_CODES = 512;
    /** Jobs with equal classes share one instance, and with it their class loaders and compiled code. */
    private static final Cache<List<ClassFile>, JobCode> CODES = Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_CODES)
            .executor(Runnable::run)
            .build();

    private static final ThreadLocal<EmissionBatch> BATCH = ThreadLocal.withInitial(EmissionBatch::new);

    private final Supplier<JobRuntime> runtime;
    private final Set<JobExecution> executions = ConcurrentHashMap.newKeySet();
    private final Object heldLock = new Object();
    private @Nullable HeldPartials held;
    private volatile boolean cancelled;

    private SanitizedJob(UntrustedCode code) {
        runtime = Suppliers.memoize(() -> createRuntime(code));
    }

    /** Returns at once; the first block loads the code. */
    public static SanitizedJob load(UntrustedCode code) {
        return new SanitizedJob(code);
    }

    /** Maps one block on the calling platform thread. Any failure gives a result that is marked as failed. */
    public SanitizedMapResult mapBlock(BlockView sanitized, int sliceIndex) {
        long startNanos = THREADS.getCurrentThreadCpuTime();
        SanitizedMapResult.Builder result;
        try {
            result = executeMapper(runtime.get(), sanitized, sliceIndex);
        } catch (Throwable e) {
            // The batch may be what exhausted the heap.
            BATCH.remove();
            if (!cancelled) {
                LOG.warn("Slice {} failed: {}", sliceIndex, e.toString());
            }
            result = SanitizedMapResult.newBuilder().setFailed(true);
        }
        return result.setCpuMicros(TimeUnit.NANOSECONDS.toMicros(THREADS.getCurrentThreadCpuTime() - startNanos))
                .build();
    }

    /** Returns null when the job is cancelled or its partials cannot be merged. */
    public @Nullable HeldPartials findHeldPartials(SpillSpace spillSpace) {
        PartialMerger merger = runtime.get().findMerger();
        synchronized (heldLock) {
            if (held == null && merger != null && !cancelled) {
                held = new HeldPartials(merger, spillSpace);
            }
            return held;
        }
    }

    /** Makes the running and all later calls of {@link #mapBlock} fail promptly, and drops the held partials. */
    public void cancel() {
        cancelled = true;
        executions.forEach(JobExecution::cancel);
        synchronized (heldLock) {
            if (held != null) {
                held.close();
                held = null;
            }
        }
    }

    private SanitizedMapResult.Builder executeMapper(JobRuntime job, BlockView sanitized, int sliceIndex)
            throws Exception {
        JobExecution execution =
                new JobExecution(job.getJob().configuration().getClassLoader(), OutputStream.nullOutputStream());
        executions.add(execution);
        try {
            if (cancelled) {
                execution.cancel();
            }
            return execution.call(() -> {
                EmissionBatch batch = BATCH.get();
                BlockMapper mapper = job.acquireMapper();
                ByteString residue = mapper.mapSanitized(sanitized, batch);
                job.releaseMapper(mapper);
                return SanitizedMapResult.newBuilder()
                        .setResidue(residue)
                        .setPartial(job.getShuffle().encodePartial(sliceIndex, batch));
            });
        } finally {
            executions.remove(execution);
        }
    }

    private static JobRuntime createRuntime(UntrustedCode untrusted) {
        JobCode code = CODES.get(untrusted.getClassesList(), _ -> JobCode.fromUntrustedCode(untrusted));
        Map<String, String> settings = new HashMap<>();
        for (Setting setting : untrusted.getSettingsList()) {
            settings.put(setting.getName(), setting.getValue());
        }
        LoadedJob job = new LoadedJob(
                code,
                JobConfigurations.create(settings, JobClassLoaders.getSharedLoader(code)),
                untrusted.getMapperTraits());
        return new JobRuntime(job, untrusted.getReducerDecomposed());
    }
}
