package dev.cordon.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.hadoop.mapreduce.MapContext;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.map.WrappedMapper;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.Type;

class RunOverridesTest {
    public static class SkippingMapper extends Mapper<Object, Object, Object, Object> {
        @Override
        public void run(Context context) throws IOException, InterruptedException {
            while (context.nextKeyValue()) {
                try {
                    context.write("number", context.getCurrentValue());
                } catch (NumberFormatException e) {
                    context.write("malformed", 1);
                }
            }
        }
    }

    @Test
    @SuppressWarnings("unchecked")
    void runStillCatchesTheFailuresOfALazyRecordReader() throws Exception {
        byte[] converted = convertClass(SkippingMapper.class).get(Type.getInternalName(SkippingMapper.class));
        Class<?> type = new ClassLoader(getClass().getClassLoader()) {
            final Class<?> defined = defineClass(null, converted, 0, converted.length);
        }.defined;
        Iterator<String> lines = List.of("1", "x", "3").iterator();
        List<String> emissions = new ArrayList<>();
        MapContext<Object, Object, Object, Object> context =
                Reflection.newProxy(MapContext.class, (_, method, arguments) -> switch (method.getName()) {
                    case "nextKeyValue" -> lines.hasNext();
                    case "getCurrentKey" -> 0;
                    case "getCurrentValue" -> Integer.valueOf(lines.next());
                    default -> emissions.add(arguments[0] + " " + arguments[1]);
                });

        ((Mapper<Object, Object, Object, Object>) type.getConstructor().newInstance())
                .run(new WrappedMapper<>().getMapContext(context));

        assertThat(emissions).containsExactly("number 1", "malformed 1", "number 3");
    }

    private static Map<String, byte[]> convertClass(Class<?> type) throws IOException {
        String name = Type.getInternalName(type);
        try (InputStream input = Objects.requireNonNull(type.getResourceAsStream("/" + name + ".class"))) {
            return RunOverrides.convertOverrides(Map.of(name, input.readAllBytes()));
        }
    }
}
