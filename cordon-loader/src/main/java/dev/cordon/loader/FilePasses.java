package dev.cordon.loader;

import dev.cordon.ingest.label.LabelSummary;
import dev.cordon.ingest.label.ValueCollector;
import dev.cordon.ingest.label.dictionary.EntrySet;
import dev.cordon.protocol.files.FileEntry;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.apache.hadoop.util.functional.CallableRaisingIOE;

/** The passes of an ingest over whole files. Consumers are called from any thread, and results are in the files' order. */
interface FilePasses extends AutoCloseable {
    /** @param candidates gives {@code candidateCount} pairs, as {@link ValueCollector.Values#candidates} */
    record FirstPass(ScannedFile file, long candidateCount, CallableRaisingIOE<long[]> candidates) {
        static FirstPass create(ScannedFile file, long[] candidates) {
            return new FirstPass(file, candidates.length / 2, () -> candidates);
        }
    }

    /**
     * What the files that are sanitized against one version of the dictionary share.
     *
     * @param earlierByPath as {@link EarlierBlocks#confirmBlocks}
     */
    record Round(
            String writerTag,
            String dictionaryVersion,
            String dictionaryIndexHash,
            LongConsumer meter,
            LabelSummary summary,
            Map<String, FileEntry> earlierByPath,
            KeptVersions keptVersions) {
        FileEntry getEarlierVersion(String path) {
            return earlierByPath.getOrDefault(path, FileEntry.getDefaultInstance());
        }
    }

    interface EntryConsumer {
        void acceptEntry(FileEntry entry) throws IOException;
    }

    /**
     * Validates and hashes the files, and stores their dictionary entries but for the candidates.
     *
     * @param refusesProblems false to take what values can be found in a file that cannot be labeled
     * @param clearsCandidates whether to drop the candidates that a source itself holds unlabeled
     */
    List<FirstPass> scanFiles(
            List<Source> sources, boolean refusesProblems, Predicate<Source> clearsCandidates, LongConsumer meter)
            throws IOException;

    /** Returns, for each file, those of {@code candidateKeys} that it holds unlabeled. */
    List<long[]> compareFiles(List<ScannedFile> files, EntrySet candidateKeys, LongConsumer meter) throws IOException;

    /** Gives {@code entries} each stored but unpublished file. An exception from it ends the pass. */
    void sanitizeFiles(List<ScannedFile> files, Round round, EntryConsumer entries) throws IOException;

    @Override
    void close();
}
