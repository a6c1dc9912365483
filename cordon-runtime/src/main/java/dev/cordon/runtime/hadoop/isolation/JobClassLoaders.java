package dev.cordon.runtime.hadoop.isolation;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.cordon.analysis.JobCode;
import dev.cordon.runtime.hadoop.JobConfigurations;
import dev.cordon.runtime.hadoop.LoadedJob;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.MRJobConfig;

/**
 * Class loaders for a job's unmodified classes. Hadoop gives each task its own static fields, but a new loader starts in
 * the interpreter, so tasks share one wherever they cannot tell the difference, and otherwise take turns with {@link ReusableClasses}.
 */
public final class JobClassLoaders {
    private static final int MAX_SHARED_LOADERS = 512;
    private static final int MAX_REUSABLE_CODES = 16;
    private static final Pattern CLASS_NAME_SEPARATOR = Pattern.compile("[^\\w.$]+");
    private static final Set<String> MAP_STAGE_SETTINGS = Set.of(
            MRJobConfig.MAP_CLASS_ATTR,
            MRJobConfig.COMBINE_CLASS_ATTR,
            MRJobConfig.INPUT_FORMAT_CLASS_ATTR,
            "mapreduce.input.multipleinputs.dir.mappers",
            "mapred.mapper.class",
            "mapred.combiner.class");

    private static final Cache<JobCode, SharedLoader> SHARED_LOADERS = Caffeine.newBuilder()
            .maximumSize(MAX_SHARED_LOADERS)
            .executor(Runnable::run)
            .build();
    private static final Cache<JobConf, Boolean> SHAREABLE_JOBS =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    private static final Cache<JobCode, ReusableClasses> REUSABLE_CLASSES = Caffeine.newBuilder()
            .maximumSize(MAX_REUSABLE_CODES)
            .executor(Runnable::run)
            .build();

    static {
        HeapGuard.addEviction(REUSABLE_CLASSES::invalidateAll);
    }

    private record SharedLoader(JobClassLoader loader, Map<String, Boolean> constantByClassName) {}

    private static volatile boolean sharesLoaders = true;

    private JobClassLoaders() {}

    /** Gives every later task its own loader, so that static initializers repeat their effects on the process. */
    public static void disableSharing() {
        sharesLoaders = false;
    }

    /** Lets the classes of ended jobs and tasks be collected, although their thread-local values refer to them. */
    public static void releaseThreadLocals() {
        JobThreadLocals.markStale();
    }

    /** The loader of all jobs with this {@code code}, for classes that are known to have no mutable static state. */
    public static JobClassLoader getSharedLoader(JobCode code) {
        return getShared(code).loader();
    }

    /** Creates a loader for code that is proven or declared independent. */
    public static JobClassLoader createLoader(JobCode code) {
        return new JobClassLoader(code, (_, bytecode) -> bytecode);
    }

    /**
     * Returns a private copy of the job's configuration, for one thread's reducer, comparators, partitioner, key and
     * value classes and output format. Its class loader behaves as if their static fields were fresh.
     */
    public static JobConf createReduceConfiguration(LoadedJob job) {
        return copyConfiguration(job, true, false);
    }

    /** As {@link #createReduceConfiguration}, for one task within the current thread's execution. Nothing may use it after {@link #releaseLoader}. */
    public static JobConf leaseReduceConfiguration(LoadedJob job) {
        return copyConfiguration(job, true, true);
    }

    /** As {@link #createReduceConfiguration}, for a task that also runs the input format and the mapper. */
    public static JobConf createMapConfiguration(LoadedJob job) {
        return copyConfiguration(job, hasConstantMapStatics(job), false);
    }

    /** As {@link #leaseReduceConfiguration}, for a task that also runs the input format and the mapper. */
    public static JobConf leaseMapConfiguration(LoadedJob job) {
        return copyConfiguration(job, hasConstantMapStatics(job), true);
    }

    private static boolean hasConstantMapStatics(LoadedJob job) {
        return job.mapperTraits().getDeterministic()
                && !job.mapperTraits().getHasMutableStatics()
                && hasConstantStatics(
                        job.code(), job.configuration().getTrimmed(MRJobConfig.INPUT_FORMAT_CLASS_ATTR, ""));
    }

    /** Lets the class loader of a finished task's configuration be collected or reused, unless it is shared. */
    public static void releaseLoader(JobConf configuration) {
        if (configuration.getClassLoader() instanceof JobClassLoader loader) {
            SharedLoader shared = SHARED_LOADERS.getIfPresent(loader.getCode());
            if (shared != null && shared.loader() != loader) {
                HadoopClassCaches.evictClasses(cached -> cached == loader);
                releaseThreadLocals();
                // Hadoop keeps configurations in several static fields.
                configuration.setClassLoader(shared.loader());
                if (JobExecution.findObserved() instanceof JobExecution execution) {
                    execution.getLeases().releaseLoader(loader);
                }
            }
        }
    }

    /** Lets every class loader of {@code code} be collected. No job may still use it. */
    public static void releaseCode(JobCode code) {
        SHARED_LOADERS.invalidate(code);
        REUSABLE_CLASSES.invalidate(code);
        HadoopClassCaches.evictClasses(loader -> loader.getCode() == code);
    }

    private static JobConf copyConfiguration(LoadedJob job, boolean mayShare, boolean mayLease) {
        JobConf shared = job.configuration();
        boolean shares = mayShare && sharesLoaders && SHAREABLE_JOBS.get(shared, _ -> hasConstantReduceStatics(job));
        if (shares) {
            return JobConfigurations.copy(shared, shared.getClassLoader());
        }
        JobClassLoader leased =
                mayLease && sharesLoaders && JobExecution.findObserved() instanceof JobExecution execution
                        ? execution
                                .getLeases()
                                .tryLeaseLoader(
                                        job,
                                        REUSABLE_CLASSES.get(job.code(), ReusableClasses::new),
                                        execution::requireNewClasses)
                        : null;
        return JobConfigurations.copy(shared, leased != null ? leased : new JobClassLoader(job.code()));
    }

    /** Whether the named job class, and the code that it reaches, use only constant static fields. */
    public static boolean hasConstantStatics(JobCode code, String className) {
        String internalName = className.replace('.', '/');
        return code.findClassFile(internalName) == null
                || getShared(code)
                        .constantByClassName()
                        .computeIfAbsent(internalName, name -> StaticState.isConstant(code, name));
    }

    /** Whether reading a value of this class of Hadoop's may run one of the job's Writables that has a static variable. */
    public static boolean mayReadStatefulMember(JobCode code, String valueClassName) {
        return StaticState.namesClassesInData(valueClassName.replace('.', '/'))
                && code.getClassNames().stream()
                        .anyMatch(name -> code.getHierarchy().isSubtype(name, "org/apache/hadoop/io/Writable")
                                && !hasConstantStatics(code, name));
    }

    private static boolean hasConstantReduceStatics(LoadedJob job) {
        String valueClassName = job.configuration()
                .getTrimmed(
                        MRJobConfig.MAP_OUTPUT_VALUE_CLASS,
                        job.configuration().getTrimmed(MRJobConfig.OUTPUT_VALUE_CLASS, ""));
        if (mayReadStatefulMember(job.code(), valueClassName)) {
            return false;
        }
        for (Map.Entry<String, String> setting : job.configuration()) {
            if (!MAP_STAGE_SETTINGS.contains(setting.getKey())
                    && !JobConfigurations.isDefault(setting.getKey(), setting.getValue())) {
                for (String word : CLASS_NAME_SEPARATOR.split(setting.getValue())) {
                    if (!hasConstantStatics(job.code(), word)) {
                        return false;
                    }
                }
            }
        }
        return true;
    }

    private static SharedLoader getShared(JobCode code) {
        return SHARED_LOADERS.get(code, _ -> new SharedLoader(createLoader(code), new ConcurrentHashMap<>()));
    }
}
