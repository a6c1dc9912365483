package org.lanford.reports;

import org.apache.hadoop.io.Text;

/** One parsed line of the encounter extract. A mapper reuses one instance. */
public class Encounter {
    private String[] fields;

    /** Returns false for the header and for truncated lines. */
    public boolean parse(Text line) {
        fields = line.toString().split(",");
        return fields.length > Columns.NOTE && !fields[Columns.FACILITY].equals("facility");
    }

    public String getString(int column) {
        return fields[column];
    }

    public long getLong(int column) {
        return Long.parseLong(fields[column]);
    }

    public String getNote() {
        return fields[Columns.NOTE];
    }
}
