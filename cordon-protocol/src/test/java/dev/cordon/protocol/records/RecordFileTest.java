package dev.cordon.protocol.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.protobuf.StringValue;
import dev.cordon.protocol.audit.PruneRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordFileTest {
    private static final byte[] HEADER = RecordFile.encodeHeader();
    private static final byte[] FIRST = RecordFile.encodeRecord(StringValue.of("first"));
    private static final byte[] CONTENT =
            Bytes.concat(HEADER, FIRST, RecordFile.encodeRecord(StringValue.of("second")));

    @TempDir
    Path directory;

    @Test
    void endsBeforeTheRecordInWhichZerosBegin() throws IOException {
        for (int offset = 0; offset < CONTENT.length; offset++) {
            byte[] torn = Arrays.copyOf(Arrays.copyOf(CONTENT, offset), CONTENT.length);
            assertThat(readValues(torn))
                    .as("zeros from offset %d", offset)
                    .isEqualTo(offset < HEADER.length + FIRST.length ? List.of() : List.of("first"));
        }
    }

    @Test
    void reportsEveryFlippedBit() {
        for (int offset = 0; offset < CONTENT.length; offset++) {
            byte[] damaged = CONTENT.clone();
            damaged[offset] ^= 1;
            assertThatThrownBy(() -> readValues(damaged))
                    .as("offset %d", offset)
                    .isInstanceOf(IOException.class);
        }
    }

    private List<String> readValues(byte[] content) throws IOException {
        List<String> values = new ArrayList<>();
        try (RecordFile.Reader reader = new RecordFile.Reader(Files.write(directory.resolve("records"), content))) {
            for (byte[] record; (record = reader.readRecord()) != null; ) {
                values.add(StringValue.parseFrom(record).getValue());
            }
        }
        return values;
    }

    @Test
    void pruneDeletesADamagedSegmentOnlyOnRequest() throws IOException {
        byte[] damaged = CONTENT.clone();
        damaged[damaged.length - 1] ^= 1;
        Path segment = Files.write(directory.resolve("0000000001.log"), damaged);
        PruneRequest.Builder request =
                PruneRequest.newBuilder().setUntilMillis(1).setExportedRecordCount(1);
        try (RecordLog<StringValue> log = new RecordLog<>(directory, StringValue.parser(), _ -> 0)) {
            assertThatThrownBy(() -> log.pruneSegments(request.build(), _ -> 0)).hasMessageContaining("is damaged");
            log.pruneSegments(request.setAcceptsDamage(true).build(), _ -> 0);
        }
        assertThat(segment).doesNotExist();
    }
}
