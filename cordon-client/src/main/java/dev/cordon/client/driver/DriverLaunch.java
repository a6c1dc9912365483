package dev.cordon.client.driver;

import com.google.common.collect.Maps;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.Serializable;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TimeZone;
import java.util.regex.Pattern;

/**
 * The first message to a driver's process: the driver, and the state of its command's JVM.
 *
 * @param printsToStandardError the command keeps standard output for itself
 */
record DriverLaunch(
        String name,
        JobJar.Location jar,
        String className,
        List<String> arguments,
        int priority,
        boolean hasIndependentLibraries,
        DriverScope.Factory scopeFactory,
        Map<String, String> properties,
        TimeZone timeZone,
        Locale locale,
        boolean printsToStandardError)
        implements Serializable {
    /** These size the command's own heap and collector, write a file, or bind a port. */
    private static final Pattern COMMAND_OPTION =
            Pattern.compile("-Xm[sn].*|-agentlib:jdwp.*|-Dcom\\.sun\\.management.*"
                    + "|-XX:(.Use\\w+GC|.AlwaysPreTouch|(AOT(Mode|Configuration)|StartFlightRecording)\\b.*)");

    static DriverLaunch create(Driver driver, DriverScope.Factory scopeFactory) {
        return new DriverLaunch(
                driver.name(),
                driver.jar().getLocation(),
                driver.className(),
                List.copyOf(driver.arguments()),
                driver.priority(),
                driver.hasIndependentLibraries(),
                scopeFactory,
                Maps.fromProperties(System.getProperties()),
                TimeZone.getDefault(),
                Locale.getDefault(),
                System.out == System.err);
    }

    /** False if the command has replaced the JVM's stream, because it keeps standard input for itself. */
    static boolean sharesStandardInput() {
        return System.in instanceof BufferedInputStream;
    }

    /** The JVM options that a command and its drivers' processes have in common. */
    static List<String> listSharedOptions() {
        return ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(option -> !COMMAND_OPTION.matcher(option).matches())
                .toList();
    }

    void applyToProcess() {
        properties.forEach(System::setProperty);
        TimeZone.setDefault(timeZone);
        Locale.setDefault(locale);
        if (printsToStandardError) {
            System.setOut(System.err);
        }
    }

    /** Only the command needs the names of the upstream drivers. */
    Driver openDriver() throws IOException {
        return new Driver(name, new JobJar(jar), className, arguments, priority, Set.of(), hasIndependentLibraries);
    }
}
