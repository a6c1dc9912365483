package dev.cordon.loader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import dev.cordon.ingest.policy.PolicyParser;
import dev.cordon.ingest.table.TableReader;
import dev.cordon.protocol.files.Conversion;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetainedBatchesTest {
    private static final String SMALL_TABLE = "name,note\nAnn Quill,none\n";
    private static final String LARGE_TABLE = "name,note\n"
            + ("Ann Quill," + "n".repeat(1_000) + "\n").repeat(2 * TableReader.DEFAULT_BATCH_BYTES / 1_000);
    private static final String ORIGINAL = "the bytes before their conversion";

    private String table = SMALL_TABLE;
    private int openCount;

    private ScannedFile scanFile(RetainedBatches retained, boolean isConverted) throws IOException {
        Source source = new Source(
                "sample",
                "/in/sample",
                table.length(),
                PolicyParser.parse("{format: csv, columns: {note: scan}}"),
                UTF_8,
                () -> {
                    openCount++;
                    return new ByteArrayInputStream(table.getBytes(UTF_8));
                },
                isConverted
                        ? new Source.Original(
                                Conversion.CONVERSION_TRANSCODED,
                                () -> new ByteArrayInputStream(ORIGINAL.getBytes(UTF_8)))
                        : null,
                null);
        try (LocalPasses passes = new LocalPasses(1, 1, (_, _) -> {}, null, retained)) {
            return passes.scanFiles(List.of(source), true, _ -> false, _ -> {})
                    .getFirst()
                    .file();
        }
    }

    private static String readAgain(ScannedFile file) throws IOException {
        StringBuilder text = new StringBuilder();
        file.readAgain(batch -> text.append(new String(batch.bytes(), 0, batch.length(), UTF_8)));
        return text.toString();
    }

    @Test
    void convertedFileIsDecodedOnceAndIdentifiedByItsOriginal() throws IOException {
        table = LARGE_TABLE;
        ScannedFile file = scanFile(new RetainedBatches(Long.MAX_VALUE), true);

        assertThat(readAgain(file)).isEqualTo(table);
        assertThat(readAgain(file)).isEqualTo(table);
        assertThat(openCount).isEqualTo(1);
        assertThat(file.contentHash())
                .isEqualTo(Hashing.sha256().hashString(ORIGINAL, UTF_8).toString());
    }

    @Test
    void fileOverTheLimitIsDecodedAgainAndReturnsItsReservation() throws IOException {
        RetainedBatches retained = new RetainedBatches(2L * TableReader.DEFAULT_BATCH_BYTES);
        table = LARGE_TABLE;

        assertThat(readAgain(scanFile(retained, true))).isEqualTo(table);
        assertThat(openCount).isEqualTo(2);

        table = SMALL_TABLE;
        assertThat(scanFile(retained, true).retained()).isNotNull();
    }

    @Test
    void plainFileOfSeveralBatchesIsNotRetained() throws IOException {
        table = LARGE_TABLE;

        assertThat(scanFile(new RetainedBatches(Long.MAX_VALUE), false).retained())
                .isNull();
    }

    @Test
    void changeOfARetainedPlainFileFailsTheNextPass() throws IOException {
        ScannedFile file = scanFile(new RetainedBatches(Long.MAX_VALUE), false);
        assertThat(file.retained()).isNotNull();
        assertThat(readAgain(file)).isEqualTo(table);

        table = SMALL_TABLE.replace("Ann", "Ada");

        assertThatThrownBy(() -> readAgain(file)).hasMessageContaining("changed during the ingest");
    }
}
