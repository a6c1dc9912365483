package dev.cordon.trusted.task;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.cordon.analysis.JobCode;
import dev.cordon.format.SanitizedBlock;
import dev.cordon.ingest.block.EncodedBlock;
import dev.cordon.ingest.testing.MemoryIngest;
import dev.cordon.protocol.gateway.FetchResultRequest;
import dev.cordon.protocol.gateway.ResultChunk;
import dev.cordon.protocol.gateway.ResultServiceGrpc;
import dev.cordon.protocol.job.InputFile;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.Split;
import dev.cordon.protocol.task.BlockPlan;
import dev.cordon.protocol.task.JobDefinition;
import dev.cordon.protocol.task.JobPlan;
import dev.cordon.protocol.task.MapTask;
import dev.cordon.protocol.task.UntrustedResultReference;
import dev.cordon.protocol.untrusted.MapperTraits;
import dev.cordon.protocol.untrusted.SanitizedMapResult;
import dev.cordon.protocol.untrusted.UntrustedTaskResult;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.hadoop.JobConfigurations;
import dev.cordon.runtime.hadoop.LoadedJob;
import dev.cordon.runtime.hadoop.isolation.JobClassLoaders;
import dev.cordon.runtime.job.JobRuntime;
import dev.cordon.text.SharedCalls;
import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.mapreduce.Mapper;

/** A gateway that serves an untrusted worker's results for one block, right or wrong as a test asks. */
final class ScriptedResults extends ResultServiceGrpc.ResultServiceImplBase {
    private static final String PATH = "/table.csv";
    private static final MapperTraits TRAITS = MapperTraits.newBuilder()
            .setDeterministic(true)
            .setIndependent(true)
            .build();
    private static final Map<String, String> SETTINGS = Map.of(
            "mapred.mapper.new-api",
            "true",
            MRJobConfig.MAP_CLASS_ATTR,
            NameMapper.class.getName(),
            MRJobConfig.OUTPUT_KEY_CLASS,
            Text.class.getName());

    enum Kind {
        RIGHT,
        /** Computed faithfully by a mapper that is not deterministic, although its traits say so. */
        UNSTABLE,
        /** Well-formed, but without its last emission. */
        WRONG,
        MALFORMED,
        FAILED
    }

    enum BlockKind {
        SMALL,
        LARGE,
        /** As large, with one row that reads the clock. */
        VOLATILE,
        /** As {@link #VOLATILE}, but the plan lacks that fact, so the row stands for a defect of the rewrite. */
        DEFECTIVE
    }

    public static class NameMapper extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            String[] fields = line.toString().split(",", -1);
            if (context.getConfiguration().get("pauses") != null) {
                simulateContention(SharedCalls.toLowerCase(new String(fields[1].toCharArray()), Locale.ROOT), context);
            }
            boolean readsClock = context.getConfiguration().getBoolean("unstable", false) || fields[1].equals("clock");
            context.write(new Text(fields[0]), new Text(readsClock ? Long.toString(System.nanoTime()) : "1"));
        }

        /** One row in 100 computes for a while, or with the setting "pauses" waits as on a contended core. */
        private void simulateContention(String amount, Context context) throws InterruptedException {
            if (!amount.endsWith("00")) {
                return;
            }
            if (context.getConfiguration().getBoolean("pauses", false)) {
                Thread.sleep(30);
            } else {
                Objects.checkIndex(0, BigInteger.valueOf(7).pow(100_000).signum());
            }
        }
    }

    private volatile UntrustedTaskResult served = UntrustedTaskResult.getDefaultInstance();

    private byte[] content = createContent(BlockKind.SMALL);

    @Override
    public void fetchResult(FetchResultRequest request, StreamObserver<ResultChunk> response) {
        response.onNext(ResultChunk.newBuilder().setData(served.toByteString()).build());
        response.onCompleted();
    }

    JobDefinition.Builder prepareResults(Path directory, int sliceIndex, List<Kind> kinds) throws IOException {
        return prepareResults(directory, sliceIndex, kinds, BlockKind.SMALL);
    }

    /** Serves one result of each of {@code kinds}, and returns the definition of their jobs, without an ID. */
    JobDefinition.Builder prepareResults(Path directory, int sliceIndex, List<Kind> kinds, BlockKind blockKind)
            throws IOException {
        content = createContent(blockKind);
        Path jar = writeJar(directory.resolve("job.jar"), NameMapper.class);
        JobCode code = JobCode.readJars(List.of(jar), false);
        Map<String, String> settings = new HashMap<>(SETTINGS);
        settings.put("unstable", Boolean.toString(kinds.contains(Kind.UNSTABLE)));
        JobRuntime runtime = new JobRuntime(
                new LoadedJob(code, JobConfigurations.create(settings, JobClassLoaders.getSharedLoader(code)), TRAITS),
                false);
        UntrustedTaskResult.Builder results = UntrustedTaskResult.newBuilder();
        for (Kind kind : kinds) {
            EmissionBatch batch = new EmissionBatch();
            ByteString residue = runtime.acquireMapper()
                    .mapSanitized(SanitizedBlock.open(ingestBlock().sanitizedBytes()), batch);
            batch.resize(batch.getSize() - (kind == Kind.WRONG ? 1 : 0));
            ByteString partial = runtime.getShuffle().encodePartial(sliceIndex, batch);
            results.addResults(SanitizedMapResult.newBuilder()
                    .setFailed(kind == Kind.FAILED)
                    .setResidue(residue)
                    .setPartial(kind == Kind.MALFORMED ? partial.substring(1) : partial));
        }
        served = results.build();
        return JobDefinition.newBuilder()
                .setSpec(JobSpec.newBuilder()
                        .setReduceCount(1)
                        .addJarPaths(jar.toString())
                        .addInputFiles(InputFile.newBuilder().setPath(PATH))
                        .addSplits(Split.newBuilder().setLength(content.length))
                        .putAllSettings(settings))
                .setPlan(JobPlan.newBuilder()
                        .setBlocks(BlockPlan.newBuilder()
                                .setRewriteMapper(true)
                                .setHasVolatileRows(blockKind == BlockKind.VOLATILE))
                        .setMapperTraits(TRAITS)
                        .setPartitionCount(1));
    }

    /** Returns a task, without jobs, that completes the served results. */
    MapTask.Builder createTask(LocalClusterFiles files) throws IOException {
        EncodedBlock block = ingestBlock();
        return MapTask.newBuilder()
                .setPath(PATH)
                .setBlock(block.block().toBuilder()
                        .setBlobId(files.addBlob(block.originalBytes()).getBlobId()))
                .setUntrustedResult(UntrustedResultReference.newBuilder()
                        .setGatewayId("gateway-1")
                        .setUntrustedWorkerId("untrusted-1"));
    }

    private static byte[] createContent(BlockKind blockKind) {
        StringBuilder lines = new StringBuilder("name,amount\na,1\nb,2\n");
        for (int index = 0; blockKind != BlockKind.SMALL && index < 3_000; index++) {
            boolean readsClock = blockKind != BlockKind.LARGE && index == 1_500;
            lines.append(readsClock ? "a,clock\n" : "a," + "1".repeat(1_000) + index + "\n");
        }
        return lines.toString().getBytes(UTF_8);
    }

    private EncodedBlock ingestBlock() throws IOException {
        return MemoryIngest.ingest("format: csv\ndefault: public\n", content)
                .blocks()
                .getFirst();
    }

    static Path writeJar(Path jar, Class<?> mapper) throws IOException {
        String name = mapper.getName().replace('.', '/') + ".class";
        try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(jar));
                InputStream bytecode = mapper.getClassLoader().getResourceAsStream(name)) {
            output.putNextEntry(new ZipEntry(name));
            bytecode.transferTo(output);
        }
        return jar;
    }
}
