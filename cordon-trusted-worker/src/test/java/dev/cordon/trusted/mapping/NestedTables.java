package dev.cordon.trusted.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import dev.cordon.ingest.block.OriginalBlock;
import dev.cordon.ingest.testing.MemoryIngest;
import dev.cordon.runtime.map.BlockMapper.SplitRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Seeded, ingested files of nested JSON Lines. */
final class NestedTables {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String POLICY = """
            format: jsonl
            columns:
              status: public
              code: public
              subject.reference: sensitive
              subject.identifier.value: sensitive
              quantity: public
              tags: public
              parts.rank: public
              parts.author: sensitive
              parts.doses.amount: public
              parts.site.text: scan
            """;
    private static final List<String> ODD_VALUES = List.of(
            "null",
            "[]",
            "{}",
            "7",
            "1e2",
            "12345678901",
            "\"[2\"",
            "[1,{}]",
            "\"a\\\"\\u00e9\"",
            "[null]",
            "[[{\"rank\":1}],{\"amount\":2}]",
            "[{}]",
            "{\"more\":1}");

    private NestedTables() {}

    /** As an original block has them. */
    static List<String> listColumnNames() {
        try {
            byte[] record = createRecord(new Random(1)).replace("\n", "").getBytes(StandardCharsets.UTF_8);
            return OriginalBlock.open(MemoryIngest.ingest(POLICY, record)
                            .blocks()
                            .getFirst()
                            .originalBytes())
                    .getColumnNames();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** @param oddPercent how many of the values are absent, renamed or of another type; only in {@code parts} if it is over 3 */
    static TestTable create(Path directory, long seed, int rowCount, int oddPercent) throws IOException {
        Random random = new Random(seed);
        StringBuilder text = new StringBuilder();
        for (int row = 0; row < rowCount; row++) {
            JsonNode record = JSON.readTree(createRecord(random));
            changeValues(random, oddPercent > 3 ? record.get("parts") : record, row < 10 ? 0 : oddPercent);
            text.append(row % 2 == 0 ? record : record.toPrettyString().replace('\n', ' '))
                    .append('\n');
        }
        byte[] bytes = text.toString().getBytes(StandardCharsets.UTF_8);
        return new TestTable(
                Files.write(Files.createTempFile(directory, "nested", ".jsonl"), bytes),
                MemoryIngest.ingest(POLICY, bytes, 8 * bytes.length / 5).blocks(),
                List.of(new SplitRange(0, bytes.length, 0)),
                Set.of());
    }

    private static String createRecord(Random random) {
        String parts = IntStream.range(0, random.nextInt(4))
                .mapToObj(rank -> "{'rank':%d,'author':'Dr%d','site':{'text':'arm %d'},'doses':[%s]}"
                        .formatted(
                                rank,
                                500 + random.nextInt(20),
                                random.nextInt(9),
                                IntStream.range(0, random.nextInt(3))
                                        .mapToObj(_ -> "{'amount':" + random.nextInt(90) + "}")
                                        .collect(Collectors.joining(","))))
                .collect(Collectors.joining(","));
        return """
                {'status':'%s','code':{'text':'Sodium','coding':[{'code':'c%d'},{'code':'x'}]},'tags':['new','t%<d'],
                'subject':{'reference':'Pt%d','identifier':{'value':'Id%<d'}},'quantity':{'value':%d.5,'unit':'mg'},'parts':[%s]}
                """.formatted(
                        random.nextBoolean() ? "final" : "draft",
                        random.nextInt(4),
                        7000 + random.nextInt(40),
                        random.nextInt(200),
                        parts)
                .replace('\'', '"');
    }

    private static void changeValues(Random random, JsonNode node, int percent) throws IOException {
        for (JsonNode child : node) {
            changeValues(random, child, percent);
        }
        JsonNode oddValue = JSON.readTree(ODD_VALUES.get(random.nextInt(ODD_VALUES.size())));
        if (node.isEmpty() || random.nextInt(100) >= percent) {
            return;
        }
        if (node instanceof ArrayNode array) {
            array.set(random.nextInt(array.size()), oddValue);
        } else if (node instanceof ObjectNode object) {
            String name = Lists.newArrayList(object.fieldNames()).get(random.nextInt(object.size()));
            switch (random.nextInt(6)) {
                case 0, 1 -> object.remove(name);
                case 2 -> object.set(name.toUpperCase(Locale.ROOT), object.remove(name));
                case 3 -> object.put("unlisted", true);
                default -> object.set(name, oddValue);
            }
        }
    }
}
