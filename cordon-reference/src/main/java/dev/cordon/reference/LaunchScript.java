package dev.cordon.reference;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.TaskType;

/** Sets a stage's variables as YARN does: a shell exports them in the task's directory. The engine expands them itself. */
final class LaunchScript {
    private static final Pattern ASSIGNMENT = Pattern.compile("(?s)(?!CLASSPATH=)[A-Za-z_]\\w*=.*");

    private LaunchScript() {}

    /** Returns the words that precede the JVM's command. */
    static List<String> createCommandPrefix(JobConf configuration, TaskType stage) {
        String exports = listAssignments(configuration, stage).stream()
                .map(assignment -> "export "
                        + assignment.replaceAll("\\{\\{(\\w+)}}", "\\${$1}").replaceFirst("=", "=\"") + "\"\n")
                .collect(Collectors.joining());
        return List.of("/bin/sh", "-c", exports + "exec \"$@\"", "sh");
    }

    static List<String> listAssignments(JobConf configuration, TaskType stage) {
        String setting = "mapreduce." + stage.name().toLowerCase(Locale.ROOT) + ".env";
        return Stream.concat(
                        Splitter.onPattern(",(?=\\s*\\w+=)")
                                .trimResults()
                                .splitToStream(configuration.get(setting, configuration.get("mapred.child.env", ""))),
                        configuration.getPropsWithPrefix(setting + ".").entrySet().stream()
                                .map(variable -> variable.getKey() + "=" + variable.getValue()))
                .filter(ASSIGNMENT.asMatchPredicate())
                .toList();
    }
}
