package dev.cordon.ingest.label;

import dev.cordon.ingest.InvalidInputException;
import dev.cordon.ingest.label.dictionary.Dictionary;
import dev.cordon.ingest.label.dictionary.EntrySet;
import dev.cordon.ingest.label.entry.Entries;
import dev.cordon.ingest.table.Records;
import dev.cordon.ingest.table.Schema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the dictionary entries of a file, in two passes. The first pass takes the labeled values. Those of a public
 * column are only candidates, which an unlabeled copy in the same column cancels. A copy in the same batch cancels a
 * candidate entirely. One that the second pass finds does so only for public fields and code. A copy in another
 * file does so only while that file, the witness, exists.
 */
public final class ValueCollector {
    /** Paired with a {@linkplain #computeColumnKey column's key}, which never enters the dictionary. */
    static final long NO_ENTRY = 0;

    private ValueCollector() {}

    /**
     * What the first pass found in one batch.
     *
     * @param candidates pairs of a candidate's key and one of its entries
     * @param unlabeledKeys can replace the second pass over the batch, for the candidates that they cover
     */
    @SuppressWarnings("ArrayRecordComponent")
    public record Values(
            long[] entries,
            long[] candidates,
            UnlabeledKeys unlabeledKeys,
            @Nullable Problem problem) {}

    /** Why a file must be refused, with the offset of the record in its batch. */
    public record Problem(int offset, String message) {}

    public static Values collectValues(Records records) {
        return collectValues(records, new HashSet<>());
    }

    /**
     * @param columnKeys of the columns in which other batches have candidates. {@link Values#unlabeledKeys} also covers those,
     *     and the columns of this batch's candidates are added.
     */
    public static Values collectValues(Records records, Set<Long> columnKeys) {
        BatchValues batch = new BatchValues(records);
        UnlabeledKeys unlabeled = new UnlabeledKeys(records, columnKey -> {
            if (batch.candidateKeys.getFlags(columnKey) != 0) {
                columnKeys.add(columnKey);
            }
            return columnKeys.contains(columnKey);
        });
        LongStream.of(selectEntries(
                        batch.scanCandidates.build().toArray(), findClearedKeys(unlabeled, batch.candidateKeys)))
                .forEach(batch.entries::addEntry);
        return new Values(batch.entries.toArray(), batch.candidates.build().toArray(), unlabeled, batch.problem);
    }

    /** The keys of several {@link Values#candidates}. The second pass is needed unless there is none. */
    public static EntrySet collectCandidateKeys(List<long[]> candidateLists) {
        EntrySet keys = new EntrySet();
        for (long[] candidates : candidateLists) {
            for (int index = 0; index < candidates.length; index += 2) {
                keys.addEntry(candidates[index]);
            }
        }
        return keys;
    }

    /** The second pass: returns those of {@code candidateKeys} that {@code records} hold unlabeled. */
    public static long[] findClearedKeys(Records records, Dictionary candidateKeys) {
        return findClearedKeys(UnlabeledKeys.readKeys(records, candidateKeys), candidateKeys);
    }

    private static long[] findClearedKeys(UnlabeledKeys unlabeled, Dictionary candidateKeys) {
        EntrySet cleared = new EntrySet();
        unlabeled.findClearedKeys(candidateKeys, cleared);
        return cleared.toArray();
    }

    /** Among the candidates' keys if {@code column} has a candidate. The second pass skips the other columns. */
    static long computeColumnKey(Schema.Column column) {
        return Entries.combineKeys(column.key(), column.key());
    }

    /** The key of a candidate that is only a name or code within a labeled text. */
    static long computeWordKey(long candidateKey) {
        return Entries.combineKeys(candidateKey, Entries.SHORT_VALUE);
    }

    /** After the second pass: the entries of the {@code candidates} that are not among {@code keys}. */
    public static long[] selectEntries(long[] candidates, long[] keys) {
        EntrySet clearedKeys = new EntrySet();
        LongStream.of(keys).forEach(clearedKeys::addEntry);
        LongStream.Builder entries = LongStream.builder();
        for (int index = 0; index < candidates.length; index += 2) {
            if (candidates[index + 1] != NO_ENTRY && clearedKeys.getFlags(Entries.getKey(candidates[index])) == 0) {
                entries.add(candidates[index + 1]);
            }
        }
        return entries.build().toArray();
    }

    /** Returns those of {@code candidates} that are among {@code clearedKeys}, or if not {@code areCleared} the others. */
    public static long[] filterCandidates(long[] candidates, Dictionary clearedKeys, boolean areCleared) {
        LongStream.Builder pairs = LongStream.builder();
        for (int index = 0; index < candidates.length; index += 2) {
            if ((clearedKeys.getFlags(Entries.getKey(candidates[index])) != 0) == areCleared) {
                pairs.add(candidates[index]).add(candidates[index + 1]);
            }
        }
        return pairs.build().toArray();
    }

    /** Runs both passes over the batches of one file. */
    public static EntrySet collectDictionary(List<Records> batches) throws InvalidInputException {
        List<Values> found = new ArrayList<>();
        for (Records batch : batches) {
            found.add(collectValues(batch));
            if (found.getLast().problem() instanceof Problem problem) {
                throw new InvalidInputException(problem.message());
            }
        }
        EntrySet candidateKeys =
                collectCandidateKeys(found.stream().map(Values::candidates).toList());
        long[] clearedKeys = batches.stream()
                .flatMapToLong(batch -> LongStream.of(findClearedKeys(batch, candidateKeys)))
                .toArray();
        EntrySet dictionary = new EntrySet();
        for (Values values : found) {
            LongStream.of(values.entries()).forEach(dictionary::addEntry);
            LongStream.of(selectEntries(values.candidates(), clearedKeys)).forEach(dictionary::addEntry);
        }
        return dictionary;
    }
}
