package dev.cordon.trusted.plan;

import com.google.common.collect.Iterables;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.files.Table;
import dev.cordon.protocol.files.TableColumn;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.Split;
import dev.cordon.protocol.untrusted.DelegateMapper;
import dev.cordon.protocol.untrusted.MapperTraits;
import dev.cordon.runtime.hadoop.JobConfigurations;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.MRJobConfig;

/** One mapper of a job, wired as if it were the only one, and the files that it reads. */
record MapperInputs(JobWiring wiring, List<FileEntry> files) {
    private static final String DELEGATING_FORMAT = "org.apache.hadoop.mapreduce.lib.input.DelegatingInputFormat";

    static boolean usesMultipleInputs(JobWiring wiring) {
        return wiring.getInputFormat().equals(DELEGATING_FORMAT);
    }

    /** Returns the mappers of a MultipleInputs job, or none unless a block's column count tells which one maps it. */
    static List<MapperInputs> listDelegates(JobSpec spec, JobWiring wiring, List<FileEntry> inputs) throws IOException {
        Map<Integer, String> mappersByColumnCount = new HashMap<>();
        Map<String, Set<FileEntry>> filesByMapper = new TreeMap<>();
        for (Split split : spec.getSplitsList()) {
            String tag = TaggedSplits.findLineMapper(split);
            if (tag.isEmpty() || split.getFileIndex() < 0) {
                return List.of();
            }
            String mapper = wiring.delegatesToTags() ? tag : wiring.getMapper();
            FileEntry file = inputs.get(split.getFileIndex());
            if (file.getTable().getDelimiter().isEmpty()
                    || !mappersByColumnCount
                            .computeIfAbsent(file.getTable().getColumnsCount(), _ -> mapper)
                            .equals(mapper)) {
                return List.of();
            }
            filesByMapper.computeIfAbsent(mapper, _ -> new LinkedHashSet<>()).add(file);
        }
        List<MapperInputs> delegates = new ArrayList<>();
        filesByMapper.forEach((mapper, files) -> {
            JobConf configuration = JobConfigurations.copy(
                    wiring.configuration(), wiring.configuration().getClassLoader());
            configuration.set(MRJobConfig.MAP_CLASS_ATTR, mapper);
            configuration.unset(MRJobConfig.INPUT_FORMAT_CLASS_ATTR);
            delegates.add(new MapperInputs(new JobWiring(configuration), List.copyOf(files)));
        });
        return delegates;
    }

    /** Returns {@code spec} with plain file splits. */
    static JobSpec removeTags(JobSpec spec) {
        JobSpec.Builder plain = spec.toBuilder();
        plain.getSplitsBuilderList().forEach(split -> split.clearClassName().clearSerialized());
        return plain.build();
    }

    static int findLabelColumn(Table table) {
        return Iterables.indexOf(table.getColumnsList(), TableColumn::getHoldsLabels);
    }

    List<Table> listTables() {
        return files.stream().map(FileEntry::getTable).distinct().toList();
    }

    /** Describes this mapper, which has {@code traits}, once for each column count of its tables. */
    List<DelegateMapper> describeDelegate(MapperTraits traits) {
        Map<Integer, DelegateMapper> delegates = new TreeMap<>();
        for (Table table : listTables()) {
            delegates.putIfAbsent(
                    table.getColumnsCount(),
                    DelegateMapper.newBuilder()
                            .setColumnCount(table.getColumnsCount())
                            .setClassName(wiring.getMapper())
                            .setLabelColumnIndex(findLabelColumn(table))
                            .setTraits(traits)
                            .build());
        }
        return List.copyOf(delegates.values());
    }
}
