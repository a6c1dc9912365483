package dev.cordon.loader;

import dev.cordon.ingest.label.LabelSummary;
import dev.cordon.ingest.label.ValueCollector;
import dev.cordon.ingest.label.dictionary.EntrySet;
import dev.cordon.protocol.files.FileEntry;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/** The passes of an ingest over whole files. Consumers are called from any thread, and results are in the files' order. */
interface FilePasses extends AutoCloseable {
    /** @param candidates as {@link ValueCollector.Values#candidates} */
    @SuppressWarnings("ArrayRecordComponent")
    record FirstPass(ScannedFile file, long[] candidates) {}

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
     */
    List<FirstPass> scanFiles(List<Source> sources, boolean refusesProblems, LongConsumer meter) throws IOException;

    /** Returns, for each file, those of {@code candidateKeys} that it holds unlabeled. */
    List<long[]> compareFiles(List<ScannedFile> files, EntrySet candidateKeys, LongConsumer meter) throws IOException;

    /** Gives {@code entries} each stored but unpublished file. An exception from it ends the pass. */
    void sanitizeFiles(List<ScannedFile> files, Round round, EntryConsumer entries) throws IOException;

    @Override
    void close();
}
