package dev.cordon.protocol;

import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.files.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Sends each distinct table of a sequence of files once. A table holds the policy and every column, so it is most of a
 * file's entry. An instance encodes or decodes one sequence, in order.
 */
public final class TableReferences {
    private final Map<Table, Integer> numbersByTable = new HashMap<>();
    private final List<Table> tables = new ArrayList<>();

    public FileEntry encodeFile(FileEntry file) {
        Integer number =
                file.hasTable() ? numbersByTable.putIfAbsent(file.getTable(), numbersByTable.size() + 1) : null;
        return number == null
                ? file
                : file.toBuilder().clearTable().setTableNumber(number).build();
    }

    public FileEntry decodeFile(FileEntry file) {
        if (file.getTableNumber() > 0) {
            return file.toBuilder()
                    .clearTableNumber()
                    .setTable(tables.get(file.getTableNumber() - 1))
                    .build();
        }
        if (file.hasTable()) {
            tables.add(file.getTable());
        }
        return file;
    }
}
