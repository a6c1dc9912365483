package dev.cordon.jvm.access;

import dev.cordon.jvm.LoggingLibraries;
import java.util.regex.Pattern;

/**
 * The classes whose objects keep a read of the clock that does not prevent caching. Their getters are observed, but reflection and
 * serialization bypass those, so either counts as a read of the clock.
 */
final class ClockHolders {

    private static final Pattern AUDITED_CLASS = Pattern.compile(String.join(
            "|",
            "java\\.text\\.DateFormat",
            ".*\\.(common|guava)\\.cache\\.LocalCache\\$LoadingValueReference",
            "opennlp\\.tools\\.util\\.model\\.BaseModel",
            "org\\.apache\\.hadoop\\.util\\.OperationDuration",
            "org\\.apache\\.parquet\\.hadoop\\.(InternalParquetRecordReader|util\\.counters\\.BenchmarkCounter)"));

    private static final ClassValue<Boolean> HOLDS_CLOCK = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return LoggingLibraries.mayRevealClock(type.getName(), "") || extendsAuditedClass(type);
        }
    };

    private ClockHolders() {}

    static boolean containsClass(Class<?> type) {
        return HOLDS_CLOCK.get(type);
    }

    private static boolean extendsAuditedClass(Class<?> type) {
        return AUDITED_CLASS.matcher(type.getName()).matches()
                || (type.getSuperclass() instanceof Class<?> parent && extendsAuditedClass(parent));
    }
}
