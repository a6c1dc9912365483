package dev.cordon.trusted.mapping;

import dev.cordon.protocol.untrusted.MapperTraits;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A mapper of a test. In a resource, a case is a line {@code == Name option...}, the body of {@code map}, and optionally
 * a line {@code --} followed by further members.
 */
record MapperCase(String name, Map<String, String> options, String body, String members) {
    private static final String IMPORTS = """
            import com.fasterxml.jackson.databind.*;
            import dev.cordon.api.Row;
            import java.io.*;
            import java.util.*;
            import java.util.function.*;
            import java.util.regex.*;
            import java.util.stream.*;
            import org.apache.commons.csv.*;
            import org.apache.hadoop.io.*;
            import org.apache.hadoop.mapreduce.*;
            import org.apache.hadoop.shaded.org.apache.commons.lang3.StringUtils;
            """;
    private static final String NEW_API = """
            public class %s extends Mapper<LongWritable, Text, Object, Object> {
                private final Text outKey = new Text();
                private final Text outValue = new Text();
                private Context context;
                void emit(String k, Object v) throws IOException, InterruptedException {
                    outKey.set(k);
                    outValue.set(String.valueOf(v));
                    context.write(outKey, outValue);
                }
                protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
                    this.context = context;
                    %s
                }
                %s
            }
            """;
    private static final String OLD_API = """
            public class %s extends org.apache.hadoop.mapred.MapReduceBase
                    implements org.apache.hadoop.mapred.Mapper<LongWritable, Text, Object, Object> {
                public void map(LongWritable key, Text value, org.apache.hadoop.mapred.OutputCollector<Object, Object> output,
                        org.apache.hadoop.mapred.Reporter reporter) throws IOException {
                    %s
                }
                %s
            }
            """;

    static List<MapperCase> readCases(String resourceName) {
        String text;
        try (InputStream input = MapperCase.class.getResourceAsStream(resourceName)) {
            text = new String(input.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        List<MapperCase> cases = new ArrayList<>();
        String[] sections = text.split("(?m)^== ");
        for (int index = 1; index < sections.length; index++) {
            String[] headerAndCode = sections[index].split("\n", 2);
            String[] words = headerAndCode[0].split(" ");
            Map<String, String> options = new HashMap<>();
            for (int word = 1; word < words.length; word++) {
                String[] pair = words[word].split("=");
                options.put(pair[0], pair.length > 1 ? pair[1] : "");
            }
            String[] code = headerAndCode[1].split("(?m)^--\n", 2);
            cases.add(new MapperCase(words[0], options, code[0], code.length > 1 ? code[1] : ""));
        }
        return cases;
    }

    boolean has(String option) {
        return options.containsKey(option);
    }

    int getMinimumRelease() {
        return Integer.parseInt(options.getOrDefault("release", "8"));
    }

    /** The binary name of the map output class that the option {@code key} or {@code value} names. */
    String getOutputClassName(String option) {
        String type = options.getOrDefault(option, "Text");
        return type.startsWith("$") ? name + type : "org.apache.hadoop.io." + type;
    }

    MapperTraits getTraits() {
        MapperTraits.Builder traits = MapperTraits.newBuilder();
        if (has("flag")) {
            traits.addFirstRecordFlagsBuilder()
                    .setClassName(name)
                    .setFieldName(options.get("flag"))
                    .setValue(true);
        }
        return traits.setDeterministic(true)
                .setIndependent(true)
                .setSurvivesDeferral(!has("fragile"))
                .setHasSplitEffects(has("effects"))
                .setHasMutableStatics(has("statics"))
                .build();
    }

    String createSource() {
        String newApi = has("rows")
                ? NEW_API.replace("LongWritable, Text,", "LongWritable, Row,").replace("Text value", "Row row")
                : has("keyed")
                        ? NEW_API.replace("<LongWritable,", "<Text,").replace("LongWritable key", "Text key")
                        : NEW_API;
        return IMPORTS + (has("old") ? OLD_API : newApi).formatted(name, body, members);
    }

    @Override
    public String toString() {
        return name;
    }
}
