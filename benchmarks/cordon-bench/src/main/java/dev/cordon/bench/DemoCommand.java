package dev.cordon.bench;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code cordon demo}: a small {@code bench night}. */
@Command(
        name = "demo",
        description =
                "Starts a local cluster, runs a small night of 180 jobs, checks it against the reference and stops.",
        mixinStandardHelpOptions = true)
@SuppressWarnings("NullAway.Init")
public final class DemoCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Override
    public Integer call() {
        return command.root()
                .commandLine()
                .execute(
                        "bench",
                        "night",
                        "--profile=narrow",
                        "--rows=20000",
                        "--untrusted=2",
                        // The night is too short to repay the optimizing compiler.
                        "--start-option=--java-option=-XX:TieredStopAtLevel=1",
                        "--placement=untrusted");
    }
}
