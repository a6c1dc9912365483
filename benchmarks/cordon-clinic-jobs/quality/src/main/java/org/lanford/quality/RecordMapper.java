package org.lanford.quality;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.DateTimeException;
import java.time.LocalDate;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Mapper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Parses each line, counts malformed rows and applies the report window. */
public abstract class RecordMapper<R, V> extends Mapper<LongWritable, Text, Text, V> {
    private static final Logger LOG = LoggerFactory.getLogger(RecordMapper.class);
    protected Dimension dimension;
    protected ReportWindow window;

    protected abstract R parseRecord(String line) throws IOException;

    protected abstract LocalDate getEventDate(R row);

    protected abstract void processRecord(R row, Context context) throws IOException, InterruptedException;

    @Override
    protected void setup(Context context) throws IOException, InterruptedException {
        dimension = context.getConfiguration().getEnum("quality.group.by", Dimension.FACILITY);
        window = ReportWindow.from(context.getConfiguration());
    }

    @Override
    protected void map(LongWritable offset, Text value, Context context) throws IOException, InterruptedException {
        String line = value.toString();
        if (offset.get() == 0 && line.contains("_id,patient_id,")) {
            context.getCounter(RowCounter.HEADER).increment(1);
            return;
        }
        R row;
        try {
            row = parseRecord(line);
        } catch (IOException | UncheckedIOException | IllegalArgumentException | DateTimeException e) {
            context.getCounter(RowCounter.MALFORMED).increment(1);
            // Exception messages can contain patient data, so only the type is logged.
            LOG.debug("Malformed row at offset {}: {}", offset, e.getClass().getSimpleName());
            return;
        }
        if (window.contains(getEventDate(row))) {
            processRecord(row, context);
        } else {
            context.getCounter(RowCounter.OUTSIDE_WINDOW).increment(1);
        }
    }
}
