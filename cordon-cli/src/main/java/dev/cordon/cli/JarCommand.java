package dev.cordon.cli;

import dev.cordon.client.driver.Driver;
import dev.cordon.client.driver.DriverResult;
import dev.cordon.client.driver.DriverRunner;
import dev.cordon.client.driver.JobJar;
import dev.cordon.client.submit.ClusterRunner;
import dev.cordon.client.submit.RunOptions;
import dev.cordon.protocol.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code cordon jar}. Every word after the jar belongs to the driver. */
@Command(
        name = "jar",
        description = "Runs a job's main class, as 'hadoop jar' does.",
        modelTransformer = DriverArguments.class)
final class JarCommand implements Callable<Integer> {
    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Mixin
    JobOptions options = new JobOptions();

    @Mixin
    DeclarationOption declaration = new DeclarationOption();

    @Parameters(index = "0", paramLabel = "JAR")
    @SuppressWarnings("NullAway.Init")
    Path jarPath;

    @Parameters(index = "1..*", paramLabel = "CLASS ARGUMENT", description = "CLASS defaults to the jar's Main-Class.")
    List<String> words = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (JobJar jar = new JobJar(jarPath)) {
            Driver driver = Driver.parse(jar, words, 0).withIndependentLibraries(declaration.isDeclared);
            DriverResult result = options.isReference ? DriverRunner.REFERENCE.run(driver) : runOnCluster(driver);
            if (!result.isSuccess()) {
                System.err.println("cordon: " + result.failure());
            }
            return result.exitStatus();
        }
    }

    private DriverResult runOnCluster(Driver driver) throws IOException, InterruptedException {
        try (Transport transport = cluster.openTransport();
                ProgressBar bar = new ProgressBar()) {
            RunOptions runOptions = options.createRunOptions(RunOptions.Mode.RUN, "", Instant.now());
            return new ClusterRunner(transport, runOptions, new JobProgress(bar, 1).listRunningJobsAtExit())
                    .run(driver);
        }
    }
}
