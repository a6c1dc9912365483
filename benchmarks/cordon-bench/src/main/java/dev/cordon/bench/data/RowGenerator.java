package dev.cordon.bench.data;

import dev.cordon.bench.data.Schema.Column;
import dev.cordon.bench.data.Schema.ColumnClass;
import dev.cordon.bench.data.Schema.RowSource;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;

/** Writes any row from the seed and its index alone, so threads and file boundaries change no byte. Thread-safe. */
final class RowGenerator {
    private static final int MEAN_ROWS_PER_PATIENT = 70;
    private static final int ROWS_PER_ACCOUNT = 8;
    private static final double LABELED_FIELD_SHARE = 0.015;
    /** Shorter labeled values are not searched for in their record's note. */
    private static final int MIN_SEARCHED_LENGTH = 3;

    private final DataSpec spec;
    private final Schema schema;
    private final NoteGenerator notes;
    private final Permutation accountOrder;

    RowGenerator(DataSpec spec, Schema schema) {
        this.spec = spec;
        this.schema = schema;
        notes = new NoteGenerator(spec.profile().meanNoteBytes);
        accountOrder = new Permutation(spec.rowCount(), spec.seed());
    }

    void appendRow(StringBuilder output, long rowIndex) {
        SplittableRandom random = new SplittableRandom(Permutation.hash(spec.seed(), rowIndex));
        double uniform = random.nextDouble();
        // The power 1.5 gives the median patient about 59 rows, and a few patients thousands.
        long patientIndex =
                (long) (uniform * Math.sqrt(uniform) * Math.ceilDiv(spec.rowCount(), MEAN_ROWS_PER_PATIENT));
        RowSource row = new RowSource(rowIndex, patientIndex, accountOrder.apply(rowIndex) / ROWS_PER_ACCOUNT, random);

        List<Column> columns = schema.getColumns();
        String[] values = new String[columns.size()];
        StringJoiner labels = new StringJoiner(";");
        List<String> labeledNumbers = new ArrayList<>();
        for (int index = 0; index < values.length; index++) {
            Column column = columns.get(index);
            values[index] = column.generator().generateValue(row);
            if (column.columnClass() != ColumnClass.SENSITIVE && random.nextDouble() < LABELED_FIELD_SHARE) {
                labels.add(column.name());
                if (values[index].length() >= MIN_SEARCHED_LENGTH && Character.isDigit(values[index].charAt(0))) {
                    labeledNumbers.add(NoteGenerator.extractDigits(values[index]));
                }
            }
        }
        for (int index = 0; index < values.length; index++) {
            if (columns.get(index).columnClass() == ColumnClass.SCAN) {
                boolean mentionsPatient = random.nextDouble() < spec.withheldNoteShare();
                String mention = mentionsPatient ? drawMention(row) : null;
                notes.appendNote(output, random, mention, labeledNumbers);
            } else {
                output.append(values[index]);
            }
            output.append(',');
        }
        output.append(labels).append('\n');
    }

    private String drawMention(RowSource row) {
        return spec.profile() == Profile.WIDE && row.random().nextBoolean()
                ? schema.formatPatientName(row)
                : schema.formatPatientId(row);
    }
}
