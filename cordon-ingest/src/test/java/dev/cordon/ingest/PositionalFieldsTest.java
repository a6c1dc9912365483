package dev.cordon.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.cordon.format.typed.RecordNode;
import dev.cordon.format.typed.RecordType;
import dev.cordon.format.typed.ValueType;
import dev.cordon.ingest.policy.Policy;
import dev.cordon.ingest.policy.PolicyParser;
import dev.cordon.ingest.table.PositionalFields;
import dev.cordon.protocol.files.Table;
import java.io.IOException;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PositionalFieldsTest {
    @ParameterizedTest
    @CsvSource({
        "ward member1 member2, ward member1 member2 added, false",
        "member1 member2, member1 member2 member3, false",
        "ward member0 member1, ward member0 member1 added, false",
        "member0 member1, member0 member1 member2, true",
        "member0 member1 tag, member0 member1 member2 tag, true",
        "member0 member1, member1 added, true",
        "_col0 _col1, _col0 _col1 _col2, true"
    })
    void onlyAUnionsBranchesAndHivesColumnsArePositions(String first, String second, boolean isRefused)
            throws IOException {
        Policy policy = PolicyParser.parse("{format: avro, columns: {member1: sensitive, _col1: sensitive}}");
        PositionalFields positions = new PositionalFields();
        positions.addTable("/first", createTable(first));

        Throwable refusal = catchThrowable(() -> positions.verifyTable("/second", createTable(second), policy));

        assertThat(refusal instanceof InvalidInputException).isEqualTo(isRefused);
        assertThat(refusal != null).isEqualTo(isRefused);
    }

    private static Table createTable(String names) {
        RecordType type = RecordType.create(
                Stream.of(names.split(" "))
                        .map(name -> RecordNode.createValue(name, true, ValueType.of(ValueType.Kind.STRING)))
                        .toList(),
                Map.of());
        Table.Builder table = Table.newBuilder().setRecordType(type.toJson());
        type.getColumns().forEach(column -> table.addColumnsBuilder().setName(column.name()));
        return table.build();
    }
}
