package dev.cordon.runtime.avro;

import dev.cordon.runtime.record.ReadNode;
import dev.cordon.runtime.symbolic.RowScope;
import dev.cordon.runtime.symbolic.TypedRow;
import java.util.HashMap;
import java.util.Map;

/** Creates the records of one struct, and finds their members. */
final class RecordReader implements DatumReader {
    private static final String UNKNOWN_FIELD_CAUSE =
            "the mapper reads a field that its record lacks, or whose name it computes";

    private final boolean isSpecific;
    private final DatumReader[] members;
    private final Map<String, Integer> indexByName = new HashMap<>();

    RecordReader(ReadNode struct) {
        isSpecific = Form.valueOf(struct.form()) == Form.SPECIFIC_RECORD;
        members = struct.children().stream().map(DatumReader::create).toArray(DatumReader[]::new);
        for (int index = 0; index < members.length; index++) {
            for (String name : struct.children().get(index).names()) {
                indexByName.put(name, index);
            }
        }
    }

    @Override
    public Object readDatum(TypedRow row, int index) {
        return isSpecific ? new SpecificRecord(this, row, index) : new DataRecord(this, row, index);
    }

    int getMemberCount() {
        return members.length;
    }

    int getIndex(String name) {
        return indexByName.getOrDefault(name, -1);
    }

    DatumReader getMember(int index) {
        if (index < 0 || index >= members.length) {
            throw RowScope.deferCurrentRow(UNKNOWN_FIELD_CAUSE);
        }
        return members[index];
    }

    /** The untrusted pool knows only some of the names. */
    boolean hasMember(String name) {
        if (getIndex(name) < 0 && RowScope.isInSanitizedRow()) {
            throw RowScope.deferCurrentRow(UNKNOWN_FIELD_CAUSE);
        }
        return getIndex(name) >= 0;
    }
}
