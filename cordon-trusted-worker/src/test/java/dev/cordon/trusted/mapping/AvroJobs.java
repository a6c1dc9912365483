package dev.cordon.trusted.mapping;

import dev.cordon.analysis.JobCode;
import dev.cordon.runtime.input.AvroAdapter;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.avro.AvroParquetWriter;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.io.LocalOutputFile;

/** Builds jobs that bundle Avro and Parquet, and their files. */
final class AvroJobs {
    static final String AVRO_VERSION = "1.11.5";
    static final String PARQUET_VERSION = "1.17.1";

    private static final String MAPPER_SOURCE = """
            import java.io.IOException;
            import java.nio.ByteBuffer;
            import java.util.*;
            import org.apache.avro.generic.*;
            import org.apache.avro.mapred.AvroKey;
            import org.apache.avro.mapred.AvroValue;
            import org.apache.avro.util.Utf8;
            import org.apache.hadoop.io.Text;
            import org.apache.hadoop.mapreduce.Mapper;

            public class M extends Mapper<Object, Object, Object, Object> {
                %2$s

                @Override
                protected void map(Object key, Object value, Context context) throws IOException, InterruptedException {
                    %1$s record = (%1$s) (key == null ? value : ((AvroKey<?>) key).datum());
                    %3$s
                }

                static void emit(Context context, Object key, Object value) throws IOException, InterruptedException {
                    context.write(new Text(String.valueOf(key)), new Text(String.valueOf(value)));
                }
            }
            """;

    enum Format {
        AVRO(AvroAdapter.CONTAINER_FORMAT),
        PARQUET(AvroAdapter.PARQUET_FORMAT);

        final String inputFormat;

        Format(String inputFormat) {
            this.inputFormat = inputFormat;
        }
    }

    private AvroJobs() {}

    static JobCode addLibraries(Map<String, byte[]> classFiles, String avroVersion, String parquetVersion) {
        return RecordLibraries.readJars(selectJars(avroVersion, parquetVersion)).replaceClasses(classFiles);
    }

    /** The body of {@code map} may use {@code record} of {@code recordType}, and {@code emit}. */
    static Map<String, byte[]> compileMapper(
            Path directory, List<Path> classDirectories, String recordType, String members, String mapBody)
            throws IOException {
        return RecordLibraries.compileMapper(
                directory,
                selectJars(AVRO_VERSION, PARQUET_VERSION),
                MAPPER_SOURCE.formatted(recordType, members, mapBody),
                classDirectories.toArray(Path[]::new));
    }

    /** Runs Avro's compiler, and returns the directory of the classes. */
    static Path generateClasses(Path directory, Schema schema) throws Exception {
        Path sources = Files.createTempDirectory(directory, "generated");
        URL[] jars = {
            RecordLibraries.DIRECTORY
                    .resolve("avro-compiler-" + AVRO_VERSION + ".jar")
                    .toUri()
                    .toURL(),
            RecordLibraries.DIRECTORY
                    .resolve("velocity-engine-core-2.4.1.jar")
                    .toUri()
                    .toURL()
        };
        ClassLoader contextLoader = Thread.currentThread().getContextClassLoader();
        try (URLClassLoader loader = new URLClassLoader(jars, AvroJobs.class.getClassLoader())) {
            Thread.currentThread().setContextClassLoader(loader);
            Class<?> type = loader.loadClass("org.apache.avro.compiler.specific.SpecificCompiler");
            Object compiler = type.getConstructor(Schema.class).newInstance(schema);
            type.getMethod("setEnableDecimalLogicalType", boolean.class).invoke(compiler, true);
            type.getMethod("compileToDestination", File.class, File.class).invoke(compiler, null, sources.toFile());
        } finally {
            Thread.currentThread().setContextClassLoader(contextLoader);
        }
        RecordLibraries.compileSources(sources, selectJars(AVRO_VERSION, PARQUET_VERSION));
        return sources;
    }

    static Path writeFile(Path directory, Format format, Schema schema, List<Object> records, boolean hasOldLists)
            throws IOException {
        Path file = Files.createTempDirectory(directory, "table").resolve("part");
        if (format == Format.AVRO) {
            try (DataFileWriter<Object> writer =
                    new DataFileWriter<>(new GenericDatumWriter<>(schema)).create(schema, file.toFile())) {
                for (Object record : records) {
                    writer.append(record);
                }
            }
            return file;
        }
        Configuration configuration = new Configuration(false);
        configuration.setBoolean("parquet.avro.write-old-list-structure", hasOldLists);
        try (ParquetWriter<Object> writer = AvroParquetWriter.builder(new LocalOutputFile(file))
                .withConf(configuration)
                .withSchema(schema)
                .withDataModel(GenericData.get())
                .withRowGroupRowCountLimit(Math.max(1, records.size() / 3))
                .build()) {
            for (Object record : records) {
                writer.write(record);
            }
        }
        return file;
    }

    private static String selectJars(String avroVersion, String parquetVersion) {
        return "jts.*|avro(-mapred)?-" + avroVersion + "|parquet-.*-" + parquetVersion;
    }
}
