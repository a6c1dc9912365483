package dev.cordon.bench.jobs;

import java.util.List;
import java.util.stream.Stream;

/** One run of the night: a job class and the parameters that follow its input and output paths. */
public record JobRun(String name, Category category, Work work, String className, List<String> parameters) {
    /** What the job groups by, or how it is wired. */
    public enum Category {
        ROLLUP,
        PER_ACCOUNT,
        PER_PATIENT,
        BY_DIAGNOSIS,
        COHORT,
        UNSPLITTABLE,
        OTHER
    }

    /** How the mapper reads the note; a cheap job does not. */
    public enum Work {
        CHEAP,
        REGEX,
        TOKENIZER
    }

    /** Returns the driver's arguments. The run writes to the directory {@code name} under {@code outputRoot}. */
    public List<String> resolveArguments(String encountersPath, String facilitiesPath, String outputRoot) {
        return Stream.concat(
                        Stream.of(encountersPath, outputRoot + "/" + name),
                        parameters.stream().map(parameter -> parameter.replace("${FACILITIES}", facilitiesPath)))
                .toList();
    }
}
