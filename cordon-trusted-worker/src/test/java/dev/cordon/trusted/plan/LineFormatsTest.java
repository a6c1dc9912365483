package dev.cordon.trusted.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.analysis.JobCode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.mapreduce.lib.input.SequenceFileInputFormat;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LineFormatsTest {
    /** The mapper declares LongWritable, so Hadoop fails with a ClassCastException for any other key. */
    @ParameterizedTest
    @CsvSource({"LongWritable, false", "NullWritable, true", "Text, true"})
    void keysOfASequenceFileMustHaveTheDeclaredClass(String keyClass, boolean isRefused, @TempDir Path directory)
            throws IOException {
        String name = "org.apache.hadoop.io." + keyClass;
        SourceJob job = new SourceJob(directory)
                .addFile("/table", "{format: csv, default: public}", "ward\nEast\n")
                .addRawFile("/part", "SEQ\6" + (char) name.length() + name)
                .addMapper("/table", "", "")
                .set(MRJobConfig.INPUT_FORMAT_CLASS_ATTR, SequenceFileInputFormat.class.getName());
        JobCode code = job.readCode();
        MapperInputs mapper =
                new MapperInputs(new JobWiring(job.createConfiguration(code)), List.of(job.getFile(0, "/part")));

        assertThat(LineFormats.findKeyMismatch(0, List.of(mapper), code, job).isPresent())
                .isEqualTo(isRefused);
    }
}
