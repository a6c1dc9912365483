package dev.cordon.jvm;

import com.google.common.primitives.Longs;
import java.lang.management.ManagementFactory;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TimeZone;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;

/**
 * The JVM options and environment variables of a job's map or reduce tasks that would make job code behave differently
 * than in this process. Options of the collector, the compilers and logging are left out.
 *
 * @param heapBytes the requested heap size, or zero
 */
public record JvmOptions(
        Map<String, String> properties, List<String> flags, Map<String, String> environment, long heapBytes) {
    private static final Pattern WORD = Pattern.compile("(?:[^\\s'\"]|'[^']*'|\"[^\"]*\")+");
    private static final Pattern SIZE_OPTION = Pattern.compile("-X(mx|ss)(\\d{1,12})([kKmMgG]?)");
    private static final Pattern BEHAVIOR_FLAG =
            Pattern.compile("(-[ed]a|-(en|dis)ableassertions)(:.*)?|--add-(opens|exports)=.*|--enable-preview");
    private static final Pattern IGNORED_PROPERTY = Pattern.compile(
            "(log4j2?|com\\.sun\\.management)\\..*|(hadoop|yarn)\\.(.*\\.)?log.*|java\\.(net\\.preferIPv4Stack|io\\.tmpdir|security\\.egd|awt\\.headless)|HADOOP_USER_NAME");
    /** A site sets these properties and variables for all of its jobs, few of which read them. */
    private static final Pattern INSTALLATION_OPTION =
            Pattern.compile("(hadoop|yarn|hdp)\\..*|java\\.library\\.path|TZ|PATH|JAVA_HOME|(LD|JAVA)_LIBRARY_PATH"
                    + "|(HADOOP|YARN)_(\\w+_)?(HOME|(CONF|LOG)_DIR|OPTS|CLASSPATH|LOGGER|HEAPSIZE|USER_NAME)");

    private static final Pattern VARIABLE_REFERENCE = Pattern.compile("\\$[A-Za-z_]\\w*|\\$\\{\\w+}|\\{\\{\\w+}}");
    private static final String LIBRARY_PATH = "java.library.path";
    private static final Pattern JDK_PROPERTY =
            Pattern.compile("(java|javax|jdk|sun|com\\.sun|user|file|line|https?|socks\\w*|networkaddress)\\..*");
    private static final long DEFAULT_STACK_BYTES = 1 << 20;

    public static JvmOptions forMapTasks(Configuration job) {
        return parse(job, "map");
    }

    public static JvmOptions forReduceTasks(Configuration job) {
        return parse(job, "reduce");
    }

    /** Whether the property configures only logging, monitoring or the platform's installation. */
    static boolean isIgnoredProperty(String name) {
        return IGNORED_PROPERTY.matcher(name).matches()
                || (INSTALLATION_OPTION.matcher(name).matches() && name.contains("."));
    }

    /**
     * Returns an option that a shared JVM cannot honor.
     *
     * @param mayReadProperty whether the job may read a property that the JDK does not
     * @param usesInstallationOption whether it depends on a property or variable that describes the platform's installation
     */
    public Optional<String> findUnsharedOption(
            Predicate<String> mayReadProperty, Predicate<String> usesInstallationOption) {
        return Stream.of(
                        properties.keySet().stream()
                                .filter(name ->
                                        INSTALLATION_OPTION.matcher(name).matches()
                                                ? usesInstallationOption.test(name)
                                                : JDK_PROPERTY.matcher(name).matches() || mayReadProperty.test(name))
                                .map(name -> "-D" + name),
                        flags.stream(),
                        environment.keySet().stream()
                                .filter(name ->
                                        !INSTALLATION_OPTION.matcher(name).matches()
                                                || usesInstallationOption.test(name)))
                .flatMap(options -> options)
                .findFirst();
    }

    /** Expands the variables and the library path as YARN's launch script does, for a JVM that runs in {@code directory}. */
    public JvmOptions expandVariables(Path directory) {
        Map<String, String> expanded =
                new TreeMap<>(Map.of("PWD", directory.toAbsolutePath().toString()));
        environment.forEach((name, value) -> expanded.put(name, expandValue(value.replace("\"", ""), expanded)));
        Map<String, String> expandedProperties = new TreeMap<>(properties);
        expandedProperties.computeIfPresent(LIBRARY_PATH, (_, value) -> expandValue(value, expanded));
        return new JvmOptions(expandedProperties, flags, expanded, heapBytes);
    }

    private static String expandValue(String value, Map<String, String> assigned) {
        return VARIABLE_REFERENCE.matcher(value).replaceAll(reference -> {
            String name = reference.group().replaceAll("\\W", "");
            return Matcher.quoteReplacement(
                    assigned.getOrDefault(name, System.getenv().getOrDefault(name, "")));
        });
    }

    /** Returns options that also set the property, unless these already do. */
    public JvmOptions withDefaultProperty(String name, String value) {
        Map<String, String> extended = new TreeMap<>(properties);
        extended.putIfAbsent(name, value);
        return new JvmOptions(extended, flags, environment, heapBytes);
    }

    /** Prepares a JVM with this one's class path, options, time zone and locale, overridden by these options. */
    public ProcessBuilder createProcess(long maxHeapBytes, Class<?> mainClass, List<String> arguments) {
        List<String> command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(
                        option -> !option.matches(
                                "-Xm[snx].*|-XX:(.*RAMPercentage=.*|.AlwaysPreTouch|AOT(Mode|Configuration)=.*)|-(java)?agent.*"))
                .forEach(command::add);
        command.add("-Xmx" + maxHeapBytes);
        Map<String, String> allProperties = getRegionalProperties();
        allProperties.putAll(properties);
        allProperties.forEach((name, value) -> command.add("-D" + name + "=" + value));
        command.addAll(flags);
        command.add(mainClass.getName());
        command.addAll(arguments);
        ProcessBuilder builder = new ProcessBuilder(command);
        if (environment.keySet().stream().anyMatch(name -> name.equals("LANG") || name.startsWith("LC_"))) {
            builder.environment().remove("LC_ALL");
        }
        builder.environment().putAll(environment);
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return builder;
    }

    private static JvmOptions parse(Configuration job, String stage) {
        Map<String, String> environment = parseEnvironment(job, stage);
        Map<String, String> properties = new TreeMap<>();
        if (environment.get("TZ") instanceof String timeZone) {
            properties.put("user.timezone", timeZone);
        }
        List<String> flags = new ArrayList<>();
        long heapBytes = Math.max(
                        0,
                        Objects.requireNonNullElse(
                                Longs.tryParse(job.getTrimmed("mapreduce." + stage + ".memory.mb", "")), 0L))
                << 20;
        String options = job.get("mapreduce.admin." + stage + ".child.java.opts", "") + " "
                + job.get("mapreduce." + stage + ".java.opts", job.get("mapred.child.java.opts", ""));
        for (Matcher words = WORD.matcher(options.replaceAll("(--add-\\w+)\\s+", "$1=")); words.find(); ) {
            String word = words.group().replaceAll("'([^']*)'|\"([^\"]*)\"", "$1$2");
            Matcher size = SIZE_OPTION.matcher(word);
            if (word.startsWith("-D")) {
                String[] parts = word.substring(2).split("=", 2);
                properties.put(parts[0], parts.length > 1 ? parts[1] : "");
            } else if (size.matches()) {
                long byteCount = Long.parseLong(size.group(2))
                        << 10 * Math.max(0, " kmg".indexOf(size.group(3).toLowerCase(Locale.ROOT)));
                if (size.group(1).equals("mx")) {
                    heapBytes = byteCount;
                } else if (byteCount > DEFAULT_STACK_BYTES) {
                    flags.add(word);
                }
            } else if (BEHAVIOR_FLAG.matcher(word).matches()) {
                flags.add(word);
            }
        }
        properties
                .entrySet()
                .removeIf(
                        property -> IGNORED_PROPERTY.matcher(property.getKey()).matches()
                                || isCurrent(property.getKey(), property.getValue()));
        return new JvmOptions(properties, flags, environment, heapBytes);
    }

    private static Map<String, String> parseEnvironment(Configuration job, String stage) {
        String setting = "mapreduce." + stage + ".env";
        // A value may refer to an earlier one.
        Map<String, String> environment = new LinkedHashMap<>();
        for (String assignment :
                job.get(setting, job.get("mapred.child.env", "")).split(",(?=\\s*\\w+=)")) {
            String[] parts = assignment.strip().split("=", 2);
            if (parts.length == 2) {
                environment.put(parts[0], parts[1]);
            }
        }
        environment.putAll(job.getPropsWithPrefix(setting + "."));
        environment.remove("CLASSPATH");
        return environment;
    }

    private static boolean isCurrent(String name, String value) {
        String current = getRegionalProperties().get(name);
        return switch (name) {
            case "file.encoding" -> Charset.defaultCharset().equals(Charset.forName(value, null));
            case "user.timezone" ->
                value.replace("Etc/UTC", "UTC")
                        .equals(TimeZone.getDefault().getID().replace("Etc/UTC", "UTC"));
            default -> value.equals(current != null ? current : System.getProperty(name));
        };
    }

    private static Map<String, String> getRegionalProperties() {
        Locale locale = Locale.getDefault();
        return new TreeMap<>(Map.of(
                "user.timezone", TimeZone.getDefault().getID(),
                "user.language", locale.getLanguage(),
                "user.script", locale.getScript(),
                "user.country", locale.getCountry(),
                "user.variant", locale.getVariant()));
    }
}
