package dev.cordon.runtime.map;

import com.google.protobuf.ByteString;
import dev.cordon.format.BlockView;
import dev.cordon.format.CorruptBlockException;
import dev.cordon.format.OriginalView;
import dev.cordon.protocol.untrusted.MapperTraits;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.JobFailedException;
import dev.cordon.runtime.UnusableResultException;
import dev.cordon.runtime.hadoop.JobExecution;
import dev.cordon.runtime.symbolic.RowScope;
import dev.cordon.runtime.vector.VectorMapper;
import dev.cordon.text.BlockCache;
import java.lang.reflect.InvocationTargetException;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps blocks with rewritten classes. After any failure of those, only the unmodified classes decide the outcome. */
final class ColumnarMapper implements BlockMapper {
    private static final Logger LOG = LoggerFactory.getLogger(ColumnarMapper.class);

    private final MapperTraits traits;
    private final boolean runsSplitMethods;
    private final MapperSource rewritten;

    /** For sanitized blocks. It differs from {@link #rewritten} when a library has stand-ins. */
    private final MapperSource withStandIns;

    /** The slower rewrite, for a mapper that passes sensitive fields through containers. */
    private final MapperSource withContainers;

    private final MapperSource unmodified;
    private @Nullable VectorMapper vectorMapper;
    private BitSet columnsRead = new BitSet();
    private int deferredRowCount;
    private boolean rewriteFailed;

    private interface Run<T> {
        T execute(RowScope scope) throws Throwable;
    }

    ColumnarMapper(
            MapperTraits traits,
            boolean runsSplitMethods,
            MapperSource rewritten,
            MapperSource withStandIns,
            MapperSource withContainers,
            MapperSource unmodified) {
        this.withStandIns = withStandIns;
        this.withContainers = withContainers;
        this.traits = traits;
        this.runsSplitMethods = runsSplitMethods;
        this.rewritten = rewritten;
        this.unmodified = unmodified;
    }

    @Override
    public ByteString mapSanitized(BlockView sanitized, EmissionBatch output) {
        SanitizedResult result = mapSanitized(withStandIns, sanitized, output);
        return (result.needsContainers() ? mapSanitized(withContainers, sanitized, output) : result).residue();
    }

    private record SanitizedResult(ByteString residue, boolean needsContainers) {}

    private SanitizedResult mapSanitized(MapperSource mappers, BlockView sanitized, EmissionBatch output) {
        return execute(sanitized, true, output, scope -> {
            SanitizedRun run = new SanitizedRun(scope, mappers, traits, output);
            ByteString residue = Residues.encode(run.mapBlock());
            deferredRowCount = run.getDeferredRowCount();
            return new SanitizedResult(residue, run.isLimitedBySensitiveColumn());
        });
    }

    @Override
    public MapSummary completeSanitized(
            OriginalView original, BlockContext context, ByteString residue, EmissionBatch output)
            throws UnusableResultException {
        try {
            return execute(
                    original,
                    false,
                    output,
                    scope -> createRun(scope, context, output).complete(Residues.decode(residue)));
        } catch (JobFailedException e) {
            // Only the class of another failure is named, since its message may quote a field.
            Throwable cause = e.getCause();
            throw cause instanceof UnusableResultException unusable
                    ? unusable
                    : new UnusableResultException("The residue could not be completed: " + getClassName(cause));
        }
    }

    @Override
    public MapSummary mapOriginal(OriginalView original, BlockContext context, EmissionBatch output) {
        String failure = "";
        if (!rewriteFailed) {
            try {
                return execute(
                        original,
                        false,
                        output,
                        scope -> createRun(scope, context, output).mapAllRows());
            } catch (JobFailedException e) {
                failure = getClassName(e.getCause());
            }
        }
        MapSummary summary = execute(
                original,
                false,
                output,
                scope -> new OriginalRun(scope, context, unmodified, runsSplitMethods, output).mapBytes());
        columnsRead.set(0, original.getColumnCount());
        if (!rewriteFailed) {
            rewriteFailed = true;
            LOG.info("A mapper runs unmodified, because its rewritten classes ended with {}", failure);
        }
        return summary;
    }

    @Override
    public BitSet getColumnsRead() {
        return columnsRead;
    }

    @Override
    public int getDeferredRowCount() {
        return deferredRowCount;
    }

    private OriginalRun createRun(RowScope scope, BlockContext context, EmissionBatch output) throws Throwable {
        if (vectorMapper == null) {
            vectorMapper = unmodified.createReadyMapper().traceMapMethod();
        }
        return new OriginalRun(scope, context, rewritten, runsSplitMethods, output).useVectorMapper(vectorMapper);
    }

    private <T> T execute(BlockView view, boolean sanitized, EmissionBatch output, Run<T> run) {
        output.clear();
        ClassLoader contextLoader = Thread.currentThread().getContextClassLoader();
        try (RowScope scope = RowScope.open(view, sanitized)) {
            BlockCache.identifyJob(traits);
            columnsRead = scope.getColumnsRead();
            try {
                return run.execute(scope);
            } catch (Throwable e) {
                discardReadyMappers();
                output.clear();
                JobExecution.checkCancellation();
                scope.checkReads();
                switch (e) {
                    case OutOfMemoryError error -> throw error;
                    case CorruptBlockException corruption -> throw corruption;
                    case InvocationTargetException wrapper ->
                        throw new JobFailedException("Map", wrapper.getTargetException());
                    default -> throw new JobFailedException("Map", e);
                }
            }
        } finally {
            if (traits.getHasCache()) {
                discardReadyMappers();
            }
            Thread.currentThread().setContextClassLoader(contextLoader);
        }
    }

    private void discardReadyMappers() {
        rewritten.discardReadyMapper();
        withStandIns.discardReadyMapper();
        withContainers.discardReadyMapper();
        unmodified.discardReadyMapper();
    }

    private static String getClassName(@Nullable Throwable failure) {
        return failure == null ? "" : failure.getClass().getName();
    }
}
