package dev.cordon.reference;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.Iterator;
import java.util.NoSuchElementException;
import org.apache.hadoop.io.DataInputBuffer;
import org.apache.hadoop.io.serializer.Deserializer;
import org.apache.hadoop.io.serializer.SerializationFactory;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapred.RawKeyValueIterator;
import org.apache.hadoop.mapreduce.Counter;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the values of one group at a time, with the old API's behavior: a group is the records whose keys compare
 * equal to its first key, two key objects alternate, one value object is reused, and unread values are not counted.
 */
final class OldApiGroups implements Iterator<Object> {
    private final RawKeyValueIterator input;
    private final Counter recordCounter;
    private final Comparator<Object> grouping;
    private final DataInputBuffer serialized = new DataInputBuffer();
    private final Deserializer<Object> keyDeserializer;
    private final Deserializer<Object> valueDeserializer;
    private @Nullable Object groupKey;
    private @Nullable Object nextKey;
    private @Nullable Object value;
    private boolean hasRecord;
    private boolean recordIsInGroup;

    @SuppressWarnings("unchecked")
    OldApiGroups(JobConf configuration, RawKeyValueIterator input, Counter recordCounter) throws IOException {
        this.input = input;
        this.recordCounter = recordCounter;
        grouping = configuration.getOutputValueGroupingComparator();
        SerializationFactory serializations = new SerializationFactory(configuration);
        keyDeserializer = (Deserializer<Object>) serializations.getDeserializer(configuration.getMapOutputKeyClass());
        valueDeserializer =
                (Deserializer<Object>) serializations.getDeserializer(configuration.getMapOutputValueClass());
        keyDeserializer.open(serialized);
        valueDeserializer.open(serialized);
        readNextKey();
    }

    /** Returns the next group's key, or null after the last group. */
    @Nullable
    Object advanceToNextGroup() throws IOException {
        while (recordIsInGroup) {
            readNextKey();
        }
        Object previousKey = groupKey;
        groupKey = nextKey;
        nextKey = previousKey;
        recordIsInGroup = hasRecord;
        return hasRecord ? groupKey : null;
    }

    @Override
    public boolean hasNext() {
        return recordIsInGroup;
    }

    @Override
    public Object next() {
        if (!recordIsInGroup) {
            throw new NoSuchElementException("iterate past last value");
        }
        try {
            Object current = deserialize(valueDeserializer, input.getValue(), value);
            value = current;
            recordCounter.increment(1);
            readNextKey();
            return current;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void readNextKey() throws IOException {
        hasRecord = input.next();
        if (hasRecord) {
            nextKey = deserialize(keyDeserializer, input.getKey(), nextKey);
        }
        recordIsInGroup = hasRecord && groupKey != null && grouping.compare(groupKey, nextKey) == 0;
    }

    private Object deserialize(Deserializer<Object> deserializer, DataInputBuffer bytes, @Nullable Object reused)
            throws IOException {
        serialized.reset(bytes.getData(), bytes.getLength());
        return deserializer.deserialize(reused);
    }
}
