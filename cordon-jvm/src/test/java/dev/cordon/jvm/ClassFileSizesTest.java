package dev.cordon.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;

class ClassFileSizesTest {
    @Test
    void countsOwnAndNestedClassesOnly() throws IOException {
        byte[] jar = createJar(Map.of(
                "Job.class", new byte[1000],
                "classes/Other.class", new byte[200],
                "lib/library.jar", createJar(Map.of("Library.class", new byte[30])),
                "lib/damaged.jar", new byte[7],
                "org/apache/hadoop/io/Text.class", new byte[7],
                "table.txt", new byte[7]));

        assertThat(ClassFileSizes.estimateHeapBytes(() -> new ByteArrayInputStream(jar)))
                .isEqualTo(1230 + 3 * ClassFileSizes.OVERHEAD_BYTES_PER_CLASS);
    }

    private static byte[] createJar(Map<String, byte[]> contentsByName) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (ZipOutputStream jar = new ZipOutputStream(bytes)) {
            for (Map.Entry<String, byte[]> entry : contentsByName.entrySet()) {
                jar.putNextEntry(new ZipEntry(entry.getKey()));
                jar.write(entry.getValue());
            }
        }
        return bytes.toByteArray();
    }
}
