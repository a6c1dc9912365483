package dev.cordon.ingest.label.dictionary;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** An index whose files may be released during a search. The search then goes on in a later index. Thread-safe. */
public final class ForwardingIndex implements Dictionary {
    private final DictionaryIndex index;
    private final SuccessorLoader loader;
    private volatile @Nullable Dictionary successor;

    @FunctionalInterface
    public interface SuccessorLoader {
        /** Returns a dictionary with every entry of {@code released} that has not been removed since. */
        Dictionary loadSuccessor(ForwardingIndex released) throws IOException;
    }

    public ForwardingIndex(DictionaryIndex index, SuccessorLoader loader) {
        this.index = index;
        this.loader = loader;
    }

    /** The filters are on the heap, and outlive the files. */
    @Override
    public void readFilterWords(long[] keys, int count, long[] words) {
        index.readFilterWords(keys, count, words);
    }

    @Override
    public int getFlags(long key) {
        if (successor instanceof Dictionary later) {
            return later.getFlags(key);
        }
        try {
            return index.getFlags(key);
        } catch (IllegalStateException released) {
            return loadSuccessor().getFlags(key);
        }
    }

    private Dictionary loadSuccessor() {
        try {
            Dictionary later = loader.loadSuccessor(this);
            successor = later;
            return later;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
