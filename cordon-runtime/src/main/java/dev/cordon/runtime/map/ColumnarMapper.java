package dev.cordon.runtime.map;

import com.google.protobuf.ByteString;
import dev.cordon.format.BlockView;
import dev.cordon.format.CorruptBlockException;
import dev.cordon.format.OriginalView;
import dev.cordon.protocol.residue.Residue;
import dev.cordon.protocol.untrusted.MapperTraits;
import dev.cordon.runtime.DeclarationViolatedException;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.JobFailedException;
import dev.cordon.runtime.SplitsRequiredException;
import dev.cordon.runtime.UnusableResultException;
import dev.cordon.runtime.hadoop.isolation.JobExecution;
import dev.cordon.runtime.map.BlockMapper.BlockContext;
import dev.cordon.runtime.map.BlockMapper.MapSummary;
import dev.cordon.runtime.symbolic.term.DeferralTrace;
import dev.cordon.runtime.symbolic.term.RowScope;
import java.lang.reflect.InvocationTargetException;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps blocks with rewritten classes. After any failure of those, only the unmodified classes decide the outcome. */
final class ColumnarMapper implements BlockMapper {
    private static final Logger LOG = LoggerFactory.getLogger(ColumnarMapper.class);

    private final MapperTraits traits;
    private final boolean runsSplitMethods;
    /** Then {@link #unmodified} has them too, so only the job's own reader can decide. */
    private final boolean hasRecordStandIns;

    private final MapperSource rewritten;

    /** For sanitized blocks. It differs from {@link #rewritten} when a library has stand-ins. */
    private final MapperSource withStandIns;

    /** The slower rewrite, for a mapper that passes sensitive fields through containers. */
    private final MapperSource withContainers;

    private final MapperSource unmodified;
    private BitSet columnsRead = new BitSet();
    private int deferredRowCount;
    private boolean rewriteFailed;
    private boolean usedContainers;

    private interface Step<A, T> {
        T execute(A argument) throws Throwable;
    }

    ColumnarMapper(
            MapperTraits traits,
            boolean runsSplitMethods,
            boolean hasRecordStandIns,
            MapperSource rewritten,
            MapperSource withStandIns,
            MapperSource withContainers,
            MapperSource unmodified) {
        this.withStandIns = withStandIns;
        this.withContainers = withContainers;
        this.traits = traits;
        this.runsSplitMethods = runsSplitMethods;
        this.hasRecordStandIns = hasRecordStandIns;
        this.rewritten = rewritten;
        this.unmodified = unmodified;
    }

    @Override
    public BlockPass<ByteString, RuntimeException> beginSanitized(BlockView sanitized, EmissionBatch output) {
        return new Pass<SanitizedRun.Result, ByteString, RuntimeException>(
                sanitized, true, output, scope -> new SanitizedRun(scope, withStandIns, traits, output)) {
            @Override
            public ByteString finish() {
                SanitizedRun.Result result = finishRun();
                // A library could reach a container's placeholders through the field of an exposed class.
                usedContainers = result.isLimitedBySensitiveColumn() && traits.getExposedClassesCount() == 0;
                if (usedContainers) {
                    result = rerun(scope -> new SanitizedRun(scope, withContainers, traits, output));
                }
                deferredRowCount = result.deferredRowCount();
                return result.residue();
            }
        };
    }

    @Override
    public BlockPass<MapSummary, UnusableResultException> beginCompletion(
            OriginalView original, BlockContext context, Residue residue, EmissionBatch output) {
        return new Pass<MapSummary, MapSummary, UnusableResultException>(
                original,
                false,
                output,
                scope -> createRun(scope, context, output).selectDeferredRows(residue)) {
            @Override
            public MapSummary finish() throws UnusableResultException {
                try {
                    return finishRun();
                } catch (JobFailedException e) {
                    // Only the class of another failure is named, since its message may quote a field.
                    Throwable cause = e.getCause();
                    throw cause instanceof UnusableResultException unusable
                            ? unusable
                            : new UnusableResultException("The residue could not be completed: " + getClassName(cause));
                }
            }
        };
    }

    @Override
    public BlockPass<MapSummary, RuntimeException> beginOriginal(
            OriginalView original, BlockContext context, EmissionBatch output) {
        if (rewriteFailed) {
            return beginUnmodified(original, original::readParts, context, output);
        }
        return new Pass<MapSummary, MapSummary, RuntimeException>(
                original,
                false,
                output,
                scope -> createRun(scope, context, output).selectAllRows()) {
            @Override
            public MapSummary finish() {
                try {
                    return finishRun();
                } catch (JobFailedException e) {
                    if (traits.getCallsDeclaredLibraries()) {
                        throw new SplitsRequiredException("the mapper failed, and it calls declared libraries");
                    }
                    if (hasRecordStandIns) {
                        throw e;
                    }
                    MapSummary summary = beginUnmodified(original, original::readParts, context, output)
                            .finish();
                    rewriteFailed = true;
                    LOG.info(
                            "A mapper runs unmodified, because its rewritten classes ended with {}",
                            getClassName(e.getCause()));
                    return summary;
                }
            }
        };
    }

    @Override
    public BlockPass<MapSummary, RuntimeException> beginUnmodified(
            OriginalView original, Supplier<List<byte[]>> parts, BlockContext context, EmissionBatch output) {
        return new Pass<MapSummary, MapSummary, RuntimeException>(original, false, output, scope -> {
            columnsRead.set(0, original.getColumnCount());
            return new OriginalRun(scope, context, unmodified, runsSplitMethods, output).selectParts(parts);
        }) {
            @Override
            public MapSummary finish() {
                return finishRun();
            }
        };
    }

    @Override
    public DeferralTrace traceRows(BlockView sanitized, BitSet rows) {
        DeferralTrace trace = new DeferralTrace();
        EmissionBatch output = new EmissionBatch();
        MapperSource source = usedContainers ? withContainers : withStandIns;
        new Pass<SanitizedRun.Result, Boolean, RuntimeException>(
                sanitized,
                true,
                output,
                scope -> new SanitizedRun(scope, source, traits, output).traceRows(rows, trace)) {
            @Override
            public Boolean finish() {
                try {
                    finishRun();
                    return true;
                } catch (JobFailedException _) {
                    return false;
                }
            }
        }.finish();
        return trace;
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
        return new OriginalRun(scope, context, rewritten, runsSplitMethods, output);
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

    /** A run that gives an {@code R}, in a scope that is open from the first row to the last. */
    private abstract class Pass<R, T, X extends Exception> implements BlockPass<T, X> {
        private final BlockView view;
        private final boolean sanitized;
        private final EmissionBatch output;
        private Step<RowScope, RowRun<R>> runFactory;
        private @Nullable RowScope scope;
        private @Nullable RowRun<R> run;
        private @Nullable ClassLoader jobLoader;
        private @Nullable JobFailedException failure;
        private int nextRowIndex;

        Pass(BlockView view, boolean sanitized, EmissionBatch output, Step<RowScope, RowRun<R>> runFactory) {
            this.view = view;
            this.sanitized = sanitized;
            this.output = output;
            this.runFactory = runFactory;
        }

        @Override
        public int mapUntil(int endRowIndex) {
            try {
                nextRowIndex = nextRowIndex == END ? END : execute(current -> current.mapUntil(endRowIndex));
            } catch (JobFailedException e) {
                failure = e;
                nextRowIndex = END;
            }
            return nextRowIndex;
        }

        @Override
        public int getRowIndex() {
            return scope instanceof RowScope current ? current.getRowIndex() : END;
        }

        @Override
        public long getOutputBytes() {
            return output.getByteCount();
        }

        @Override
        public void abort() {
            if (scope != null) {
                closeScope();
                discardReadyMappers();
            }
        }

        R finishRun() {
            mapUntil(END);
            if (failure != null) {
                throw failure;
            }
            R result = execute(RowRun::finish);
            closeScope();

            return result;
        }

        /** Maps the whole block again, after the first run has ended. */
        R rerun(Step<RowScope, RowRun<R>> newFactory) {
            runFactory = newFactory;
            failure = null;
            nextRowIndex = 0;
            return finishRun();
        }

        private <V> V execute(Step<RowRun<R>, V> step) {
            Thread thread = Thread.currentThread();
            ClassLoader contextLoader = thread.getContextClassLoader();
            RowScope current = scope != null ? scope : RowScope.open(view, sanitized);
            scope = current;
            try {
                if (run == null) {
                    output.clear();
                    columnsRead = current.getColumnsRead();
                    run = runFactory.execute(current);
                } else {
                    current.resume();
                    thread.setContextClassLoader(jobLoader);
                }
                return step.execute(run);
            } catch (Throwable e) {
                throw classifyFailure(e, current);
            } finally {
                jobLoader = thread.getContextClassLoader();
                thread.setContextClassLoader(contextLoader);
                RowScope.pause();
            }
        }

        private JobFailedException classifyFailure(Throwable error, RowScope current) {
            try {
                output.clear();
                JobExecution.checkCancellation();
                current.checkReads();
            } finally {
                abort();
            }
            return switch (error) {
                case OutOfMemoryError outOfMemory -> throw outOfMemory;
                case CorruptBlockException corruption -> throw corruption;
                case DeclarationViolatedException violation -> throw violation;
                case SplitsRequiredException refusal -> throw refusal;
                case InvocationTargetException wrapper -> new JobFailedException("Map", wrapper.getTargetException());
                default -> new JobFailedException("Map", error);
            };
        }

        private void closeScope() {
            Objects.requireNonNull(scope).close();
            scope = null;
            run = null;
        }
    }
}
