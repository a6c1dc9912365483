package dev.cordon.peers;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.util.ConfigUtil;
import org.apache.hadoop.util.Tool;
import org.apache.hadoop.util.ToolRunner;

/** The unmodified jobs on Hadoop's local runner, over the original files. The jobs of a jar share its compiled classes. */
final class HadoopPeer implements Peer {
    private static final String SITE_FILE = "peer-site.xml";

    private final ClassLoader siteLoader;
    private final Map<Path, ClassLoader> loadersByJar = new HashMap<>();

    HadoopPeer(Path work, int threadCount) throws IOException {
        Configuration site = new Configuration(false);
        site.set("hadoop.tmp.dir", work.resolve("hadoop").toString());
        site.set(
                "mapreduce.jobtracker.staging.root.dir", work.resolve("staging").toString());
        site.setInt("mapreduce.local.map.tasks.maximum", threadCount);
        site.setInt("mapreduce.local.reduce.tasks.maximum", threadCount);
        site.setInt("mapreduce.client.completion.pollinterval", 20);
        site.setInt("mapreduce.client.progressmonitor.pollinterval", 20);
        site.setLong("fs.local.block.size", 128 << 20);
        site.set("fs.file.impl", ForkFreeFileSystem.class.getName());
        Path directory = Files.createDirectories(work.resolve("site"));
        try (OutputStream output = Files.newOutputStream(directory.resolve(SITE_FILE))) {
            site.writeXml(output);
        }
        siteLoader = new URLClassLoader(new URL[] {directory.toUri().toURL()});
        // A later resource overrides the earlier ones.
        ConfigUtil.loadResources();
        Configuration.addDefaultResource(SITE_FILE);
    }

    @Override
    public boolean runJob(JobRequest request) throws Exception {
        URL jar = request.jar().toUri().toURL();
        ClassLoader loader =
                loadersByJar.computeIfAbsent(request.jar(), _ -> new URLClassLoader(new URL[] {jar}, siteLoader));
        Thread.currentThread().setContextClassLoader(loader);
        if (!runDriver(
                loader.loadClass(request.className()), request.arguments().toArray(String[]::new))) {
            throw new IllegalStateException(request.className() + " failed on Hadoop");
        }
        return true;
    }

    /** Calls {@code main} only as the last choice, since the drivers with another entry point end it with an exit. */
    private static boolean runDriver(Class<?> driver, String[] arguments) throws Exception {
        if (Tool.class.isAssignableFrom(driver)) {
            return ToolRunner.run(
                            new Configuration(), (Tool) driver.getConstructor().newInstance(), arguments)
                    == 0;
        }
        Optional<Method> factory = Arrays.stream(driver.getMethods())
                .filter(method -> method.getName().equals("createJob"))
                .findFirst();
        if (factory.isPresent()) {
            return ((Job) factory.get().invoke(null, new Configuration(), arguments)).waitForCompletion(false);
        }
        driver.getMethod("main", String[].class).invoke(null, (Object) arguments);
        return true;
    }
}
