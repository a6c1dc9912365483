package dev.cordon.ingest.label;

import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A dictionary, with the keys whose flags have changed since some earlier states. Thread-safe.
 *
 * @param epoch equal for two states only if the changes of one are a prefix of the other's
 * @param changedKeys one array for each addition. No other key's flags differ within an epoch.
 */
public record DictionaryState(Dictionary dictionary, long epoch, List<long[]> changedKeys) {
    /** Identifies a state without retaining its memory. */
    record Position(long epoch, int changeCount) {}

    /** The keys of those {@code entries} that would add a flag to {@code dictionary}. */
    public static long[] listChangedKeys(Dictionary dictionary, long[] entries) {
        return LongStream.of(entries)
                .filter(entry -> (Entries.getFlags(entry) & ~dictionary.getFlags(Entries.getKey(entry))) != 0)
                .map(Entries::getKey)
                .toArray();
    }

    Position getPosition() {
        return new Position(epoch, changedKeys.size());
    }

    /** Returns null if any key may have changed. */
    @Nullable
    List<long[]> findChangesSince(Position earlier) {
        return earlier.epoch() == epoch && earlier.changeCount() <= changedKeys.size()
                ? changedKeys.subList(earlier.changeCount(), changedKeys.size())
                : null;
    }
}
