package dev.cordon.runtime.shuffle;

import dev.cordon.runtime.hadoop.entry.EntryRef;
import dev.cordon.runtime.hadoop.isolation.JobExecution;
import java.io.Closeable;
import java.io.IOException;

/** A cursor over the records of one partition, which starts before the first. Entries are valid until it advances. */
interface SortedRecords extends Closeable {
    boolean next() throws IOException;

    EntryRef getKey();

    EntryRef getValue();

    /** True only if the key has the same content as that of the previous record. */
    boolean repeatsKey();

    /** Whether the job's grouping comparator puts the current record in a new group. */
    boolean startsGroup();

    /** Whether the last call of {@link #next} reached the job's grouping comparator, whose failure loses no record. */
    boolean isGrouping();

    /** As {@link #next}, within a call from a reducer, which could catch a failure and go on without the lost records. */
    default boolean nextOrAbort() {
        try {
            return next();
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            if (isGrouping() && e instanceof RuntimeException own) {
                throw own;
            }
            throw JobExecution.abortCurrent(e);
        }
    }
}
