package org.lanford.reports;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.apache.hadoop.io.IntWritable;
import org.apache.hadoop.io.WritableComparable;
import org.apache.hadoop.io.WritableComparator;
import org.apache.hadoop.mapreduce.Partitioner;

/** A category and a date, sorted by both and partitioned and grouped by the category. */
public class DatedKey implements WritableComparable<DatedKey> {
    private String category = "";
    private String date = "";

    public void set(String category, String date) {
        this.category = category;
        this.date = date;
    }

    public String getCategory() {
        return category;
    }

    public String getDate() {
        return date;
    }

    @Override
    public void write(DataOutput out) throws IOException {
        out.writeUTF(category);
        out.writeUTF(date);
    }

    @Override
    public void readFields(DataInput in) throws IOException {
        category = in.readUTF();
        date = in.readUTF();
    }

    @Override
    public int compareTo(DatedKey other) {
        int order = category.compareTo(other.category);
        return order != 0 ? order : date.compareTo(other.date);
    }

    public static class CategoryPartitioner extends Partitioner<DatedKey, IntWritable> {
        @Override
        public int getPartition(DatedKey key, IntWritable value, int partitionCount) {
            return (key.category.hashCode() & Integer.MAX_VALUE) % partitionCount;
        }
    }

    public static class CategoryComparator extends WritableComparator {
        public CategoryComparator() {
            super(DatedKey.class, true);
        }

        @Override
        @SuppressWarnings("rawtypes")
        public int compare(WritableComparable left, WritableComparable right) {
            return ((DatedKey) left).category.compareTo(((DatedKey) right).category);
        }
    }
}
