package dev.cordon.client.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.client.driver.Driver;
import dev.cordon.client.driver.JobJar;
import dev.cordon.client.driver.SharingProof;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TimeZone;
import java.util.function.Consumer;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.JobContext;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.db.DBInputFormat;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;
import org.apache.hadoop.util.Tool;
import org.apache.hadoop.util.ToolRunner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SharingProofTest {
    private static final String PREFIX = "dev.cordon.client.batch.SharingProofTest$";

    @TempDir
    Path directory;

    @Test
    void driverThatWaitsAndSubmitsIsSharedUnlessItsTasksRunInItsJvm() throws Exception {
        assertThat(findObstacle("Submitter", false, "-D", "day=1", "cordon:/in", "12:30"))
                .isEmpty();
        assertThat(findObstacle("Submitter", true)).contains("java/lang/System.setProperty");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "hdfs://localhost/in",
                "file:",
                "-libjars",
                "-Dfs.defaultFS=x",
                "mapreduce.job.counters.max=500",
                "mapreduce.framework.name=local",
                "-Dtarget=${env.TARGET}",
                "-Dmapreduce.job.inputformat.class=" + PREFIX + "LockingFormat",
                "org.apache.hadoop.mapreduce.lib.db.DBInputFormat"
            })
    void argumentCanRequireAProcess(String argument) throws Exception {
        assertThat(findObstacle("Submitter", false, argument)).isPresent();
    }

    @ParameterizedTest
    @CsvSource({
        "Initializer, java/util/TimeZone.setDefault",
        "Reference, java/io/File.deleteOnExit",
        "Inheritor, org/apache/hadoop/conf/Configuration.addDefaultResource",
        "FormatUser, java/lang/Runtime.getRuntime",
        "DatabaseUser, org/apache/hadoop/mapreduce/lib/db/DBInputFormat"
    })
    void indirectUseOfTheProcessIsFound(String className, String expected) throws Exception {
        assertThat(findObstacle(className, false)).contains(expected);
    }

    private Optional<String> findObstacle(String simpleName, boolean includesTasks, String... arguments)
            throws IOException {
        Path path = BatchTest.writeJar(directory, List.of(SharingProofTest.class.getDeclaredClasses()));
        try (JobJar jar = new JobJar(path, Map.of())) {
            return SharingProof.findObstacle(
                    new Driver("driver", jar, PREFIX + simpleName, List.of(arguments), 0), includesTasks);
        }
    }

    public static final class Submitter extends Configured implements Tool {
        public static void main(String[] arguments) throws Exception {
            System.exit(ToolRunner.run(new Submitter(), arguments));
        }

        @Override
        public int run(String[] arguments) throws Exception {
            var input =
                    new org.apache.hadoop.fs.Path(arguments[0] + "/" + getConf().get("day"));
            while (!FileSystem.get(getConf()).exists(input)) {
                Thread.sleep(1_000);
            }
            Job job = Job.getInstance(getConf());
            job.setMapperClass(PropertyMapper.class);
            job.setInputFormatClass(TextInputFormat.class);
            FileInputFormat.addInputPath(job, input);
            return job.waitForCompletion(true) ? 0 : 1;
        }
    }

    public static final class PropertyMapper extends Mapper<Text, Text, Text, Text> {
        @Override
        protected void setup(Context context) {
            System.setProperty("report.day", "1");
        }
    }

    public static final class Initializer {
        static {
            TimeZone.setDefault(TimeZone.getTimeZone("Japan"));
        }

        public static void main(String[] arguments) {}
    }

    public static final class Reference {
        public static void main(String[] arguments) {
            Consumer<File> action = File::deleteOnExit;
            action.accept(null);
        }
    }

    public static final class Inheritor extends Configuration {
        public static void main(String[] arguments) {
            addDefaultResource("report.xml");
        }
    }

    public static final class LockingFormat extends TextInputFormat {
        @Override
        protected boolean isSplitable(JobContext context, org.apache.hadoop.fs.Path file) {
            return Runtime.getRuntime().availableProcessors() > 1;
        }
    }

    public static final class FormatUser {
        public static void main(String[] arguments) throws IOException {
            Job.getInstance(new Configuration()).setInputFormatClass(LockingFormat.class);
        }
    }

    public static final class DatabaseUser {
        public static void main(String[] arguments) throws IOException {
            Job.getInstance(new Configuration()).setInputFormatClass(DBInputFormat.class);
        }
    }
}
