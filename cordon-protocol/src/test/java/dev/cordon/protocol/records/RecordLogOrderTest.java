package dev.cordon.protocol.records;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.audit.AccessRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordLogOrderTest {
    @Test
    void copiedSegmentsAreReadInTheOrderOfTheirTimes(@TempDir Path directory) throws IOException {
        try (RecordLog<AccessRecord> log =
                new RecordLog<>(directory, AccessRecord.parser(), AccessRecord::getTimeMillis)) {
            log.appendRecord(_ -> createRecord(5));
            log.addSegment(List.of(createRecord(1), createRecord(3), createRecord(6)));
            log.addSegment(List.of(createRecord(2), createRecord(4)));
            log.appendRecord(_ -> createRecord(7));

            List<Long> times = new ArrayList<>();
            log.readRecords(record -> times.add(record.getTimeMillis()));
            assertThat(times).containsExactly(1L, 2L, 3L, 4L, 5L, 6L, 7L);
        }
    }

    private static AccessRecord createRecord(long timeMillis) {
        return AccessRecord.newBuilder().setTimeMillis(timeMillis).build();
    }
}
