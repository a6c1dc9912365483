package dev.cordon.jvm;

import java.util.regex.Pattern;

/**
 * What logging libraries read, such as the clock, is not observed while it can only reach the log. So any use of a member that could
 * return it to other code counts as a read of the clock. Class names are internal or binary ones.
 */
public final class LoggingLibraries {
    /** A bundled copy may be relocated. */
    private static final Pattern LOGGING_CLASS = Pattern.compile(
            "java\\.util\\.logging\\..*|.*\\.(apache\\.(log4j|logging|commons\\.logging|hadoop\\.metrics2)|qos\\.logback|slf4j|tinylog|minlog)\\..*");

    /** None of their members returns a record's time or text, or directs it to an object that is not a logging library's. */
    private static final Pattern WRITE_ONLY_CLASS = Pattern.compile(
            ".*\\.((LocationAware|NOP|Tagged)?Logger|I?LoggerFactory|Log|LogFactory|Category|Level|Priority|MDC|NDC|ThreadContext"
                    + "|Marker(Factory|Manager)?|BasicConfigurator|LoggingEventBuilder|LogBuilder|MessageFormatter|FormattingTuple)");

    private static final Pattern WRITE_ONLY_MEMBER = Pattern.compile(
            ".*\\.(LogManager\\.(get\\w*Logger|getLogManager|reset)"
                    + "|(Console(Appender|Handler)|PatternLayout|Simple(Layout|Formatter))\\.(<init>|activateOptions|set(Level|Threshold|Layout|Formatter|ConversionPattern)))");

    private LoggingLibraries() {}

    public static boolean containsClass(String className) {
        return (className.contains("log") || className.contains("slf4j") || className.contains("metrics2"))
                && LOGGING_CLASS.matcher(className.replace('/', '.')).matches();
    }

    /** Whether code that uses the method or field {@code memberName} of {@code className} could get a log record's time. */
    public static boolean mayRevealClock(String className, String memberName) {
        if (!containsClass(className)) {
            return false;
        }
        String binaryName = className.replace('/', '.');
        return !WRITE_ONLY_CLASS.matcher(binaryName).matches()
                && !WRITE_ONLY_MEMBER.matcher(binaryName + "." + memberName).matches();
    }
}
