package dev.cordon.trusted.map;

import dev.cordon.format.ByteOrderMark;
import dev.cordon.protocol.untrusted.MapperTraits;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.hadoop.LoadedJob;
import dev.cordon.runtime.hadoop.MapperContext;
import dev.cordon.runtime.hadoop.TaskCounters;
import dev.cordon.runtime.hadoop.entry.BlockCollector;
import dev.cordon.runtime.hadoop.isolation.JobClassLoaders;
import dev.cordon.runtime.input.FragmentReader;
import dev.cordon.runtime.input.InputAdapter;
import dev.cordon.runtime.input.KeyedLineAdapter;
import dev.cordon.runtime.input.TypedAdapter;
import dev.cordon.runtime.map.BlockMapper;
import dev.cordon.runtime.map.BlockMapper.BlockContext;
import dev.cordon.runtime.map.BlockMapper.MapSummary;
import dev.cordon.runtime.map.BlockMapper.SplitRange;
import dev.cordon.runtime.map.MapperFlags;
import dev.cordon.trusted.input.ClusterFiles;
import dev.cordon.trusted.job.OwnRecordReader;
import dev.cordon.trusted.job.SplitMapper;
import dev.cordon.trusted.map.BlockMapping.OpenBlock;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Iterator;
import java.util.List;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.InputSplit;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.TaskCounter;
import org.apache.hadoop.util.ReflectionUtils;
import org.jspecify.annotations.Nullable;

/**
 * Gives the expected output of a sampled block. It calls the unmodified mapper as Hadoop does, and shares no code with the
 * {@link BlockMapper} that it checks. Each split that touches the block gets a new mapper. What its setup emits or counts is kept only in the block that holds the split's first byte, and what its
 * cleanup does only in the block that holds the byte after its last, or that ends the file.
 */
@SuppressWarnings("NullAway.Init")
final class VerifyingMapper extends MapperContext {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final JobConf configuration;
    private final MapperTraits traits;
    private final TaskCounters counters;
    private BlockCollector collector;
    private final LongWritable lineOffset = new LongWritable();
    private final Text line = new Text();
    private final InputAdapter input;
    private Object lineKey;

    /** Null for a mapper of lines. */
    private @Nullable FragmentReader rowReader;

    /** Null unless the job's own reader gives the records. */
    private @Nullable OwnRecordReader ownReader;

    private long ownRecordLimit;

    private Iterator<byte[]> parts;
    /** The current part, and its offset in the file. */
    private byte[] bytes = {};

    private long partOffset;
    private BlockContext location;
    private EmissionBatch output;
    private SplitRange split;
    private Object mapper;
    private InputSplit inputSplit;
    private int nextLineStart;
    private long recordCount;
    private boolean isInSetup;
    private boolean isInCleanup;
    /** The size of the output when the current setup or cleanup began. */
    private int markedSize;

    private VerifyingMapper(JobConf configuration, MapperTraits traits, TaskCounters counters) {
        super(configuration, counters);
        this.traits = traits;
        this.configuration = configuration;
        this.counters = counters;
        input = InputAdapter.select(configuration);
        Thread.currentThread().setContextClassLoader(configuration.getClassLoader());
    }

    static MapSummary mapBlock(LoadedJob job, OpenBlock block, BlockContext location, EmissionBatch output)
            throws Exception {
        JobConf configuration = JobClassLoaders.createMapConfiguration(job);
        try {
            return new VerifyingMapper(configuration, job.mapperTraits(), new TaskCounters())
                    .mapParts(block, location, output);
        } finally {
            JobClassLoaders.releaseLoader(configuration);
        }
    }

    /**
     * Maps the first block of a file without stand-ins: with the job's own classes and, for a typed format, its own reader.
     *
     * @param variant the job as the mapper of blocks sees it, which names the mapper and the input format
     * @param recordLimit the number of the reader's records after which the block ends
     */
    static MapSummary mapWithOwnClasses(
            LoadedJob job,
            LoadedJob variant,
            OpenBlock block,
            BlockContext location,
            long recordLimit,
            EmissionBatch output)
            throws Exception {
        // The traits are proven only for the variant.
        JobConf configuration = JobClassLoaders.leaseMapConfiguration(
                new LoadedJob(job.code(), job.configuration(), MapperTraits.getDefaultInstance()));
        try (OwnRecordReader reader = new OwnRecordReader()) {
            for (String name : List.of(
                    configuration.getUseNewMapper() ? MRJobConfig.MAP_CLASS_ATTR : "mapred.mapper.class",
                    InputAdapter.getFormatSetting(configuration))) {
                if (variant.configuration().get(name) instanceof String value) {
                    configuration.set(name, value);
                }
            }
            VerifyingMapper verifier = new VerifyingMapper(configuration, variant.mapperTraits(), new TaskCounters());
            if (verifier.input instanceof TypedAdapter) {
                reader.openFile(configuration, ClusterFiles.qualifyPath(location.path()));
                verifier.ownReader = reader;
                verifier.ownRecordLimit = recordLimit;
            }
            return verifier.mapParts(block, location, output);
        } finally {
            JobClassLoaders.releaseLoader(configuration);
        }
    }

    private MapSummary mapParts(OpenBlock block, BlockContext blockLocation, EmissionBatch blockOutput)
            throws Exception {
        location = blockLocation;
        output = blockOutput;
        output.clear();
        collector = new BlockCollector(configuration, output);
        if (ownReader == null) {
            if (!input.readsLines()) {
                rowReader = input.createReader(this, location.path(), block.view()::getColumnNames);
            }
            parts = block.bytes().get().iterator();
            partOffset = location.offsetInFile();
            openNextPart();
        }
        long[] splitStarts = new long[location.splits().size()];
        for (int index = 0; index < splitStarts.length; index++) {
            splitStarts[index] = output.getSize();
            split = location.splits().get(index);
            if (split.start() + split.length() >= location.offsetInFile() && split.start() < getBlockEnd()) {
                mapSplit(index == splitStarts.length - 1 && split.start() + split.length() == getBlockEnd());
            }
        }
        counters.getCounter(TaskCounter.MAP_INPUT_RECORDS).increment(recordCount);
        counters.getCounter(TaskCounter.MAP_OUTPUT_RECORDS).increment(output.getSize());
        return new MapSummary(0, recordCount, 0, counters.drain(), splitStarts);
    }

    @Override
    public boolean nextKeyValue() throws IOException, InterruptedException {
        if (isInSetup) {
            isInSetup = false;
            if (split.start() < location.offsetInFile() || !split.beginsSplit()) {
                discardSinceMark();
                new MapperFlags(mapper, traits).setFirstRecord(location.startsWithFirstRecord());
            }
        }
        if (ownReader != null
                ? recordCount < ownRecordLimit && ownReader.readNextRecord()
                : rowReader != null && rowReader.readNextRecord()) {
            recordCount++;
            return true;
        }
        if (ownReader != null) {
            return beginCleanup();
        }
        if ((rowReader != null || nextLineStart == bytes.length) && parts.hasNext()) {
            openNextPart();
            return nextKeyValue();
        }
        // As in Hadoop, a split owns the line that starts at its end offset.
        if (rowReader != null
                || nextLineStart == bytes.length
                || partOffset + nextLineStart > split.start() + split.length()) {
            return beginCleanup();
        }
        return readLine() || nextKeyValue();
    }

    /** Returns false, as {@link #nextKeyValue} does after the last record. */
    private boolean beginCleanup() {
        if (!isInCleanup) {
            isInCleanup = true;
            mark();
        }
        return false;
    }

    @Override
    public @Nullable Object getCurrentKey() {
        return ownReader != null ? ownReader.getKey() : rowReader == null ? lineKey : rowReader.getKey();
    }

    @Override
    public @Nullable Object getCurrentValue() {
        return ownReader != null ? ownReader.getValue() : rowReader == null ? line : rowReader.getValue();
    }

    @Override
    public InputSplit getInputSplit() {
        return inputSplit;
    }

    @Override
    public void write(Object key, Object value) throws IOException {
        collector.collect(key, value);
    }

    @SuppressWarnings("unchecked")
    private void mapSplit(boolean endsFile) throws Exception {
        inputSplit = SplitMapper.createFileSplit(
                configuration, ClusterFiles.qualifyPath(location.path()), split.start(), split.length());
        SplitMapper.describeSplit(configuration, inputSplit);
        isInSetup = true;
        isInCleanup = false;
        mark();
        if (configuration.getUseNewMapper()) {
            mapper = ReflectionUtils.newInstance(getMapperClass(), configuration);
            ((Mapper<Object, Object, Object, Object>) mapper).run(this);
        } else {
            getReporter().setInputSplit((org.apache.hadoop.mapred.InputSplit) inputSplit);
            try (org.apache.hadoop.mapred.Mapper<Object, Object, Object, Object> oldMapper =
                    ReflectionUtils.newInstance(configuration.getMapperClass(), configuration)) {
                mapper = oldMapper;
                while (nextKeyValue()) {
                    oldMapper.map(getCurrentKey(), getCurrentValue(), this, getReporter());
                }
            }
        }
        if (!split.endsSplit() || (!endsFile && split.start() + split.length() >= getBlockEnd())) {
            discardSinceMark();
        }
    }

    private void openNextPart() throws IOException {
        partOffset += bytes.length;
        bytes = parts.next();
        nextLineStart = 0;
        if (rowReader != null) {
            rowReader.openFragment(bytes, bytes.length, partOffset);
        }
    }

    /** Returns false for a file that holds only a byte order mark, in which Hadoop finds no line. */
    private boolean readLine() {
        int start = nextLineStart;
        int end = findLineEnd(bytes, start);
        boolean endsWithCrLf = end + 1 < bytes.length && bytes[end] == '\r' && bytes[end + 1] == '\n';
        nextLineStart = Math.min(bytes.length, end + (endsWithCrLf ? 2 : 1));
        lineOffset.set(partOffset + start);
        if (lineOffset.get() == 0 && ByteOrderMark.isPrefixOf(bytes, 0, end)) {
            start = ByteOrderMark.LENGTH;
        }
        line.set(bytes, start, end - start);
        lineKey = input instanceof KeyedLineAdapter keyed ? keyed.extractKey(line, configuration) : lineOffset;
        recordCount += nextLineStart > start ? 1 : 0;
        return nextLineStart > start;
    }

    /** Returns the index of the first CR or LF from {@code start} on, or the length of {@code text}. */
    static int findLineEnd(byte[] text, int start) {
        int end = start;
        while (end < text.length && text[end] != '\n' && text[end] != '\r') {
            end++;
            while (end <= text.length - Long.BYTES && !hasControlByte((long) WORDS.get(text, end))) {
                end += Long.BYTES;
            }
        }
        return end;
    }

    /** Whether a byte of {@code word} is at most CR. */
    private static boolean hasControlByte(long word) {
        return ((word - 0x0E0E0E0E0E0E0E0EL) & ~word & 0x8080808080808080L) != 0;
    }

    private long getBlockEnd() {
        return location.offsetInFile() + location.length();
    }

    private void mark() {
        markedSize = output.getSize();
        counters.mark();
    }

    private void discardSinceMark() {
        output.truncate(markedSize);
        counters.rollBack();
    }
}
