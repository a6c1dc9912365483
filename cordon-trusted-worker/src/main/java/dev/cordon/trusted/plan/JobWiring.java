package dev.cordon.trusted.plan;

import dev.cordon.analysis.mapper.MapperAnalyzer;
import dev.cordon.runtime.hadoop.JobConfigurations;
import dev.cordon.runtime.input.InputAdapter;
import dev.cordon.runtime.input.LineAdapter;
import dev.cordon.runtime.input.TypedAdapter;
import dev.cordon.trusted.plan.record.MapOutputs;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.mapreduce.lib.input.MultipleInputs;
import org.apache.hadoop.mapreduce.lib.output.LazyOutputFormat;

/** The names of a job's classes, for either API. Reading them loads none of the classes. */
record JobWiring(JobConf configuration) {
    private static final String NEW_API_SETTING = "mapred.mapper.new-api";
    private static final String OLD_MAPPER_SETTING = "mapred.mapper.class";
    private static final String OPTIONAL_CLASS_SETTINGS =
            "^(mapred\\.(map\\.runner|combiner)\\.class|mapreduce\\.job\\.combine\\.class"
                    + "|(mo|mapreduce\\.multipleoutputs)\\.namedOutput\\..*\\.format)$";
    private static final String NEW_LIBRARY = "org.apache.hadoop.mapreduce.";
    private static final String OLD_LIBRARY = "org.apache.hadoop.mapred.";

    String getMapper() {
        return configuration.getUseNewMapper()
                ? configuration.getTrimmed(MRJobConfig.MAP_CLASS_ATTR, NEW_LIBRARY + "Mapper")
                : configuration.getTrimmed(OLD_MAPPER_SETTING, OLD_LIBRARY + "lib.IdentityMapper");
    }

    String getReducer() {
        return configuration.getUseNewReducer()
                ? configuration.getTrimmed(MRJobConfig.REDUCE_CLASS_ATTR, NEW_LIBRARY + "Reducer")
                : configuration.getTrimmed("mapred.reducer.class", OLD_LIBRARY + "lib.IdentityReducer");
    }

    String getPartitioner() {
        return configuration.getUseNewMapper()
                ? configuration.getTrimmed(
                        MRJobConfig.PARTITIONER_CLASS_ATTR, NEW_LIBRARY + "lib.partition.HashPartitioner")
                : configuration.getTrimmed("mapred.partitioner.class", OLD_LIBRARY + "lib.HashPartitioner");
    }

    String getInputFormat() {
        return configuration.getUseNewMapper()
                ? configuration.getTrimmed(
                        MRJobConfig.INPUT_FORMAT_CLASS_ATTR, NEW_LIBRARY + "lib.input.TextInputFormat")
                : configuration.getTrimmed("mapred.input.format.class", OLD_LIBRARY + "TextInputFormat");
    }

    String getOutputFormat() {
        return (hasReducer() ? configuration.getUseNewReducer() : configuration.getUseNewMapper())
                ? configuration.getTrimmed(
                        MRJobConfig.OUTPUT_FORMAT_CLASS_ATTR, NEW_LIBRARY + "lib.output.TextOutputFormat")
                : configuration.getTrimmed("mapred.output.format.class", OLD_LIBRARY + "TextOutputFormat");
    }

    /** The map runner, the combiner and the formats of named outputs, if the job sets any. */
    List<String> listOptionalClasses() {
        return configuration.getValByRegex(OPTIONAL_CLASS_SETTINGS).values().stream()
                .map(String::strip)
                .toList();
    }

    boolean readsLines() {
        return hasAdapter(InputAdapter.LINES);
    }

    boolean readsRows() {
        return hasAdapter(InputAdapter.ROWS);
    }

    boolean hasAdapter(InputAdapter adapter) {
        return InputAdapter.find(configuration).equals(Optional.of(adapter));
    }

    boolean combinesFiles() {
        return LineAdapter.combinesFiles(getInputFormat());
    }

    /** Whether the input format is one of typed tables, whose mappers of blocks get stand-ins. */
    boolean readsRecords() {
        return InputAdapter.find(configuration).orElse(null) instanceof TypedAdapter;
    }

    /** Whether each split names its own mapper. */
    boolean delegatesToTags() {
        return List.of(NEW_LIBRARY + "lib.input.DelegatingMapper", OLD_LIBRARY + "lib.DelegatingMapper")
                .contains(getMapper());
    }

    /** The mappers that may read lines: the job's own, or those that MultipleInputs delegates to. */
    List<String> listLineMappers() {
        if (!delegatesToTags()) {
            return readsLines() ? List.of(getMapper()) : List.of();
        }
        return configuration.getStringCollection(MultipleInputs.DIR_MAPPERS).stream()
                .map(entry -> entry.substring(entry.lastIndexOf(';') + 1))
                .distinct()
                .toList();
    }

    boolean usesMultipleInputs() {
        return List.of(NEW_LIBRARY + "lib.input.DelegatingInputFormat", OLD_LIBRARY + "lib.DelegatingInputFormat")
                .contains(getInputFormat());
    }

    /** Returns the wiring of a job in which {@code mapper} alone reads {@code inputFormat}. */
    JobWiring selectMapper(String mapper, String inputFormat) {
        JobConf copy = JobConfigurations.copy(configuration, configuration.getClassLoader());
        copy.set(copy.getUseNewMapper() ? MRJobConfig.MAP_CLASS_ATTR : OLD_MAPPER_SETTING, mapper);
        copy.set(InputAdapter.getFormatSetting(copy), inputFormat);
        return new JobWiring(copy);
    }

    /** The output format, or the one that it wraps if it is {@code LazyOutputFormat}. */
    String getBaseOutputFormat() {
        return switch (getOutputFormat()) {
            case NEW_LIBRARY + "lib.output.LazyOutputFormat", OLD_LIBRARY + "lib.LazyOutputFormat" ->
                configuration.getTrimmed(LazyOutputFormat.OUTPUT_FORMAT, "");
            default -> getOutputFormat();
        };
    }

    boolean writesLines() {
        return List.of(NEW_LIBRARY + "lib.output.TextOutputFormat", OLD_LIBRARY + "TextOutputFormat")
                .contains(getBaseOutputFormat());
    }

    boolean hasReducer() {
        return configuration.getNumReduceTasks() > 0;
    }

    String getKeyClass() {
        return configuration.getTrimmed(
                MRJobConfig.MAP_OUTPUT_KEY_CLASS,
                configuration.getTrimmed(MRJobConfig.OUTPUT_KEY_CLASS, "org.apache.hadoop.io.LongWritable"));
    }

    String getValueClass() {
        return configuration.getTrimmed(
                MRJobConfig.MAP_OUTPUT_VALUE_CLASS,
                configuration.getTrimmed(MRJobConfig.OUTPUT_VALUE_CLASS, "org.apache.hadoop.io.Text"));
    }

    MapOutputs describeOutputs() {
        return new MapOutputs(getKeyClass(), getValueClass(), getPartitioner(), configuration.getNumReduceTasks());
    }

    MapperAnalyzer.Subject createSubject(String className) {
        return new MapperAnalyzer.Subject(className, getKeyClass(), getValueClass(), !hasReducer());
    }

    /** The settings by which the runtime finds the classes of the map stage. */
    Map<String, String> getMapStageSettings() {
        boolean usesNewApi = configuration.getUseNewMapper();
        Map<String, String> settings = new TreeMap<>();
        settings.put(NEW_API_SETTING, Boolean.toString(usesNewApi));
        settings.put(usesNewApi ? MRJobConfig.MAP_CLASS_ATTR : OLD_MAPPER_SETTING, getMapper());
        if (!readsLines()) {
            settings.put(InputAdapter.getFormatSetting(configuration), getInputFormat());
        }
        if (hasReducer()) {
            settings.put(MRJobConfig.MAP_OUTPUT_KEY_CLASS, getKeyClass());
            settings.put(MRJobConfig.MAP_OUTPUT_VALUE_CLASS, getValueClass());
        } else {
            settings.put(MRJobConfig.NUM_REDUCES, "0");
        }
        return settings;
    }
}
