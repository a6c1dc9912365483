package dev.cordon.runtime.map;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Suppliers;
import dev.cordon.analysis.JobCode;
import dev.cordon.analysis.rewrite.RuntimeClasses;
import dev.cordon.analysis.rewrite.SymbolicRewriter;
import dev.cordon.runtime.hadoop.LoadedJob;
import dev.cordon.runtime.hadoop.isolation.JobClassLoader;
import dev.cordon.runtime.hadoop.isolation.JobClassLoaders;
import dev.cordon.runtime.input.RecordModels;
import dev.cordon.runtime.input.RecordStandIns;
import dev.cordon.runtime.symbolic.Containers;
import dev.cordon.runtime.symbolic.Guards;
import dev.cordon.runtime.symbolic.term.RowScope;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.objectweb.asm.tree.ClassNode;

/** Creates the {@link BlockMapper}s of one job whose mapper is deterministic and independent. Thread-safe. */
public final class BlockMapperFactory {
    private static final int MAX_CACHED_CODES = 512;
    /** A new loader starts in the interpreter, so the jobs and threads that may share one do. */
    private static final Cache<JobCode, RewrittenCode> REWRITTEN_CODES = Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_CODES)
            .executor(Runnable::run)
            .build();

    private static final Cache<JobCode, RewrittenCode> CONTAINER_CODES = Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_CODES)
            .executor(Runnable::run)
            .build();

    private final LoadedJob job;
    private final boolean hasRecordStandIns;

    public BlockMapperFactory(LoadedJob job) {
        this.job = job;
        hasRecordStandIns = RecordStandIns.areUsed(job.configuration());
    }

    public static void releaseCode(JobCode code) {
        List<JobCode> variants = List.of(code, LibraryStandIns.replaceLibraries(code));
        REWRITTEN_CODES.invalidateAll(variants);
        CONTAINER_CODES.invalidateAll(variants);
        ColumnarSplitMapper.REWRITTEN_CODES.invalidate(code);
        LibraryStandIns.releaseCode(code);
    }

    /** Creates a mapper for one thread at a time. It copies the configuration, so keep it for many blocks. */
    public BlockMapper createMapper() {

        JobCode code = job.code().exposeClasses(job.mapperTraits());
        JobCode sanitizedCode = LibraryStandIns.replaceLibraries(code);
        boolean sharesClasses = !job.mapperTraits().getHasMutableStatics();
        MapperSource rewritten = createSource(REWRITTEN_CODES, code, Guards.RUNTIME_CLASSES);
        return new ColumnarMapper(
                job.mapperTraits(),
                job.mapperTraits().getHasSplitEffects() || declaresCleanup(),
                hasRecordStandIns,
                rewritten,
                sanitizedCode == code
                        ? rewritten
                        : createSource(REWRITTEN_CODES, sanitizedCode, Guards.RUNTIME_CLASSES),
                createSource(CONTAINER_CODES, sanitizedCode, Containers.RUNTIME_CLASSES),
                new MapperSource(
                        job,
                        () -> sharesClasses
                                ? JobClassLoaders.getSharedLoader(code)
                                : JobClassLoaders.createLoader(code)));
    }

    private MapperSource createSource(Cache<JobCode, RewrittenCode> cache, JobCode code, RuntimeClasses runtime) {
        Supplier<RewrittenCode> rewritten = Suppliers.memoize(() -> cache.get(
                code, _ -> new RewrittenCode(code, runtime.addModels(RecordModels.SUBSTITUTES, RecordModels.CLASSES))));
        return new MapperSource(
                job,
                () -> job.mapperTraits().getHasMutableStatics()
                        ? rewritten.get().createLoader()
                        : rewritten.get().sharedLoader);
    }

    /** A cleanup without effects can still fail the job. */
    private boolean declaresCleanup() {
        boolean usesNewApi = job.configuration().getUseNewMapper();
        String methodName = usesNewApi ? "cleanup" : "close";
        String className = job.configuration()
                .getTrimmed(usesNewApi ? MRJobConfig.MAP_CLASS_ATTR : "mapred.mapper.class", "")
                .replace('.', '/');
        while (job.code().findClassFile(className) != null) {
            ClassNode node = Objects.requireNonNull(job.code().readClass(className));
            if (node.methods.stream().anyMatch(method -> method.name.equals(methodName))) {
                return true;
            }
            className = node.superName;
        }
        return false;
    }

    static final class RewrittenCode {
        private final JobCode code;
        private final JobCode rewrittenCode;
        private final SymbolicRewriter rewriter;
        final JobClassLoader sharedLoader;

        RewrittenCode(JobCode code, RuntimeClasses runtime) {
            // The rewrite treats the job's own Commons CSV as a library.
            rewrittenCode = LibraryStandIns.removeCommonsCsv(code);
            this.code = rewrittenCode == code ? code : LibraryStandIns.addCommonsCsvModels(code);
            rewriter = new SymbolicRewriter(rewrittenCode, runtime);
            sharedLoader = createLoader();
        }

        JobClassLoader createLoader() {
            return new JobClassLoader(code, (name, classFile) -> {
                try {
                    return code != rewrittenCode && rewrittenCode.findClassFile(name) == null
                            ? classFile
                            : rewriter.rewriteClass(name);
                } catch (RuntimeException e) {
                    // For instance, a method grew too large. Job code could catch the exception.
                    throw RowScope.abandonRun();
                }
            });
        }
    }
}
