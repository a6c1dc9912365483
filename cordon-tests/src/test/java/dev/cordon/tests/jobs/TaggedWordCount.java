package dev.cordon.tests.jobs;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.fs.FileContext;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.fs.FsShell;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.reduce.LongSumReducer;
import org.apache.hadoop.util.Tool;
import org.apache.hadoop.util.ToolRunner;

/** Counts words, and prints their number. The setting {@code behavior} selects a variation. Arguments: INPUT OUTPUT. */
public final class TaggedWordCount extends Configured implements Tool {
    public static final class WordMapper extends Mapper<LongWritable, Text, Text, LongWritable> {
        private String tag = "";

        @Override
        protected void setup(Context context) throws IOException, InterruptedException {
            switch (context.getConfiguration().get("behavior", "")) {
                case "side-file" -> tag = Files.readString(java.nio.file.Path.of("tag.txt"));
                case "library" -> tag = TagLibrary.getTag();
                case "throw" -> throw new IOException("deliberate failure");
                case "hang" -> Thread.sleep(Long.MAX_VALUE);
                default -> {}
            }
        }

        @Override
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            for (String word : line.toString().split(" ")) {
                context.write(new Text(tag + word), new LongWritable(1));
                context.getCounter("test", "words").increment(1);
            }
        }
    }

    /** Tries each way to move a file to the cluster. */
    private void moveLocalFile(String source) throws Exception {
        FileSystem files = FileSystem.get(getConf());
        File file = new File(source);
        List<Callable<?>> removals = List.of(
                file::delete,
                () -> file.renameTo(new File(source + ".staged")),
                Executors.callable(file::deleteOnExit),
                () -> new FsShell(getConf())
                        .run(new String[] {"-rm", file.toURI().toString()}),
                () -> FileContext.getFileContext(getConf())
                        .util()
                        .copy(new Path(file.toURI()), new Path("/moved"), true, true),
                () -> {
                    try (RandomAccessFile content = new RandomAccessFile(file, "rw")) {
                        return content.getChannel().truncate(0);
                    }
                },
                () -> Files.write(file.toPath(), new byte[0]));
        for (Callable<?> removal : removals) {
            try {
                removal.call();
            } catch (IOException | IllegalStateException e) {
                System.out.println(e.getMessage());
            }
        }
        File temporary = Files.createTempDirectory("upload").toFile();
        Stream.of(Files.copy(file.toPath(), temporary.toPath().resolve("copy")).toFile(), temporary)
                .forEach(File::delete);
        files.moveFromLocalFile(new Path[] {new Path(source)}, new Path("/moved"));
        FileUtil.copy(new File(source), files, new Path("/moved"), true, getConf());
        new FsShell(getConf()).run(new String[] {"-moveFromLocal", source, "/moved"});
        Files.delete(new File(source).toPath());
    }

    @Override
    public int run(String[] arguments) throws Exception {
        Path output = new Path(arguments[1]);
        if (getConf().get("behavior", "").equals("delete-output")) {
            output.getFileSystem(getConf()).delete(output, true);
        }
        if (getConf().get("upload") != null) {
            moveLocalFile(getConf().get("upload"));
        }
        Job job = Job.getInstance(getConf(), "tagged word count");
        job.setJarByClass(TaggedWordCount.class);
        job.setMapperClass(WordMapper.class);
        job.setReducerClass(LongSumReducer.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(LongWritable.class);
        FileInputFormat.addInputPath(job, new Path(arguments[0]));
        FileOutputFormat.setOutputPath(job, output);
        if (!job.waitForCompletion(true)) {
            return 1;
        }
        System.out.println(job.getCounters().findCounter("test", "words").getValue());
        return 0;
    }

    public static void main(String[] arguments) throws Exception {
        System.exit(ToolRunner.run(new TaggedWordCount(), arguments));
    }
}
