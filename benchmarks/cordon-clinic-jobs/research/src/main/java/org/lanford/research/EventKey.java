package org.lanford.research;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.apache.hadoop.io.Writable;
import org.apache.hadoop.io.WritableComparable;
import org.apache.hadoop.io.WritableComparator;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Partitioner;

/** Secondary sort key: partitioned and grouped by patient, ordered by time. */
public final class EventKey implements WritableComparable<EventKey> {
    private String patientId = "";
    private long time;

    static EventKey of(String patientId, long time) {
        EventKey key = new EventKey();
        key.patientId = patientId;
        key.time = time;
        return key;
    }

    String getPatientId() {
        return patientId;
    }

    long getTime() {
        return time;
    }

    static void configureSort(Job job) {
        job.setMapOutputKeyClass(EventKey.class);
        job.setPartitionerClass(PatientPartitioner.class);
        job.setGroupingComparatorClass(PatientComparator.class);
    }

    @Override
    public void write(DataOutput output) throws IOException {
        output.writeUTF(patientId);
        output.writeLong(time);
    }

    @Override
    public void readFields(DataInput input) throws IOException {
        patientId = input.readUTF();
        time = input.readLong();
    }

    @Override
    public int compareTo(EventKey other) {
        int order = patientId.compareTo(other.patientId);
        return order != 0 ? order : Long.compare(time, other.time);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof EventKey key && compareTo(key) == 0;
    }

    @Override
    public int hashCode() {
        return 31 * patientId.hashCode() + Long.hashCode(time);
    }

    public static final class PatientPartitioner extends Partitioner<EventKey, Writable> {
        @Override
        public int getPartition(EventKey key, Writable value, int partitionCount) {
            return Math.floorMod(key.patientId.hashCode(), partitionCount);
        }
    }

    public static final class PatientComparator extends WritableComparator {
        public PatientComparator() {
            super(EventKey.class, true);
        }

        @Override
        @SuppressWarnings("rawtypes")
        public int compare(WritableComparable left, WritableComparable right) {
            return ((EventKey) left).patientId.compareTo(((EventKey) right).patientId);
        }
    }
}
