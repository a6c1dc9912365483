package dev.cordon.reference;

import com.google.common.io.MoreFiles;
import dev.cordon.jvm.JvmOptions;
import dev.cordon.jvm.TaskIsolation;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.Counters;
import org.apache.hadoop.mapreduce.JobID;
import org.apache.hadoop.mapreduce.TaskType;
import org.apache.hadoop.util.StringUtils;

/** Runs a job's map tasks or its reduce tasks in a JVM with the job's options. Files in the job's directory connect the two. */
public final class StageProcess {
    private static final String CONFIGURATION_FILE = "stage.xml";
    private static final String CREDENTIALS_FILE = "stage.credentials";
    private static final String RESULT_FILE = "stage.result";
    private static final String WORKING_DIRECTORY = "task";
    private static final String TEMPORARY_DIRECTORY = ".tmp";

    private StageProcess() {}

    /** Returns the stage's counters. */
    static Counters runStage(
            TaskType stage, JvmOptions options, JobID jobId, JobConf configuration, File directory, List<URL> classPath)
            throws IOException, InterruptedException {
        try (OutputStream output = new FileOutputStream(new File(directory, CONFIGURATION_FILE))) {
            configuration.writeXml(output);
        }
        List<String> arguments = new ArrayList<>(List.of(stage.name(), jobId.toString(), directory.getPath()));
        classPath.forEach(url -> arguments.add(url.toString()));
        try (DataOutputStream output =
                new DataOutputStream(new FileOutputStream(new File(directory, CREDENTIALS_FILE)))) {
            configuration.getCredentials().write(output);
        }
        Path workingDirectory = Files.createDirectories(directory.toPath().resolve(WORKING_DIRECTORY));
        JvmOptions expanded = options.expandVariables(workingDirectory);
        ProcessBuilder builder = new JvmOptions(expanded.properties(), options.flags(), Map.of(), 0)
                .withDefaultProperty(
                        "java.io.tmpdir",
                        workingDirectory.resolve(TEMPORARY_DIRECTORY).toString())
                .createProcess(
                        Math.max(Runtime.getRuntime().maxMemory(), options.heapBytes()), StageProcess.class, arguments);
        if (LaunchScript.listAssignments(configuration, stage).stream()
                .anyMatch(assignment -> assignment.startsWith("LANG=") || assignment.startsWith("LC_"))) {
            builder.environment().remove("LC_ALL");
        }
        builder.command().addAll(0, LaunchScript.createCommandPrefix(configuration, stage));
        resetDirectory(directory);
        Process process = builder.directory(workingDirectory.toFile())
                .redirectErrorStream(true)
                .start();
        Path result = directory.toPath().resolve(RESULT_FILE);
        try {
            process.getInputStream().transferTo(System.err);
            if (process.waitFor() != 0 || !Files.exists(result)) {
                throw new IOException("The JVM of the " + stage + " tasks exited with status " + process.exitValue()
                        + (Files.exists(result) ? ": " + Files.readString(result) : ""));
            }
        } finally {
            process.destroyForcibly();
        }
        Counters counters = new Counters();
        try (DataInputStream input =
                new DataInputStream(Files.newInputStream(result, StandardOpenOption.DELETE_ON_CLOSE))) {
            counters.readFields(input);
        }
        return counters;
    }

    /** Leaves only the side files in the working and temporary directories of the job whose files are in {@code directory}. */
    static void resetDirectory(File directory) throws IOException {
        Path workingDirectory = directory.toPath().resolve(WORKING_DIRECTORY);
        MoreFiles.deleteDirectoryContents(workingDirectory);
        Files.createDirectory(workingDirectory.resolve(TEMPORARY_DIRECTORY));
        for (Path link : MoreFiles.listFiles(directory.toPath().resolve(JobFiles.LINK_DIRECTORY))) {
            Files.createSymbolicLink(workingDirectory.resolve(link.getFileName()), Files.readSymbolicLink(link));
        }
    }

    /** Arguments: STAGE JOB_ID DIRECTORY CLASS_PATH_URL... The result file holds the counters, or after a failure its stack trace. */
    public static void main(String[] arguments) throws IOException {
        File directory = new File(arguments[2]);
        Path result = directory.toPath().resolve(RESULT_FILE);
        TaskIsolation.install();
        try {
            List<URL> classPath = new ArrayList<>();
            for (int index = 3; index < arguments.length; index++) {
                classPath.add(URI.create(arguments[index]).toURL());
            }
            JobConf configuration =
                    new JobConf(new org.apache.hadoop.fs.Path(new File(directory, CONFIGURATION_FILE).toURI()));
            try (DataInputStream input =
                    new DataInputStream(Files.newInputStream(directory.toPath().resolve(CREDENTIALS_FILE)))) {
                configuration.getCredentials().readFields(input);
            }
            Counters counters = new Counters();
            new ReferenceJob(JobID.forName(arguments[1]), configuration, directory, counters)
                    .runStage(TaskType.valueOf(arguments[0]), classPath);
            try (DataOutputStream output = new DataOutputStream(Files.newOutputStream(result))) {
                counters.write(output);
            }
        } catch (Exception | Error e) {
            Files.writeString(result, StringUtils.stringifyException(e));
            System.exit(1);
        }
        System.exit(0);
    }
}
