package dev.cordon.trusted.task;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cordon.format.typed.ValueType;
import dev.cordon.ingest.block.EncodedBlock;
import dev.cordon.ingest.policy.PolicyParser;
import dev.cordon.ingest.testing.MemoryIngest;
import dev.cordon.loader.typed.FileInput;
import dev.cordon.loader.typed.TypedTableStream;
import dev.cordon.protocol.job.InputFile;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.Split;
import dev.cordon.protocol.task.BlockPlan;
import dev.cordon.protocol.task.JobDefinition;
import dev.cordon.protocol.task.JobPlan;
import dev.cordon.protocol.task.MapTask;
import dev.cordon.protocol.untrusted.MapperTraits;
import dev.cordon.runtime.input.OrcAdapter;
import dev.cordon.runtime.record.ReadNode;
import dev.cordon.runtime.record.ReadPlan;
import dev.cordon.runtime.symbolic.term.TypedRow;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.orc.CompressionKind;
import org.apache.orc.OrcFile;
import org.apache.orc.TypeDescription;
import org.apache.orc.Writer;
import org.apache.orc.storage.ql.exec.vector.BytesColumnVector;
import org.apache.orc.storage.ql.exec.vector.VectorizedRowBatch;

/** An ingested ORC file of one block, and a job that reads it. The file may then be changed, which stands for a defect of a stand-in. */
final class OrcTable {
    private static final String POLICY = "format: orc\ndefault: public\n";

    private final Path directory;
    private final Path file;
    private final EncodedBlock block;

    public static class PrintingMapper extends Mapper<Object, Object, Text, Text> {
        @Override
        protected void map(Object key, Object struct, Context context) throws IOException, InterruptedException {
            context.write(new Text(struct.toString()), new Text());
        }
    }

    OrcTable(Path directory, String... wards) throws IOException {
        this.directory = directory;
        file = directory.resolve("wards.orc");
        writeFile(wards);
        try (InputStream table = TypedTableStream.open(FileInput.open(file), PolicyParser.parse(POLICY))) {
            block = MemoryIngest.ingest(POLICY, table.readAllBytes()).blocks().getFirst();
        }
    }

    void writeFile(String... wards) throws IOException {
        TypeDescription schema = TypeDescription.fromString("struct<ward:string>");
        VectorizedRowBatch batch = schema.createRowBatch();
        for (String ward : wards) {
            ((BytesColumnVector) batch.cols[0]).setRef(batch.size++, ward.getBytes(UTF_8), 0, ward.length());
        }
        try (Writer writer = OrcFile.createWriter(
                new org.apache.hadoop.fs.Path(file.toUri()),
                OrcFile.writerOptions(new Configuration())
                        .setSchema(schema)
                        .compress(CompressionKind.NONE)
                        .overwrite(true))) {
            writer.addRowBatch(batch);
        }
    }

    /** Returns the definition without an ID. */
    JobDefinition.Builder defineJob(boolean isRewritten) throws IOException {
        JobSpec.Builder spec = JobSpec.newBuilder()
                .setReduceCount(1)
                .addJarPaths(ScriptedResults.writeJar(directory.resolve("job.jar"), PrintingMapper.class)
                        .toString())
                .addInputFiles(InputFile.newBuilder().setPath(file.toString()))
                .addSplits(Split.newBuilder().setLength(block.block().getLength()))
                .putAllSettings(Map.of(
                        "mapred.mapper.new-api",
                        "true",
                        MRJobConfig.MAP_CLASS_ATTR,
                        PrintingMapper.class.getName(),
                        MRJobConfig.INPUT_FORMAT_CLASS_ATTR,
                        OrcAdapter.NEW_API_FORMAT,
                        MRJobConfig.OUTPUT_KEY_CLASS,
                        Text.class.getName()));
        try (Stream<Path> jars = Files.list(Path.of("target/record-libraries").toAbsolutePath())) {
            jars.filter(
                            jar -> jar.toString()
                                    .matches(
                                            ".*/(orc-(core|mapreduce|shims)-2.1.4|orc-format|hive|protobuf|aircompressor|threeten)[^/]*"))
                    .forEach(jar -> spec.addJarPaths(jar.toString()));
        }
        ReadNode ward =
                ReadNode.createValue("TEXT", new TypedRow.Source(1, false, true, ValueType.of(ValueType.Kind.STRING)));
        ReadPlan plan = new ReadPlan(
                ReadNode.createParent(ReadNode.Kind.STRUCT, "", null, List.of(ward.withNames(List.of("ward")))), null);
        return JobDefinition.newBuilder()
                .setSpec(spec)
                .setPlan(JobPlan.newBuilder()
                        .setBlocks(BlockPlan.newBuilder()
                                .setRewriteMapper(isRewritten)
                                .putColumnSettings(
                                        ReadPlan.SETTING_PREFIX
                                                + ReadPlan.getSettingSuffix(OrcAdapter.NEW_API_FORMAT, 2),
                                        plan.toJson()))
                        .setMapperTraits(
                                MapperTraits.newBuilder().setDeterministic(true).setIndependent(true))
                        .setPartitionCount(1));
    }

    /** Returns a task without jobs. */
    MapTask.Builder createTask(LocalClusterFiles files) {
        return MapTask.newBuilder()
                .setPath(file.toString())
                .setBlock(block.block().toBuilder()
                        .setBlobId(files.addBlob(block.originalBytes()).getBlobId()));
    }
}
