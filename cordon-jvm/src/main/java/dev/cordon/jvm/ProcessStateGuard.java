package dev.cordon.jvm;

import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.TimeZone;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;

/** Tells the current thread's listener before job code changes its process. {@link ProcessStateRewriter} inserts the calls. */
public final class ProcessStateGuard {
    /** How an operation reaches beyond the code that calls it. */
    public enum Effect {
        /** It replaces part of the {@link ProcessState}. */
        REPLACES_STATE,
        /** It leaves something behind that only the end of the process removes, such as a thread. */
        OUTLIVES_TASK,
        /** It changes static state of a class that all jobs share, which no snapshot restores; see {@link SharedSetters}. */
        CHANGES_SHARED_CLASS,
        /** It may run job code on threads that inherit nothing, such as the common pool's; see {@link TaskLocal}. */
        USES_COMMON_POOL,
        /** It may change a database. The JDK cannot tell a write on an open connection from a read. */
        WRITES_EXTERNALLY
    }

    /** It may block, or throw to prevent the operation. */
    public interface Listener {
        void beforeOperation(String operation, Effect effect);
    }

    static final String UNGUARDED_METHOD = "a method that is too large for guards";

    private static final TaskLocal<Listener> LISTENER = new TaskLocal<>();

    private static final Pattern REPLACING_METHODS =
            Pattern.compile("java/util/(TimeZone|SimpleTimeZone|Locale)\\.setDefault"
                    + "|java/lang/System\\.(set(Property|Properties|In|Out|Err)|clearProperty)"
                    + "|org/apache/hadoop/(conf/Configuration|mapred/JobConf)\\.addDeprecations?"
                    + "|java/lang/Thread\\.setDefaultUncaughtExceptionHandler");

    private static final Pattern OUTLIVING_METHODS = Pattern.compile("java/lang/(System|Runtime)\\.(exit|halt)"
            + "|java/lang/Thread(\\$Builder.*)?\\.start(VirtualThread)?"
            + "|java/util/(Timer|concurrent/(\\w*ThreadPoolExecutor|ForkJoinPool))\\.<init>"
            + "|java/util/concurrent/Executors\\.new.*"
            + "|java/sql/DriverManager\\.((de)?registerDriver|set.*)"
            + "|java/security/Security\\.(set|add|insert|remove).*"
            + "|java/util/logging/(Logger\\.(setLevel|(add|remove)Handler)|LogManager\\.(reset|(read|update)Configuration))"
            + "|java/beans/\\w+\\.set\\w+SearchPath"
            + "|org/apache/hadoop/(conf/Configuration|mapred/JobConf)\\.addDefaultResource"
            + "|org/apache/hadoop/fs/FileSystem\\.closeAll.*"
            + "|org/apache/hadoop/security/UserGroupInformation\\.(set(LoginUser|Configuration)|login.*)"
            + "|org/apache/hadoop/mapreduce/counters/Limits\\.(init|reset)");
    private static final Pattern EXTERNAL_WRITE_METHODS =
            Pattern.compile("java/sql/\\w*Statement\\.execute((Large)?(Update|Batch))?"
                    + "|javax?/sql/\\w*(Result|Row)Set\\.(insert|update|delete)Row");

    private static final String VENDOR_PACKAGE =
            "(org/(postgresql|mariadb|duckdb|h2|sqlite|hsqldb)|oracle/jdbc|net/snowflake"
                    + "|com/(mysql|microsoft/sqlserver|clickhouse|ibm/db2|vertica|amazon/redshift))/(\\w+/)*";
    private static final Pattern VENDOR_STATEMENT = Pattern.compile(VENDOR_PACKAGE + "\\w*Statement");

    /** The bulk loaders and statement types of JDBC drivers. */
    private static final Pattern VENDOR_WRITE_METHODS = Pattern.compile(VENDOR_PACKAGE
            + "(\\w*Statement\\.execute((Large)?(Update|Batch))?|CopyManager\\.copy(In|Dual)|(PGCopyOutput|VerticaCopy)Stream\\.<init>"
            + "|LargeObject(Manager)?\\.(create\\w*|delete|unlink|write|truncate\\w*|getOutputStream)"
            + "|SQLServerBulkCopy\\.writeToServer|\\w*Connection\\.(create\\w*Appender|uploadStream))");

    private static final Pattern COMMON_POOL_METHODS = Pattern.compile(
            "java/util/(stream/\\w+\\.parallel|Arrays\\.parallel(SetAll|Prefix))"
                    + "|java/lang/Thread\\$Builder.*\\.inheritInheritableThreadLocals"
                    + "|java/util/concurrent/(Complet\\w+\\.\\w+Async|ForkJoinPool\\.commonPool|ForkJoinTask\\.(fork|invokeAll))");

    private ProcessStateGuard() {}

    /** Gives the common pool's threads the current thread's listener. */
    public static void shareListenerWithPool() {
        LISTENER.shareWithPool();
    }

    /** Sets the listener of this thread and of those that it starts, and returns the previous one. */
    public static @Nullable Listener replaceListener(@Nullable Listener listener) {
        Listener previous = LISTENER.get();
        LISTENER.set(listener);
        return previous;
    }

    /** {@code owner} is an internal name. */
    public static @Nullable Effect findEffect(String owner, String name) {
        if (name.equals("parallelStream")) {
            // The owner is any collection class, possibly the job's own.
            return Effect.USES_COMMON_POOL;
        }
        if (isVendorWrite(owner, name)) {
            return Effect.WRITES_EXTERNALLY;
        }
        if (owner.equals("org/apache/commons/cli/OptionBuilder")) {
            // It keeps the unfinished option in static fields.
            return Effect.CHANGES_SHARED_CLASS;
        }
        if (!owner.startsWith("java") && !owner.startsWith("org/apache/")) {
            return null;
        }
        String method = owner + "." + name;
        if (COMMON_POOL_METHODS.matcher(method).matches()) {
            return Effect.USES_COMMON_POOL;
        }
        if (REPLACING_METHODS.matcher(method).matches()) {
            return Effect.REPLACES_STATE;
        }
        if (EXTERNAL_WRITE_METHODS.matcher(method).matches()) {
            return Effect.WRITES_EXTERNALLY;
        }

        return OUTLIVING_METHODS.matcher(method).matches() ? Effect.OUTLIVES_TASK : null;
    }

    static boolean isVendorStatement(String owner) {
        return owner.endsWith("Statement") && VENDOR_STATEMENT.matcher(owner).matches();
    }

    /** {@code owner} is an internal name. */
    public static boolean isVendorWrite(String owner, String name) {
        return VENDOR_WRITE_METHODS.matcher(owner + "." + name).matches();
    }

    /** {@code owner} is an internal name. */
    public static void beforeCall(String owner, String name) {
        Effect effect = findEffect(owner, name);
        if (effect == null && SharedSetters.containsMethod(owner, name)) {
            effect = Effect.CHANGES_SHARED_CLASS;
        }
        if (effect != null && !(isVendorWrite(owner, name) && JdbcDrivers.isCaller())) {
            notifyListener(owner.substring(owner.lastIndexOf('/') + 1) + "." + name, effect);
            if (name.startsWith("addDeprecation")) {
                Deprecations.beforeAddition();
            }
        }
    }

    /** The call names the component type of {@code ownerArray}, a job's class, which may inherit the static method. */
    public static void beforeInheritedCall(Object[] ownerArray, String name) {
        for (Class<?> type = ownerArray.getClass().getComponentType(); type != null; type = type.getSuperclass()) {
            String owner = Type.getInternalName(type);
            if (HadoopClassPath.mayBeShared(owner)) {
                beforeCall(owner, name);
            }
        }
    }

    /** Such a method may do anything, so it gets the strongest isolation; see {@link UnguardedMethods}. */
    public static void beforeUnguardedMethod() {
        notifyListener(UNGUARDED_METHOD, Effect.REPLACES_STATE);
    }

    public static void beforeInvoke(@Nullable Method method) {
        if (method != null && Modifier.isStatic(method.getModifiers())) {
            beforeCall(Type.getInternalName(method.getDeclaringClass()), method.getName());
        }
    }

    public static void beforeSetDefault(@Nullable Object value) {
        if (!TimeZone.getDefault().equals(value) && !Locale.getDefault().equals(value)) {
            notifyListener(
                    value instanceof Locale ? "Locale.setDefault" : "TimeZone.setDefault", Effect.REPLACES_STATE);
        }
    }

    public static void beforeSetProperty(@Nullable String name, @Nullable String value) {
        if (name != null && !name.isEmpty() && !JvmOptions.isIgnoredProperty(name)) {
            notifyListener("System.setProperty", Effect.REPLACES_STATE);
        }
    }

    public static void beforeStream(boolean isParallel) {
        if (isParallel) {
            notifyListener("StreamSupport.stream", Effect.USES_COMMON_POOL);
        }
    }

    public static void beforeStart(@Nullable Object receiver) {
        if (receiver instanceof Thread) {
            notifyListener("Thread.start", Effect.OUTLIVES_TASK);
        }
    }

    /** A job's own classes may register comparators freely; a library's classes are shared. */
    public static void beforeDefineComparator(@Nullable Class<?> keyClass, @Nullable Object comparator) {
        beforeRegistration(keyClass, "WritableComparator.define");
    }

    /** As {@link #beforeDefineComparator}. */
    public static void beforeSetFactory(@Nullable Class<?> writableClass, @Nullable Object factory) {
        beforeRegistration(writableClass, "WritableFactories.setFactory");
    }

    private static void beforeRegistration(@Nullable Class<?> type, String operation) {
        if (type != null && type.getClassLoader() == ProcessStateGuard.class.getClassLoader()) {
            notifyListener(operation, Effect.CHANGES_SHARED_CLASS);
        }
    }

    /** Jackson's {@code ObjectMapper.getDateFormat} returns the default format of all mappers. */
    public static void beforeFormatChange(@Nullable Object format) throws ReflectiveOperationException {
        if (format != null
                && format.getClass().getName().equals("com.fasterxml.jackson.databind.util.StdDateFormat")
                && format == format.getClass().getField("instance").get(null)) {
            beforeRegistration(format.getClass(), "a setter of StdDateFormat.instance");
        }
    }

    /** As {@link #beforeFormatChange}, for a method reference without a receiver. */
    public static void beforeUnknownFormatChange() {
        notifyListener("a setter of any DateFormat", Effect.CHANGES_SHARED_CLASS);
    }

    /** Replaces {@code System.getProperties} with a copy whose changes reach the listener, and then the process. */
    public static Properties getProperties() {
        return new PropertiesCopy();
    }

    /** Replaces {@code Runtime.addShutdownHook}. On a worker the hook runs at the {@link TaskExit}. */
    public static void addShutdownHook(Runtime runtime, Thread hook) {
        if (TaskIsolation.isInstalled()) {
            runtime.addShutdownHook(hook);
        } else {
            TaskExit.addJvmHook(
                    hook,
                    StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
                            .getCallerClass());
        }
    }

    static void notifyListener(String operation, Effect effect) {
        if (LISTENER.get() instanceof Listener listener) {
            listener.beforeOperation(operation, effect);
            HadoopState.prepareOperation(operation);
        }
    }

    private static final class PropertiesCopy extends Properties {
        private static final long serialVersionUID = 1L;

        PropertiesCopy() {
            super.putAll(System.getProperties());
        }

        @Override
        public synchronized @Nullable Object put(Object name, Object value) {
            getSystemProperties().put(name, value);
            return super.put(name, value);
        }

        @Override
        public synchronized @Nullable Object putIfAbsent(Object name, Object value) {
            getSystemProperties().putIfAbsent(name, value);
            return super.putIfAbsent(name, value);
        }

        @Override
        public synchronized void putAll(Map<?, ?> properties) {
            properties.forEach(this::put);
        }

        @Override
        public synchronized @Nullable Object remove(Object name) {
            getSystemProperties().remove(name);
            return super.remove(name);
        }

        private static Properties getSystemProperties() {
            notifyListener("System.getProperties().put", Effect.REPLACES_STATE);
            return System.getProperties();
        }
    }
}
