package dev.cordon.peers;

import java.nio.file.Path;
import java.util.List;

/** One run of a night: its output directory, and its driver's jar, class and arguments. */
record JobRequest(Path output, Path jar, String className, List<String> arguments) {
    /** Parses the components, separated by tabs. */
    static JobRequest parseLine(String line) {
        List<String> fields = List.of(line.split("\t", -1));
        return new JobRequest(
                Path.of(fields.get(0)), Path.of(fields.get(1)), fields.get(2), fields.subList(3, fields.size()));
    }

    String getSimpleClassName() {
        return className.substring(className.lastIndexOf('.') + 1);
    }

    /** The arguments of a job of the wide night that follow its input and output paths. */
    List<String> getParameters() {
        return arguments.subList(2, arguments.size());
    }
}
