package dev.cordon.ingest.label;

import dev.cordon.ingest.policy.Policy;
import dev.cordon.ingest.table.Schema;
import java.util.List;
import java.util.stream.IntStream;

/** Says which columns of a file's earlier version a column of its next version may continue, after any renaming. */
record ColumnHistory(Schema earlier, Schema next) {
    /** The column of that name, or else all those whose names are gone. */
    List<Integer> listSources(int column) {
        int namesake = findNamesake(next, column, earlier);
        return namesake >= 0
                ? List.of(namesake)
                : IntStream.range(0, earlier.getColumnCount())
                        .filter(source -> findNamesake(earlier, source, next) < 0)
                        .boxed()
                        .toList();
    }

    /** As {@link #listSources}, for a record with the same bytes. Its fields keep their positions, whatever the header says. */
    List<Integer> listSourcesInRecord(int column) {
        return next.getPolicy().format() != Policy.Format.JSONL && earlier.getColumnCount() == next.getColumnCount()
                ? List.of(column)
                : listSources(column);
    }

    private static int findNamesake(Schema schema, int column, Schema other) {
        int index = other.findColumn(schema.getColumn(column).name());
        return index >= 0 && other.isStructure(index) == schema.isStructure(column) ? index : -1;
    }
}
