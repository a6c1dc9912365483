package dev.cordon.runtime.sample;

import com.google.common.base.Preconditions;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.cordon.analysis.JobCode;
import dev.cordon.analysis.mapper.MapperAnalyzer;
import dev.cordon.analysis.reducer.ReducerAnalysis;
import dev.cordon.analysis.reducer.ReducerAnalyzer;
import dev.cordon.format.BlockView;
import dev.cordon.format.SanitizedBlock;
import dev.cordon.protocol.untrusted.ClassFile;
import dev.cordon.protocol.untrusted.Setting;
import dev.cordon.protocol.untrusted.UntrustedCode;
import dev.cordon.protocol.untrusted.UntrustedJobSlice;
import dev.cordon.runtime.hadoop.JobConfigurations;
import dev.cordon.runtime.job.SanitizedJob;
import dev.cordon.runtime.map.Interleaver;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.MRJobConfig;

/** The warm-up of an untrusted worker. */
public final class SanitizedSamples {
    private SanitizedSamples() {}

    /** Loads every sample job and maps the sample block with it, {@code roundCount} times. */
    public static void runJobs(int roundCount, Runnable pause) throws IOException {
        JobCode code = SampleCatalog.readCode();
        MapperAnalyzer analyzer = new MapperAnalyzer(code);
        List<UntrustedCode> jobs = new ArrayList<>();
        SampleCatalog.listOrderJobs().forEach(settings -> jobs.add(createCode(code, analyzer, settings)));
        try (Arena arena = Arena.ofConfined()) {
            // Real blocks are mapped files, and compiled code depends on the kind of segment.
            MemorySegment bytes = arena.allocateFrom(ValueLayout.JAVA_BYTE, new SampleTable().encodeSanitizedBlock());
            for (int round = 0; round < roundCount; round++) {
                BlockView block = SanitizedBlock.open(bytes);
                for (List<UntrustedCode> step : Lists.partition(jobs, WarmUp.JOBS_PER_STEP)) {
                    pause.run();
                    Interleaver.mapSlices(step.stream()
                            .map(job -> new SampleSlice<>(
                                    SanitizedJob.load(job).beginBlock(block, UntrustedJobSlice.getDefaultInstance()),
                                    result -> Preconditions.checkState(!result.getFailed())))
                            .toList());
                }
            }
        }
    }

    private static UntrustedCode createCode(JobCode code, MapperAnalyzer analyzer, Map<String, String> settings) {
        JobConf configuration = JobConfigurations.create(settings, SanitizedSamples.class.getClassLoader());
        MapperAnalyzer.Subject mapper = new MapperAnalyzer.Subject(
                configuration.get(MRJobConfig.MAP_CLASS_ATTR),
                configuration.get(MRJobConfig.MAP_OUTPUT_KEY_CLASS),
                configuration.get(MRJobConfig.MAP_OUTPUT_VALUE_CLASS),
                false);
        UntrustedCode.Builder untrusted = UntrustedCode.newBuilder()
                .setMapperTraits(analyzer.analyzeMapper(mapper).traits());
        for (String name : code.getClassNames()) {
            untrusted.addClasses(ClassFile.newBuilder()
                    .setInternalName(name)
                    .setBytecode(ByteString.copyFrom(Objects.requireNonNull(code.findClassFile(name)))));
        }
        if (ReducerAnalyzer.analyze(code, configuration) instanceof ReducerAnalysis.Decomposed combiner) {
            untrusted.addClasses(combiner.classFile()).setReducerDecomposed(true);
        }
        settings.forEach((name, value) ->
                untrusted.addSettings(Setting.newBuilder().setName(name).setValue(value)));
        return untrusted.build();
    }
}
