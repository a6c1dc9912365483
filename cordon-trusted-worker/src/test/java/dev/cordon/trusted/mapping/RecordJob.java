package dev.cordon.trusted.mapping;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.analysis.JobCode;
import dev.cordon.format.BlockView;
import dev.cordon.ingest.block.EncodedBlock;
import dev.cordon.ingest.block.OriginalBlock;
import dev.cordon.ingest.policy.PolicyParser;
import dev.cordon.ingest.testing.MemoryIngest;
import dev.cordon.loader.typed.FileInput;
import dev.cordon.loader.typed.TypedTableStream;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.BlockKind;
import dev.cordon.protocol.files.Conversion;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.node.Provenance;
import dev.cordon.protocol.task.JobPlan;
import dev.cordon.protocol.untrusted.UntrustedCode;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.JobFailedException;
import dev.cordon.runtime.UnusableResultException;
import dev.cordon.runtime.hadoop.JobConfigurations;
import dev.cordon.runtime.hadoop.LoadedJob;
import dev.cordon.runtime.hadoop.MapperContext;
import dev.cordon.runtime.hadoop.TaskCounters;
import dev.cordon.runtime.hadoop.entry.EmissionCodec;
import dev.cordon.runtime.hadoop.entry.EntryKind;
import dev.cordon.runtime.hadoop.entry.OutputBuffer;
import dev.cordon.runtime.hadoop.isolation.JobClassLoaders;
import dev.cordon.runtime.job.JobRuntime;
import dev.cordon.runtime.map.BlockMapper;
import dev.cordon.runtime.map.BlockMapper.BlockContext;
import dev.cordon.runtime.map.BlockMapper.MapSummary;
import dev.cordon.runtime.map.BlockMapper.SplitRange;
import dev.cordon.runtime.map.Residues;
import dev.cordon.runtime.replay.PrefixSettings;
import dev.cordon.runtime.replay.ReplayFrame;
import dev.cordon.runtime.replay.TracePacker;
import dev.cordon.trusted.plan.AnalyzingPlanner;
import dev.cordon.trusted.plan.PlanningFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.hadoop.io.NullWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.InputFormat;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.RecordReader;
import org.apache.hadoop.mapreduce.TaskCounter;
import org.apache.hadoop.mapreduce.lib.input.FileSplit;
import org.apache.hadoop.util.ReflectionUtils;

/** A job with the mapper {@code M}, which reads one Parquet, ORC or Avro file . By default it emits {@code Text}s. */
final class RecordJob {
    private static final int BLOCK_WEIGHT = 1 << 14;

    final Map<String, String> settings = new HashMap<>(Map.of(
            "mapred.mapper.new-api",
            "true",
            MRJobConfig.MAP_CLASS_ATTR,
            "M",
            MRJobConfig.MAP_OUTPUT_KEY_CLASS,
            Text.class.getName(),
            MRJobConfig.MAP_OUTPUT_VALUE_CLASS,
            Text.class.getName()));

    boolean declaresLibraries;

    /** After {@link #assertExact}. */
    long rowsMappedUntrusted;

    private final JobCode code;
    private final Path file;
    private final long tableLength;
    private final MemoryIngest.IngestedFile ingested;

    private enum MapPath {
        PARSED_LINES,
        COLUMNS,
        BOTH_POOLS
    }

    RecordJob(JobCode code, String inputFormat, Path file, String policy) throws IOException {
        this.code = code;
        this.file = file;
        settings.put(MRJobConfig.INPUT_FORMAT_CLASS_ATTR, inputFormat);
        try (InputStream table = TypedTableStream.open(FileInput.open(file), PolicyParser.parse(policy))) {
            byte[] bytes = table.readAllBytes();
            tableLength = bytes.length;
            ingested = MemoryIngest.ingest(policy, bytes, BLOCK_WEIGHT);
        }
    }

    JobPlan plan() throws IOException {
        FileEntry.Builder entry = FileEntry.newBuilder()
                .setPath("/table")
                .setLength(Files.size(file))
                .setConversion(Conversion.CONVERSION_TRANSCODED)
                .setConvertedLength(tableLength)
                .setTable(ingested.table());
        ingested.blocks()
                .forEach(block -> entry.addBlocks(block.block().toBuilder().setBlobId("" + entry.getBlocksCount())));
        JobSpec.Builder spec = JobSpec.newBuilder()
                .setAllowsReuse(true)
                .setIndependentLibraries(declaresLibraries)
                .putAllSettings(settings);
        spec.addSplitsBuilder().setLength(entry.getLength());
        PlanningFiles files = new PlanningFiles() {
            @Override
            public BlockView openSanitized(Block block) {
                assertThat(block.getKind()).isNotEqualTo(BlockKind.BLOCK_KIND_SOURCE);
                return openBlock(ingested.blocks().get(Integer.parseInt(block.getBlobId())))
                        .getSanitizedView();
            }

            @Override
            public FileEntry getFile(long jobId, String path) {
                return entry.clone()
                        .addBlocks(Block.newBuilder().setKind(BlockKind.BLOCK_KIND_SOURCE))
                        .build();
            }
        };
        return new AnalyzingPlanner(new Provenance(new byte[Provenance.KEY_BYTES]), _ -> ingested.dictionary(), files)
                .planJob(0, spec.build(), code, createConfiguration(), List.of(entry.build()), System.nanoTime());
    }

    /** Every byte that leaves the trusted pool for this job and its file. */
    String readSentText(JobPlan plan) {
        StringBuilder text = new StringBuilder(plan.getUntrustedCode().getCode().toString(ISO_8859_1));
        for (EncodedBlock block : ingested.blocks()) {
            BlockView view = openBlock(block).getSanitizedView();
            for (int column = 0; column < view.getColumnCount(); column++) {
                for (int row = 0;
                        row < view.getRowCount() && !view.getFacts(column).alwaysWithheld();
                        row++) {
                    text.append('\n').append(view.getColumn(column).getString(row));
                }
            }
        }
        return text.toString();
    }

    /** Asserts that the job maps blocks, and that each way to do so gives what its own reader does. Returns the plan. */
    JobPlan assertExact() throws Exception {
        JobPlan plan = plan();
        assertThat(plan.getBlocks().getRewriteMapper())
                .as("%s", plan.getExplanation())
                .isTrue();
        MapResult expected = mapWithOwnReader();
        for (MapPath path : MapPath.values()) {
            MapResult actual = mapBlocks(plan, path);
            assertThat(actual.emissions()).as("%s", path).containsExactlyElementsOf(expected.emissions());
            assertThat(actual.counters()).as("%s", path).isEqualTo(expected.counters());
        }
        return plan;
    }

    /** Whether the rewritten mapper gives up on some block. Otherwise it asserts the result of the job's own reader. */
    boolean requiresOwnReader() throws Exception {
        JobPlan plan = plan();
        assertThat(plan.getBlocks().getRewriteMapper())
                .as("%s", plan.getExplanation())
                .isTrue();
        int failureCount = 0;
        for (MapPath path : List.of(MapPath.COLUMNS, MapPath.BOTH_POOLS)) {
            try {
                assertThat(mapBlocks(plan, path).emissions())
                        .containsExactlyElementsOf(mapWithOwnReader().emissions());
            } catch (JobFailedException _) {
                failureCount++;
            }
        }
        assertThat(failureCount).isIn(0, 2);
        return failureCount > 0;
    }

    /** Asserts that the prefix may leave, and that the replay of its traces gives the emissions of the job's own reader. */
    @SuppressWarnings("unchecked")
    void assertReplayIsExact() throws Exception {
        JobPlan plan = plan();
        assertThat(plan.hasReplay() && plan.hasUntrustedCode())
                .as("%s", plan.getExplanation())
                .isTrue();
        JobConf configuration = createConfiguration();
        plan.getReplay().getPrefix().getColumnSettingsMap().forEach(configuration::set);
        JobCode prefixCode = code.getVariant(plan.getReplay().getPrefix().getTrappedClassesList());
        BlockMapper prefix = new JobRuntime(
                        new LoadedJob(
                                prefixCode,
                                PrefixSettings.configurePrefix(configuration, prefixCode),
                                plan.getMapperTraits()),
                        false)
                .acquireMapper();
        Deque<OutputBuffer> traces = new ArrayDeque<>();
        long offset = 0;
        for (EncodedBlock encoded : ingested.blocks()) {
            BlockContext context = new BlockContext(
                    "/table", offset, encoded.block().getLength(), List.of(new SplitRange(0, tableLength, 0)));
            offset += context.length();
            EmissionBatch trace = new EmissionBatch();
            var _ = prefix.beginOriginal(openBlock(encoded), context, trace).finish();
            traces.add(new OutputBuffer());
            TracePacker.packRecords(trace, 0, trace.getSize(), traces.getLast());
        }
        JobConf replay = JobConfigurations.create(
                settings,
                JobClassLoaders.getSharedLoader(code.getVariant(plan.getReplay().getClassesList())));
        ReplayFrame frame = new ReplayFrame(plan.getReplay().getRegisterCount());
        OwnReader context = new OwnReader(replay, new TaskCounters()) {
            @Override
            public boolean nextKeyValue() {
                OutputBuffer trace = traces.poll();
                if (trace != null) {
                    frame.openTrace(trace.getBytes(), trace.getLength());
                }
                return trace != null;
            }

            @Override
            public Object getCurrentKey() {
                return NullWritable.get();
            }

            @Override
            public Object getCurrentValue() {
                return frame;
            }
        };
        ((Mapper<Object, Object, Object, Object>) ReflectionUtils.newInstance(context.getMapperClass(), replay))
                .run(context);
        MapResult actual = MapResult.createEmpty();
        addEmissions(actual, replay, context.batch);
        assertThat(actual.emissions())
                .isNotEmpty()
                .containsExactlyElementsOf(mapWithOwnReader().emissions());
    }

    JobConf createConfiguration() {
        return JobConfigurations.create(settings, JobClassLoaders.getSharedLoader(code));
    }

    private static OriginalBlock openBlock(EncodedBlock block) {
        return OriginalBlock.open(block.originalBytes());
    }

    private MapResult mapBlocks(JobPlan plan, MapPath path) throws Exception {
        JobConf configuration = createConfiguration();
        plan.getBlocks().getColumnSettingsMap().forEach(configuration::set);
        JobRuntime job = new JobRuntime(
                new LoadedJob(code, configuration, plan.getMapperTraits()),
                code.getVariant(plan.getBlocks().getTrappedClassesList()),
                false);
        if (plan.hasUntrustedCode()) {
            job.setUntrustedCode(UntrustedCode.parseFrom(plan.getUntrustedCode().getCode()));
        }
        BlockMapper mapper = job.selectMapper(0).acquireMapper();
        MapResult result = MapResult.createEmpty();
        long offset = 0;
        for (EncodedBlock encoded : ingested.blocks()) {
            OriginalBlock block = openBlock(encoded);
            BlockContext context = new BlockContext(
                    "/table", offset, encoded.block().getLength(), List.of(new SplitRange(0, tableLength, 0)));
            offset += context.length();
            EmissionBatch partial = new EmissionBatch();
            EmissionBatch remainder = new EmissionBatch();
            MapSummary summary = null;
            if (path == MapPath.BOTH_POOLS && plan.hasUntrustedCode()) {
                try {
                    var residue = Residues.decodeWithTexts(
                            job.getSanitizedRuntime().acquireMapper().mapSanitized(block.getSanitizedView(), partial),
                            plan.getBlocks().getAliasedTextsList());
                    summary = mapper.beginCompletion(block, context, residue, remainder)
                            .finish();
                    rowsMappedUntrusted += summary.rowsMappedUntrusted();
                } catch (UnusableResultException e) {
                    partial.clear();
                }
            }
            if (summary == null) {
                summary = (path == MapPath.PARSED_LINES
                                ? mapper.beginUnmodified(block, block::readParts, context, remainder)
                                : mapper.beginOriginal(block, context, remainder))
                        .finish();
            }
            addEmissions(result, configuration, partial, remainder);
            result.addCounters(summary.counters());
        }
        return result;
    }

    private static void addEmissions(MapResult result, JobConf configuration, EmissionBatch... batches) {
        EntryKind kind = EmissionCodec.forKeys(configuration).getKind();
        Map<Long, String> emissions = new TreeMap<>();
        for (EmissionBatch batch : batches) {
            for (int index = 0; index < batch.getSize(); index++) {
                emissions.put(
                        batch.getPositions()[index],
                        MapResult.describeEmission(
                                batch,
                                index,
                                kind,
                                EmissionCodec.forValues(configuration).getKind()));
            }
        }
        result.emissions().addAll(emissions.values());
    }

    @SuppressWarnings("unchecked")
    MapResult mapWithOwnReader() throws Exception {
        JobConf configuration = createConfiguration();
        configuration.set("fs.file.impl", "org.apache.hadoop.fs.RawLocalFileSystem");
        TaskCounters counters = new TaskCounters();
        OwnReader context = new OwnReader(configuration, counters);
        FileSplit split = new FileSplit(new org.apache.hadoop.fs.Path(file.toUri()), 0, Files.size(file), null);
        ClassLoader contextLoader = Thread.currentThread().getContextClassLoader();
        Thread.currentThread().setContextClassLoader(configuration.getClassLoader());
        try (RecordReader<?, ?> reader = ((InputFormat<?, ?>)
                        ReflectionUtils.newInstance(context.getInputFormatClass(), configuration))
                .createRecordReader(split, context)) {
            reader.initialize(split, context);
            context.reader = reader;
            ((Mapper<Object, Object, Object, Object>)
                            ReflectionUtils.newInstance(context.getMapperClass(), configuration))
                    .run(context);
        } finally {
            Thread.currentThread().setContextClassLoader(contextLoader);
        }
        counters.getCounter(TaskCounter.MAP_INPUT_RECORDS).increment(context.recordCount);
        counters.getCounter(TaskCounter.MAP_OUTPUT_RECORDS).increment(context.batch.getSize());
        MapResult result = MapResult.createEmpty();
        addEmissions(result, configuration, context.batch);
        result.addCounters(counters);
        result.counters().keySet().removeIf(name -> name.startsWith("parquet."));
        return result;
    }

    @SuppressWarnings("NullAway.Init")
    private static class OwnReader extends MapperContext {
        final EmissionBatch batch = new EmissionBatch();
        final EmissionCodec keys;
        final EmissionCodec values;
        RecordReader<?, ?> reader;
        long recordCount;

        OwnReader(JobConf configuration, TaskCounters counters) {
            super(configuration, counters);
            keys = EmissionCodec.forKeys(configuration);
            values = EmissionCodec.forValues(configuration);
        }

        @Override
        public boolean nextKeyValue() throws IOException, InterruptedException {
            boolean isFound = reader.nextKeyValue();
            recordCount += isFound ? 1 : 0;
            return isFound;
        }

        @Override
        public Object getCurrentKey() throws IOException, InterruptedException {
            return reader.getCurrentKey();
        }

        @Override
        public Object getCurrentValue() throws IOException, InterruptedException {
            return reader.getCurrentValue();
        }

        @Override
        public void write(Object key, Object value) throws IOException {
            batch.add(batch.getSize(), keys.encode(key, batch.getKeys()), values.encode(value, batch.getValues()));
        }
    }
}
