package dev.cordon.ingest.label;

import dev.cordon.ingest.label.dictionary.AbsentPrefixes;
import dev.cordon.ingest.label.dictionary.Dictionary;
import dev.cordon.ingest.table.Schema;
import dev.cordon.protocol.files.Table;
import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/**
 * What the {@link Labeler} has found to be absent from a dictionary, for its later batches. It takes up to about 7 MB, and
 * serves one thread at a time. A dictionary that must show further entries has to be another object.
 */
public final class SearchCache {
    final AbsentPrefixes absentPrefixes = new AbsentPrefixes();
    final CleanFields cleanFields = new CleanFields();

    /** Weak, since an outdated dictionary's filter is large. */
    private WeakReference<Dictionary> dictionary = new WeakReference<>(null);

    private @Nullable Table table;

    /** Drops what does not hold for {@code schema} and {@code current}. */
    void selectContext(Schema schema, Dictionary current) {
        boolean isSameDictionary = dictionary.refersTo(current);
        if (table != null && !isSameDictionary) {
            absentPrefixes.clear();
        }
        if (table != null && !(isSameDictionary && table.equals(schema.getTable()))) {
            cleanFields.clear();
        }
        dictionary = new WeakReference<>(current);
        table = schema.getTable();
    }
}
