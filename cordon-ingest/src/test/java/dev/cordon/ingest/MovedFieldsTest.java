package dev.cordon.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.ingest.label.KeptFields;
import dev.cordon.ingest.label.Labeler;
import dev.cordon.ingest.label.MovedFields;
import dev.cordon.ingest.label.SearchCache;
import dev.cordon.ingest.label.dictionary.EntrySet;
import dev.cordon.ingest.label.dictionary.WithholdingReason;
import dev.cordon.ingest.policy.PolicyParser;
import dev.cordon.ingest.table.Records;
import dev.cordon.ingest.table.Schema;
import dev.cordon.ingest.table.TableReader;
import dev.cordon.ingest.testing.MemoryIngest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MovedFieldsTest {
    private static final String POLICY = "{format: csv, default: scan, columns: {name: sensitive}}";
    private static final String EARLIER =
            "name,note,ward\nOkonkwo,routine visit,East\nDrevany,met Okonkwo,East\nPellinore,saw Okonkwo,West\n";

    private static long[] collectEntries(int maxKeyCount, boolean isErased) throws IOException {
        MemoryIngest.IngestedFile file = MemoryIngest.ingest(POLICY, EARLIER.getBytes(UTF_8));
        Schema schema = Schema.parse(file.table());
        MovedFields fields = new MovedFields(maxKeyCount);
        fields.addBlock(
                new MovedFields.EarlierFile(schema, new KeptFields(schema, List.of()), true, true),
                Blocks.openViews(file).getFirst(),
                List.of(),
                rows -> Labeler.labelRecords(rows, isErased ? new EntrySet() : file.dictionary()));
        return fields.listEntries();
    }

    @Test
    void aFieldThatTheDictionaryWithholdsNeedsNoKey() throws IOException {
        assertThat(collectEntries(2, false)).isEmpty();
    }

    /** The expected columns are those of the withheld fields, in the order of the rows. */
    @ParameterizedTest
    @CsvSource({"2, note, '[1]'", "2, text, '[1]'", "1, note, '[1, 1]'", "1, text, '[1, 1]'"})
    void tooManyFieldsKeepTheirWholeColumn(int maxKeyCount, String column, String expectedColumns) throws IOException {
        MovedFields merged = new MovedFields(100);
        LongStream.of(collectEntries(maxKeyCount, true)).forEach(merged::addEntry);
        EntrySet entries = new EntrySet();
        LongStream.of(merged.listEntries()).forEach(entries::addEntry);
        byte[] next = ("name," + column + ",ward\nDrevany,met Okonkwo,East\nWu,new visit,East\n").getBytes(UTF_8);
        Records batch = Objects.requireNonNull(new TableReader(
                        new ByteArrayInputStream(next),
                        PolicyParser.parse(POLICY),
                        UTF_8,
                        TableReader.DEFAULT_BATCH_BYTES)
                .readBatch());

        List<Integer> withheldFields = Labeler.labelRecords(
                        batch, new EntrySet(), MovedFields.listPositions(entries, batch), new SearchCache())
                .getWithheldFieldsList();

        assertThat(withheldFields.stream()
                        .map(WithholdingReason::getColumnIndex)
                        .toList())
                .hasToString(expectedColumns);
    }
}
