package dev.cordon.client.submit;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.cordon.protocol.job.JobSpec;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** What a driver has learned from the cluster, and so which of its settings may hold labeled values. Thread-safe. */
final class DriverKnowledge {
    /** These name the job's classes and paths. Those among them that a mapper may read never leave. */
    private static final Pattern WIRING_NAME = Pattern.compile("mapred(uce)?\\.(?!mapper\\.regex|fieldsel\\.).*");

    private final List<String> arguments;
    private final Set<String> argumentWords = new HashSet<>();
    /** The paths whose existence the driver has tested, and that it has neither been given nor deleted. */
    private final Set<String> testedPaths = new HashSet<>();

    private final Set<String> outputPaths = new HashSet<>();
    private final Map<String, String> independentSettings = new HashMap<>();
    private boolean hasReadData;
    private boolean hasListedNames;

    DriverKnowledge(List<String> arguments) {
        this.arguments = arguments;
        arguments.stream()
                .flatMap(Splitter.onPattern("[=,#]")::splitToStream)
                .map(CharMatcher.is('/')::trimTrailingFrom)
                .forEach(argumentWords::add);
    }

    /** For the content of a file, a job's counters, or the text of its failure. */
    synchronized void recordDataRead() {
        hasReadData = true;
    }

    /** A job may name its output files after values. */
    synchronized void recordListing() {
        hasListedNames = true;
    }

    /** {@code spelling} is the form in which the driver has given {@code path}. */
    synchronized void recordLookup(String path, String spelling) {
        if (!argumentWords.contains(spelling) && !arguments.contains(spelling)) {
            testedPaths.add(path);
        }
    }

    /** Drivers test for the output of an earlier run before they delete it. */
    synchronized void recordDeletion(String path) {
        testedPaths.remove(path);
    }

    /**
     * After a read, only a value that an earlier submission already had is known to be independent of the data. After the
     * driver has seen only names, so are its arguments and its choice of classes.
     */
    synchronized JobSpec withholdSettings(JobSpec spec) {
        outputPaths.add(spec.getOutputPath() + "/");
        boolean knowsNames = hasListedNames
                || !testedPaths.stream()
                        .allMatch(path -> outputPaths.stream().anyMatch(output -> output.startsWith(path + "/")));
        JobSpec.Builder checked = spec.toBuilder();
        for (Map.Entry<String, String> setting : new TreeMap<>(spec.getSettingsMap()).entrySet()) {
            String name = setting.getKey();
            String value = setting.getValue();
            if (!hasReadData && (!knowsNames || WIRING_NAME.matcher(name).matches() || isArgument(name, value))) {
                independentSettings.put(name, value);
            } else if (!value.equals(independentSettings.get(name))) {
                checked.addWithheldSettings(name);
            }
        }
        return checked.build();
    }

    private boolean isArgument(String name, String value) {
        return arguments.contains(value)
                || arguments.contains(name + "=" + value)
                || arguments.contains("-D" + name + "=" + value);
    }
}
