package dev.cordon.client.submit;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.hadoop.fs.GlobExpander;
import org.apache.hadoop.fs.GlobPattern;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.MultipleInputs;
import org.apache.hadoop.util.StringUtils;

/** The input paths and globs in a job's {@code settings}, which also name the files that are gone. */
record InputPatterns(Map<String, String> settings) {
    boolean matchesPath(String path) {
        return Stream.concat(
                        splitSetting(FileInputFormat.INPUT_DIR),
                        splitSetting(MultipleInputs.DIR_FORMATS).map(entry -> entry.replaceFirst(";[^;]*$", "")))
                .anyMatch(
                        pattern -> matchesGlob(pattern.replace("\\,", ",").replaceFirst("^\\w+:(//[^/]*)?", ""), path));
    }

    private Stream<String> splitSetting(String name) {
        return Stream.of(StringUtils.split(settings.getOrDefault(name, "")));
    }

    /** In a {@link GlobPattern} a wildcard also matches a slash, so the depths are compared. */
    private static boolean matchesGlob(String glob, String path) {
        try {
            List<String> alternatives = GlobExpander.expand(glob);
            return alternatives.stream()
                    .anyMatch(pattern -> PathStates.listAncestors(pattern).size()
                                    == PathStates.listAncestors(path).size()
                            && new GlobPattern(pattern).matches(path));
        } catch (IOException | RuntimeException e) {
            return glob.equals(path);
        }
    }
}
