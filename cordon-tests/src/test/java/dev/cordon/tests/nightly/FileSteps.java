package dev.cordon.tests.nightly;

import java.io.File;
import java.io.FileOutputStream;
import java.io.FileWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.FileSplit;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.output.NullOutputFormat;

/** A driver whose jobs keep each input row. Arguments: ROOT STEP..., where a step is an operation and paths below ROOT. */
public final class FileSteps {
    private FileSteps() {}

    /** Moves its input file between two gates. */
    public static final class ArchivingMapper extends Mapper<LongWritable, Text, LongWritable, Text> {
        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            Configuration configuration = context.getConfiguration();
            Path source = ((FileSplit) context.getInputSplit()).getPath();
            ResumeJobs.passGate(configuration.get("gate.prefix") + "-move-gate");
            FileSystem.get(configuration).rename(source, source.getParent().suffix("-archived"));
            ResumeJobs.passGate(configuration.get("gate.prefix") + "-end-gate");
        }
    }

    /** Runs the steps of the setting "task.steps" in place of its input. */
    public static final class StepMapper extends Mapper<LongWritable, Text, String, Text> {
        @Override
        public void run(Context context) throws IOException, InterruptedException {
            Path root = new Path(context.getConfiguration().get("root"));
            String localPrefix = context.getConfiguration().get("gate.prefix");
            for (String step : context.getConfiguration().getStrings("task.steps")) {
                switch (step) {
                    case "gate" -> ResumeJobs.passGate(localPrefix + "-task-gate");
                    case "append-local" -> appendLine(localPrefix);
                    case "append-on-thread" -> appendOnThread(localPrefix);
                    case "archive-and-fail" -> {
                        Path source = ((FileSplit) context.getInputSplit()).getPath();
                        FileSystem.get(context.getConfiguration())
                                .rename(source, source.getParent().suffix("-archived"));
                        throw new IOException("The task fails");
                    }
                    case "read-local" -> {
                        for (File file : new File(new File(localPrefix).getParent() + root, "local").listFiles()) {
                            context.write(Files.readString(file.toPath()), null);
                        }
                    }
                    default -> throw new IllegalArgumentException(step);
                }
            }
        }
    }

    public static void main(String[] arguments) throws Exception {
        for (int index = 1; index < arguments.length; index++) {
            runStep(new Path(arguments[0]), arguments[index].split(" "));
        }
    }

    /** Fails while the local file "fails" exists. */
    static void failIfRequested() throws IOException {
        if (Files.exists(java.nio.file.Path.of("fails"))) {
            throw new IOException("The driver fails");
        }
    }

    private static List<File> listLocalFiles(Path root) {
        return List.of(new File("." + root, "local").listFiles());
    }

    private static void appendLine(String localPrefix) throws IOException {
        try (Writer writer = new FileWriter(localPrefix + ".txt", StandardCharsets.UTF_8, true)) {
            writer.write("line\n");
        }
    }

    private static void appendOnThread(String localPrefix) throws InterruptedException {
        Thread.ofPlatform()
                .inheritInheritableThreadLocals(false)
                .start(new FutureTask<>(() -> {
                    appendLine(localPrefix);
                    return localPrefix;
                }))
                .join();
    }

    private static void runStep(Path root, String... words) throws Exception {
        FileSystem files = FileSystem.get(new Configuration());
        Path[] paths =
                Arrays.stream(words).skip(1).map(word -> new Path(root, word)).toArray(Path[]::new);
        String localPrefix = new File(root.getName()).getAbsolutePath();
        switch (words[0]) {
            case "unless" -> {
                if (!files.exists(paths[0])) {
                    runStep(root, Arrays.copyOfRange(words, 2, words.length));
                }
            }
            case "delete" -> files.delete(paths[0], true);
            case "touch" -> files.create(paths[0]).close();
            case "extend-attribute" -> {
                byte[] watermark = files.getXAttrs(paths[0]).getOrDefault("user.watermark", new byte[0]);
                files.setXAttr(paths[0], "user.watermark", Arrays.copyOf(watermark, watermark.length + 1));
            }
            case "mkdir" -> files.mkdirs(paths[0]);
            case "rename" -> files.rename(paths[0], paths[1]);
            case "copy" -> FileUtil.copy(files, paths[0], files, paths[1], false, files.getConf());
            case "move-files" -> {
                for (FileStatus file : files.listStatus(paths[0])) {
                    files.rename(file.getPath(), paths[1]);
                }
            }
            case "merge" -> {
                try (OutputStream output =
                        paths.length > 1 ? files.create(paths[1]) : new FileOutputStream(localPrefix + ".txt")) {
                    for (FileStatus file : files.listStatus(paths[0])) {
                        try (InputStream input = files.open(file.getPath())) {
                            input.transferTo(output);
                        }
                    }
                }
            }
            case "upload" -> {
                files.mkdirs(paths[0]);
                for (FileStatus file : FileSystem.getLocal(files.getConf()).listStatus(new Path("." + root, "local"))) {
                    files.moveFromLocalFile(file.getPath(), paths[0]);
                }
            }
            case "copy-local" -> {
                files.mkdirs(paths[0]);
                for (File file : listLocalFiles(root)) {
                    files.copyFromLocalFile(new Path(file.getPath()), paths[0]);
                }
            }
            case "delete-local" -> listLocalFiles(root).forEach(File::delete);
            case "truncate-local" -> new FileOutputStream(listLocalFiles(root).getFirst()).close();
            case "job-with-uploads" -> {
                List<String> step = new ArrayList<>(List.of("job", words[1], words[2]));
                listLocalFiles(root).forEach(file -> step.add(1, "uploads/" + file.getName()));
                runStep(root, "upload", "uploads");
                runStep(root, step.toArray(String[]::new));
            }
            case "job-with-local-names" -> {
                List<String> step = new ArrayList<>(List.of("job", "inbox", words[1]));
                listLocalFiles(root).forEach(file -> step.add(1, "local/" + file.getName()));
                runStep(root, step.toArray(String[]::new));
            }
            case "sync" -> {
                FSDataOutputStream stream = files.create(paths[0]);
                stream.writeBytes("synced");
                stream.hsync();
            }
            case "name-after-job" -> {
                Job job = Job.getInstance();
                job.setOutputFormatClass(NullOutputFormat.class);
                FileInputFormat.setInputPaths(job, paths[0]);
                job.waitForCompletion(false);
                files.create(new Path(paths[1], "" + job.getJobID().getId()), false)
                        .close();
            }
            case "subprocess" -> new ProcessBuilder("true").start().waitFor();
            case "gate" -> ResumeJobs.passGate(localPrefix + "-driver-gate");
            case "fail" -> failIfRequested();
            case "append-local" -> appendLine(localPrefix);
            case "append-on-thread" -> appendOnThread(localPrefix);
            case "append-interrupted" -> {
                Thread.currentThread().interrupt();
                appendLine(localPrefix);
                if (!Thread.interrupted()) {
                    throw new IllegalStateException("The interrupt status was cleared");
                }
            }
            case "stamped-job" -> runStep(root, "job", words[1], words[2] + "/" + System.nanoTime());
            // INPUT OUTPUT STEP...
            case "task" -> {
                Job job = Job.getInstance();
                job.setJarByClass(FileSteps.class);
                job.setMapperClass(StepMapper.class);
                job.setNumReduceTasks(0);
                job.getConfiguration().set("root", root.toString());
                job.getConfiguration().set("gate.prefix", localPrefix);
                job.getConfiguration().setStrings("task.steps", Arrays.copyOfRange(words, 3, words.length));
                FileInputFormat.setInputPaths(job, paths[0]);
                FileOutputFormat.setOutputPath(job, paths[1]);
                if (!job.waitForCompletion(false)) {
                    throw new IOException("The job failed");
                }
            }
            case "job", "submit-archiver" -> {
                Job job = Job.getInstance();
                job.setJarByClass(FileSteps.class);
                job.setNumReduceTasks(words[0].equals("job") ? 1 : 0);
                FileInputFormat.setInputPaths(job, Arrays.copyOf(paths, paths.length - 1));
                FileOutputFormat.setOutputPath(job, paths[paths.length - 1]);
                if (!words[0].equals("job")) {
                    job.getConfiguration().set("gate.prefix", localPrefix);
                    job.setMapperClass(ArchivingMapper.class);
                    job.submit();
                } else if (!job.waitForCompletion(false)) {
                    throw new IOException("The job failed");
                }
            }
            default -> throw new IllegalArgumentException(words[0]);
        }
    }
}
