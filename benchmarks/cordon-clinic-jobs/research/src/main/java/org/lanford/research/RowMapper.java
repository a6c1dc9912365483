package org.lanford.research;

import java.io.IOException;
import java.time.DateTimeException;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Mapper;

/** Base mapper that skips headers and counts malformed rows. */
abstract class RowMapper<K, V> extends Mapper<LongWritable, Text, K, V> {
    private final Table table;

    RowMapper(Table table) {
        this.table = table;
    }

    @Override
    protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
        try {
            Row row = table.parseRow(line.toString());
            if (!row.isHeader()) {
                mapRow(row, context);
            }
        } catch (IllegalArgumentException | DateTimeException exception) {
            context.getCounter("Malformed rows", table.name()).increment(1);
        }
    }

    protected abstract void mapRow(Row row, Context context) throws IOException, InterruptedException;
}
