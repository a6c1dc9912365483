package dev.cordon.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JvmOptionsTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "mapreduce.map.java.opts | -Xmx3276m -server -XX:+UseG1GC -verbose:gc -Xss512k |",
                "mapred.child.java.opts | -Djava.net.preferIPv4Stack=true -Dhadoop.metrics.log.level=WARN -Dunread=1 |",
                "mapreduce.map.java.opts | -Duser.timezone=Etc/UTC -Dfile.encoding=utf8 -Duser.language=en |",
                "mapreduce.map.env | HADOOP_MAPRED_HOME=/opt/hadoop,LD_LIBRARY_PATH=a,b |",
                "mapreduce.reduce.java.opts | -Duser.timezone=Asia/Tokyo |",
                "mapred.child.java.opts | -Xmx1g '-Duser.timezone=Asia/Tokyo' | -Duser.timezone",
                "mapreduce.admin.map.child.java.opts | -Dread=\"two words\" | -Dread",
                "mapreduce.map.java.opts | -Xss16m | -Xss16m",
                "mapreduce.map.java.opts | --add-opens java.base/java.lang=ALL-UNNAMED | --add-opens=java.base/java.lang=ALL-UNNAMED",
                "mapreduce.map.env | HADOOP_SITE_CODE=north | HADOOP_SITE_CODE",
                "mapreduce.map.env | PATH=venv/bin | PATH",
                "mapreduce.map.java.opts | -Dhadoop.unread=1 -Dhadoop.read=1 | -Dhadoop.read",
                "mapreduce.map.env.REGION | north | REGION"
            })
    void onlyOptionsThatChangeBehaviorNeedAProcess(String setting, String value, String expectedOption) {
        Configuration job = new Configuration(false);
        job.set(setting, value);
        assertThat(JvmOptions.forMapTasks(job)
                        .findUnsharedOption("read"::equals, Set.of("PATH", "hadoop.read")::contains))
                .isEqualTo(Optional.ofNullable(expectedOption));
    }

    @Test
    void processGetsEveryVariableExpanded() {
        Configuration job = new Configuration(false);
        job.set("mapreduce.map.env", "ROOT=$PWD/venv,PATH={{ROOT}}/bin:$PATH,HADOOP_HOME=\"a$ABSENT_VARIABLE\",TZ=UTC");
        job.set("mapreduce.map.java.opts", "-Djava.library.path=$ROOT/lib");

        ProcessBuilder process =
                JvmOptions.forMapTasks(job).expandVariables(Path.of("/task")).createProcess(1, Object.class, List.of());

        assertThat(process.environment())
                .containsEntry("PATH", "/task/venv/bin:" + System.getenv("PATH"))
                .containsEntry("HADOOP_HOME", "a")
                .containsEntry("TZ", "UTC");
        assertThat(process.command()).contains("-Djava.library.path=/task/venv/lib");
    }

    @Test
    void heapOptionOverridesTheContainerSize() {
        Configuration job = new Configuration(false);
        job.set("mapreduce.reduce.memory.mb", "4096");
        assertThat(JvmOptions.forReduceTasks(job).heapBytes()).isEqualTo(4L << 30);
        job.set("mapreduce.reduce.java.opts", "-Xmx3G");
        assertThat(JvmOptions.forReduceTasks(job).heapBytes()).isEqualTo(3L << 30);
    }
}
