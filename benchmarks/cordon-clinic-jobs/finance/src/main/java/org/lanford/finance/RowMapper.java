package org.lanford.finance;

import java.io.IOException;
import java.text.ParseException;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Mapper;

/** Base mapper for CSV exports. Counts and skips rows that cannot be parsed. */
public abstract class RowMapper<K, V> extends Mapper<LongWritable, Text, K, V> {
    private final FinanceUtil util = new FinanceUtil();
    private final int fieldCount;

    protected RowMapper(int fieldCount) {
        this.fieldCount = fieldCount;
    }

    protected abstract void mapRow(String[] row, Context context)
            throws IOException, InterruptedException, ParseException;

    @Override
    protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
        String[] row = util.parseRow(line, fieldCount);
        if (row == null) {
            FinanceUtil.countMalformed(context);
            return;
        }
        try {
            mapRow(row, context);
        } catch (ParseException | NumberFormatException e) {
            FinanceUtil.countMalformed(context);
        }
    }
}
