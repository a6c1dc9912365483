package dev.cordon.reference;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapred.FileOutputFormat;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.OutputCommitter;
import org.apache.hadoop.mapreduce.lib.output.PathOutputCommitter;

/** The entries that tasks' commits add to the output directory. The list is a file, since a stage may have its own JVM. */
record CommittedFiles(File jobDirectory) {
    /** Call before commitTask. */
    void addTaskFiles(OutputCommitter committer, JobConf configuration) throws IOException {
        Path output = FileOutputFormat.getOutputPath(configuration);
        Path work = committer instanceof PathOutputCommitter paths
                ? paths.getWorkPath()
                : FileOutputFormat.getWorkOutputPath(configuration);
        if (output != null && work != null && work.getFileSystem(configuration).exists(work)) {
            Files.write(
                    getListFile().toPath(),
                    listNewEntries(work, output, configuration),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.APPEND);
        }
    }

    /** Also deletes an empty output directory, which Hadoop leaves, and which would make a corrected run fail. */
    void deleteFiles(JobConf configuration) throws IOException {
        Path output = FileOutputFormat.getOutputPath(configuration);
        if (output == null) {
            return;
        }
        List<Path> paths = new ArrayList<>(List.of(output));
        if (getListFile().exists()) {
            Files.readAllLines(getListFile().toPath()).forEach(uri -> paths.add(new Path(URI.create(uri))));
        }
        FileSystem files = output.getFileSystem(configuration);
        for (Path path : paths.reversed()) {
            if (files.exists(path) && (files.getFileStatus(path).isFile() || files.listStatus(path).length == 0)) {
                files.delete(path, true);
            }
        }
    }

    private File getListFile() {
        return new File(jobDirectory, "committed-files");
    }

    /** Returns the URIs, each after that of its directory. */
    private static List<String> listNewEntries(Path source, Path target, JobConf configuration) throws IOException {
        List<String> uris = new ArrayList<>();
        FileSystem targetFiles = target.getFileSystem(configuration);
        for (FileStatus entry : source.getFileSystem(configuration).listStatus(source)) {
            Path committed =
                    new Path(target, new Path(null, null, "./" + entry.getPath().getName()));
            if (!targetFiles.exists(committed)) {
                uris.add(committed.toUri().toString());
            }
            if (entry.isDirectory()) {
                uris.addAll(listNewEntries(entry.getPath(), committed, configuration));
            }
        }
        return uris;
    }
}
