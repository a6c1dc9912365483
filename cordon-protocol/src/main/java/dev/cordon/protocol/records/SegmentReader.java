package dev.cordon.protocol.records;

import com.google.protobuf.Parser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Reads the segments of a {@link RecordLog} in the order of their records' times. Only segments that overlap are open together. */
final class SegmentReader<T> {
    private final Parser<T> parser;
    private final ToLongFunction<T> getTimeMillis;
    private final PriorityQueue<Cursor> cursors = new PriorityQueue<>(
            Comparator.<Cursor>comparingLong(cursor -> cursor.timeMillis).thenComparing(cursor -> cursor.file));
    private @Nullable IOException damage;

    SegmentReader(Parser<T> parser, ToLongFunction<T> getTimeMillis) {
        this.parser = parser;
        this.getTimeMillis = getTimeMillis;
    }

    /** Reads every intact record, and then throws if a segment was damaged. */
    void readRecords(List<Path> segments, Consumer<T> consumer) throws IOException {
        try {
            for (Path file : segments) {
                Cursor cursor = new Cursor(file);
                cursor.readNextRecord();
                cursor.close();
            }
            for (Cursor cursor; (cursor = cursors.poll()) != null; ) {
                T record = cursor.record;
                cursor.readNextRecord();
                if (record != null) {
                    consumer.accept(record);
                }
            }
        } finally {
            for (Cursor cursor : cursors) {
                cursor.close();
            }
        }
        if (damage != null) {
            throw damage;
        }
    }

    private final class Cursor {
        final Path file;
        long timeMillis;

        /** Null while the segment is closed. It is then read from its start again. */
        @Nullable
        T record;

        private RecordFile.@Nullable Reader reader;

        Cursor(Path file) {
            this.file = file;
        }

        /** Queues this cursor, unless its segment has ended. */
        void readNextRecord() throws IOException {
            try {
                if (reader == null) {
                    reader = new RecordFile.Reader(file);
                }
                if (reader.readRecord() instanceof byte[] bytes) {
                    record = parser.parseFrom(bytes);
                    timeMillis = getTimeMillis.applyAsLong(record);
                    cursors.add(this);
                    return;
                }
            } catch (IOException e) {
                damage = e;
            }
            close();
        }

        void close() throws IOException {
            if (reader != null) {
                reader.close();
            }
            reader = null;
            record = null;
        }
    }
}
