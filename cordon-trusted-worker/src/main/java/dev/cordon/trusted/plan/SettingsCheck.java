package dev.cordon.trusted.plan;

import dev.cordon.analysis.mapper.MapperAnalysis;
import dev.cordon.protocol.job.InputFile;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.PlacementReason;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.mapred.JobConf;

/** Selects the settings that a mapper reads, and decides whether they may leave the trusted pool. */
final class SettingsCheck {
    /** The namespaces that hold the job's name, user, paths and cluster. */
    private static final Pattern PLATFORM_NAME =
            Pattern.compile("(mapreduce|mapred|fs|dfs|yarn|hadoop|cordon|user|java|env)\\..*|tmp(jars|files|archives)");

    private static final Pattern MAPPER_PARAMETER_NAME = Pattern.compile(
            "mapreduce\\.(job\\.reduces|mapper\\.regex.*|fieldsel\\..*)|mapred\\.(reduce\\.tasks|mapper\\.regex.*)");
    private static final Pattern VARIABLE = Pattern.compile("\\$\\{([^${}]*)}");

    /** The platform sets some of these only in a task, so one that is unset here may have a value there. */
    private static final Pattern TASK_PLATFORM_NAME = Pattern.compile("(mapreduce|mapred|fs|hadoop)\\..*");

    /** The known uses of a slash other than in a path: within a date or its pattern, or before a unit. */
    private static final Pattern ORDINARY_SLASHES = Pattern.compile("(?<![\\p{L}\\p{N}/])("
            + "(\\d{1,4}|[yuMd]{1,4})(/(\\d{1,4}|[yuMd]{1,4})){1,2}(?=T\\d|[^\\p{L}\\p{N}/]|$)"
            + "|(?i)n/a(?![\\p{L}\\p{N}/])"
            + "|[\\p{L}\\p{N}]{1,5}(/([dmu\u00b5]?l|[km]?g|m?mol|mm3|min|hr?|d|day|(1\\.73)?m2))+(?![\\p{L}\\p{N}/]))");

    private static final Pattern PATH_SLASH =
            Pattern.compile("(?s)(?<!\\\\)[\\p{L}\\p{N}]/|(?<!\\))/[\\p{L}\\p{N}]|(^\\s*|:)/.*[\\p{L}\\p{N}]");

    private final JobSpec spec;
    private final JobConf configuration;
    private final Map<String, String> values = new TreeMap<>();

    SettingsCheck(JobSpec spec, JobConf configuration) {
        this.spec = spec;
        this.configuration = configuration;
    }

    /** The settings that {@link #findRefusalReason} accepted, with their variables expanded. */
    Map<String, String> getValues() {
        return values;
    }

    Optional<PlacementReason> findRefusalReason(MapperAnalysis mapper, Set<String> wiringNames) {
        for (String name : wiringNames) {
            if (spec.getWithheldSettingsList().contains(name)) {
                return describeWithheld(PlacementReason.getDefaultInstance(), name);
            }
        }
        for (Map.Entry<String, PlacementReason> read : listReads(mapper).entrySet()) {
            Optional<PlacementReason> obstacle = checkSetting(read.getKey(), read.getValue(), new HashSet<>());
            if (obstacle.isPresent()) {
                return obstacle;
            }
            String value = configuration.get(read.getKey());
            if (value != null) {
                values.put(read.getKey(), value);
            }
        }
        return Optional.empty();
    }

    /** The values that {@link #findRefusalReason} would accept, whatever it finds in other settings. */
    List<String> listSendableValues(MapperAnalysis mapper) {
        return listReads(mapper).entrySet().stream()
                .filter(read -> checkSetting(read.getKey(), read.getValue(), new HashSet<>())
                        .isEmpty())
                .map(read -> configuration.get(read.getKey(), ""))
                .toList();
    }

    /** Whether the name is one of the platform's that may leave. */
    static boolean isMapperParameter(String name) {
        return MAPPER_PARAMETER_NAME.matcher(name).matches();
    }

    static boolean mayNamePlatformSetting(String prefix) {
        Matcher matcher = PLATFORM_NAME.matcher(prefix.trim());
        return matcher.matches() || matcher.hitEnd();
    }

    private Map<String, PlacementReason> listReads(MapperAnalysis mapper) {
        Map<String, PlacementReason> names = new LinkedHashMap<>(mapper.settingNames());
        List<String> jobNames = new ArrayList<>(spec.getWithheldSettingsList());
        jobNames.addAll(spec.getSettingsMap().keySet());
        mapper.settingPrefixes()
                .forEach((prefix, position) -> jobNames.stream()
                        .filter(name -> !prefix.equals(MapperAnalysis.ANY_VARIABLE) && name.startsWith(prefix.trim()))
                        .sorted()
                        .forEach(name -> names.putIfAbsent(name, position)));
        return names;
    }

    private Optional<PlacementReason> checkSetting(
            String untrimmedName, PlacementReason position, Set<String> visited) {
        String name = untrimmedName.trim();
        if (isWithheld(name)) {
            return describeWithheld(position, name);
        }
        String raw = configuration.getRaw(name);
        if (!visited.add(name)) {
            return Optional.empty();
        }
        if (((raw == null ? TASK_PLATFORM_NAME : PLATFORM_NAME).matcher(name).matches() && !isMapperParameter(name))
                || namesPath(name)
                || (raw != null && namesPath(raw))) {
            return Reasons.createAt(
                    position,
                    "the mapper reads " + name + ", and paths and the platform's own settings never leave",
                    "pass what the mapper needs in a setting of the job's own");
        }
        Matcher variable = VARIABLE.matcher(Objects.requireNonNullElse(raw, ""));
        while (variable.find()) {
            Optional<PlacementReason> obstacle = spec.containsSettings(variable.group(1))
                    ? checkSetting(variable.group(1), position, visited)
                    : describeVariable(position, name);
            if (obstacle.isPresent()) {
                return obstacle;
            }
        }
        // A variable whose name is itself computed could expand to anything.
        return variable.replaceAll("").contains("${") ? describeVariable(position, name) : Optional.empty();
    }

    /** A deprecated name gives the value of the current one, which alone is listed. */
    private boolean isWithheld(String name) {
        return spec.getWithheldSettingsList().contains(name)
                || (Configuration.isDeprecated(name)
                        && spec.getWithheldSettingsList().stream()
                                .anyMatch(other ->
                                        Objects.equals(configuration.getRaw(other), configuration.getRaw(name))));
    }

    /** A slash beside a word, or before all words, shows a path unless it is known to be something else. */
    private boolean namesPath(String value) {
        return (PATH_SLASH
                                .matcher(ORDINARY_SLASHES.matcher(value).replaceAll(" "))
                                .find()
                        && !ZoneId.getAvailableZoneIds().contains(value.trim()))
                || (!spec.getOutputPath().isEmpty() && value.contains(spec.getOutputPath()))
                || spec.getInputFilesList().stream()
                        .map(InputFile::getPath)
                        .anyMatch(path -> value.contains(path) || (value.length() > 1 && path.startsWith(value + "/")));
    }

    private static Optional<PlacementReason> describeVariable(PlacementReason position, String name) {
        return Reasons.createAt(
                position,
                "the setting " + name + " expands a variable that is not a setting of the job",
                "give the setting a plain value");
    }

    private static Optional<PlacementReason> describeWithheld(PlacementReason position, String name) {
        return Reasons.createAt(
                position,
                "the driver set " + name
                        + " after it had read cluster data, names or counters, so it may hold a cohort",
                "configure the job before the driver reads any data");
    }
}
