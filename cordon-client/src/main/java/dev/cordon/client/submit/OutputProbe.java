package dev.cordon.client.submit;

import dev.cordon.protocol.transport.ClusterUnavailableException;
import java.io.IOException;
import java.io.InterruptedIOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.JobID;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.mapreduce.task.JobContextImpl;
import org.apache.hadoop.util.ReflectionUtils;

/** Finds out whether a job's output format accepts an existing directory. It may ask for the directory, and accept it anyway. */
final class OutputProbe {
    private static final ThreadLocal<Boolean> IS_RUNNING = ThreadLocal.withInitial(() -> false);

    private OutputProbe() {}

    static boolean isRunning() {
        return IS_RUNNING.get();
    }

    /** Runs the format's check against the true state of the cluster. */
    static boolean acceptsOutput(Configuration settings) throws IOException {
        JobConf job = new JobConf(settings);
        IS_RUNNING.set(true);
        try {
            if (job.get(MRJobConfig.OUTPUT_FORMAT_CLASS_ATTR) != null) {
                JobContextImpl context = new JobContextImpl(job, new JobID());
                ReflectionUtils.newInstance(context.getOutputFormatClass(), job).checkOutputSpecs(context);
                return true;
            }
            if (job.get("mapred.output.format.class") != null) {
                job.getOutputFormat().checkOutputSpecs(FileSystem.get(job), job);
                return true;
            }
            return false;
        } catch (ClusterUnavailableException e) {
            throw e;
        } catch (InterruptedException e) {
            throw new InterruptedIOException("Interrupted in checkOutputSpecs");
        } catch (IOException | ClassNotFoundException | RuntimeException e) {
            return false;
        } finally {
            IS_RUNNING.remove();
        }
    }
}
