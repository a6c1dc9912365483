package dev.cordon.peers;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.util.Tool;
import org.apache.hadoop.util.ToolRunner;

/** The unmodified jobs on Hadoop's local runner, over the CSV files. */
record HadoopPeer(Path data, Path work, int threadCount) implements Peer {
    @Override
    public boolean runJob(String simpleClassName, List<String> parameters, Path output) throws Exception {
        Configuration configuration = new Configuration();
        configuration.set("hadoop.tmp.dir", work.resolve("hadoop").toString());
        configuration.set(
                "mapreduce.jobtracker.staging.root.dir", work.resolve("staging").toString());
        configuration.setInt("mapreduce.local.map.tasks.maximum", threadCount);
        configuration.setInt("mapreduce.local.reduce.tasks.maximum", threadCount);
        configuration.setInt("mapreduce.client.completion.pollinterval", 20);
        configuration.setInt("mapreduce.client.progressmonitor.pollinterval", 20);
        configuration.setLong("fs.local.block.size", 128 << 20);
        configuration.set("fs.file.impl", ForkFreeFileSystem.class.getName());
        String[] arguments = Stream.concat(
                        Stream.of(data.resolve("encounters").toString(), output.toString()), parameters.stream())
                .toArray(String[]::new);
        Class<?> driver = Class.forName("org.lanford.reports." + simpleClassName);
        boolean succeeded = Tool.class.isAssignableFrom(driver)
                ? ToolRunner.run(configuration, (Tool) driver.getConstructor().newInstance(), arguments) == 0
                : ((Job) driver.getMethod("createJob", Configuration.class, String[].class)
                                .invoke(null, configuration, arguments))
                        .waitForCompletion(false);
        if (!succeeded) {
            throw new IllegalStateException(simpleClassName + " failed on Hadoop");
        }
        return true;
    }
}
