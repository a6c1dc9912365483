package dev.cordon.bench;

import dev.cordon.bench.data.Dataset;
import dev.cordon.bench.night.NightWorkspace;
import dev.cordon.bench.night.WarehouseWorkload;
import dev.cordon.bench.night.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.apache.hadoop.fs.FileUtil;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code cordon bench generate}. */
@Command(
        name = "generate",
        description = "Writes the benchmark's data, policies, job jar and batch manifest.",
        mixinStandardHelpOptions = true)
@SuppressWarnings("NullAway.Init")
final class GenerateCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Mixin
    private DataOptions dataOptions;

    @Option(names = "--shard-count", description = "Divides the files between this many machines. Default: 1.")
    private int shardCount = 1;

    @Option(names = "--shard-index", description = "Writes only this shard's files. Default: 0.")
    private int shardIndex;

    @Option(
            names = "--day",
            paramLabel = "N",
            description = "For warehouse: writes only the partitions of the Nth day after the history.")
    private int day;

    @Parameters(paramLabel = "DIRECTORY", description = "A new or empty directory.")
    private Path directory;

    @Override
    public Integer call() throws IOException {
        if (day < 0 || (day > 0 && !dataOptions.isWarehouse())) {
            throw new ParameterException(
                    command.commandLine(), "--day must not be negative, and needs --profile warehouse");
        }
        Workload workload = dataOptions.toWorkload();
        if (shardIndex < 0 || shardIndex >= shardCount) {
            throw new ParameterException(
                    command.commandLine(), "--shard-index must be at least 0 and below --shard-count " + shardCount);
        }
        if (Files.exists(directory)
                && (!Files.isDirectory(directory) || FileUtil.list(directory.toFile()).length > 0)) {
            command.commandLine().getErr().println(directory + " exists and is not an empty directory");
            return ExitCode.SOFTWARE;
        }
        try {
            if (shardCount > 1) {
                Dataset.generateShard(dataOptions.toSpec(), directory, shardIndex, shardCount);
            } else if (workload instanceof WarehouseWorkload warehouse) {
                warehouse.generateDay(Files.createDirectories(directory), day);
            } else {
                workload.generate(directory);
            }
            if (day == 0) {
                workload.writeJars(directory);
                NightWorkspace.writeManifest(workload.listRuns(), true, directory);
            }
        } catch (IOException e) {
            FileUtil.fullyDeleteContents(directory.toFile());
            throw e;
        }
        command.commandLine()
                .getOut()
                .println("Wrote " + (shardCount > 1 ? "a shard of " : day > 0 ? "day " + day + " of " : "")
                        + workload.getName() + " to " + directory);
        return ExitCode.OK;
    }
}
