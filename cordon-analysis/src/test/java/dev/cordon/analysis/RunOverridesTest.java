package dev.cordon.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.hadoop.mapreduce.MapContext;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.map.WrappedMapper;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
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

    @Test
    void conversionRetainsNoConstantsOfTheMappersThatItHasRead() throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx64m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        LargeJarConversion.class.getName())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
    }

    /** Converts mappers that share one class file of 60 KB, and whose decoded constants would take 240 MB in total. */
    public static final class LargeJarConversion {
        private LargeJarConversion() {}

        public static void main(String[] arguments) {
            ClassWriter writer = new ClassWriter(0);
            writer.visit(Opcodes.V11, Opcodes.ACC_PUBLIC, "Large", null, "org/apache/hadoop/mapreduce/Mapper", null);
            writer.visitField(Opcodes.ACC_STATIC, "TEXT", "Ljava/lang/String;", null, "x".repeat(60_000));
            byte[] classFile = writer.toByteArray();
            RunOverrides.convertOverrides(IntStream.range(0, 4000)
                    .boxed()
                    .collect(Collectors.toMap(index -> "Large" + index, _ -> classFile)));
        }
    }

    private static Map<String, byte[]> convertClass(Class<?> type) throws IOException {
        String name = Type.getInternalName(type);
        try (InputStream input = Objects.requireNonNull(type.getResourceAsStream("/" + name + ".class"))) {
            return RunOverrides.convertOverrides(Map.of(name, input.readAllBytes()));
        }
    }
}
