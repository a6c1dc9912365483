package dev.cordon.cli;

import static java.util.Objects.requireNonNull;

import dev.cordon.bench.BenchCommand;
import dev.cordon.bench.DemoCommand;
import dev.cordon.protocol.node.RegionalSettings;
import dev.cordon.protocol.transport.Failures;
import dev.cordon.reference.ReferenceSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code cordon} command. A subcommand reports a failure by throwing an exception with a complete message. */
@Command(
        name = "cordon",
        description = "Runs Hadoop MapReduce jobs across a trusted and an untrusted pool.",
        mixinStandardHelpOptions = true,
        version = "Cordon 0.1.0",
        scope = ScopeType.INHERIT)
public final class CordonCommand {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            AuditCommand.class,
            BatchCommand.class,
            BenchCommand.class,
            DemoCommand.class,
            DeployCommand.class,
            WebCommand.class,
            ClusterCommand.class,
            CatalogCommand.class,
            CodeCommand.class,
            ExplainCommand.class,
            FsCommand.class,
            IngestCommand.class,
            ExportCommand.class,
            InspectCommand.class,
            JarCommand.class,
            JobCommand.class,
            LinkCommand.class,
            PolicyCommand.class,
            PoolCommand.class,
            PurgeCommand.class,
            RelabelCommand.class,
            UpgradeCommand.class,
            ReleaseCommand.class);

    @Mixin
    ClusterOption cluster = new ClusterOption();

    public static void main(String[] arguments) {

        System.exit(runCommand(arguments));
    }

    static int runCommand(String... arguments) {
        return createCommandLine(arguments.length == 0 ? "" : arguments[0]).execute(arguments);
    }

    /** Adds only the subcommand that {@code firstWord} names, if any: each one costs reflection and static setup. */
    private static CommandLine createCommandLine(String firstWord) {
        List<Class<?>> named = SUBCOMMANDS.stream()
                .filter(type ->
                        requireNonNull(type.getAnnotation(Command.class)).name().equals(firstWord))
                .toList();
        CommandLine root = new CommandLine(new CordonCommand());
        // The demo runs another subcommand.
        (named.isEmpty() || named.contains(DemoCommand.class) ? SUBCOMMANDS : named)
                .forEach(type -> root.addSubcommand(new CommandLine(type)));
        return root.setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setExecutionStrategy(CordonCommand::executeCommand)
                .setParameterExceptionHandler(CordonCommand::reportWrongUsage)
                .setExecutionExceptionHandler(CordonCommand::reportFailure);
    }

    /** Every command uses the cluster's time zone, or else this host's. Only drivers use the locale too. */
    private static int executeCommand(ParseResult parseResult) {
        CommandLine command = parseResult.asCommandLineList().getLast();
        RegionalSettings settings;
        try {
            settings = ClusterOption.readRegionalSettings(command.getCommandSpec());
        } catch (IOException e) {
            return reportFailure(e, command, parseResult);
        }
        if (parseResult.hasSubcommand()
                && parseResult.subcommand().commandSpec().name().equals("bench")) {
            settings = RegionalSettings.UTC_EN_US;
        }
        System.setProperty(ReferenceSettings.CHARSET, settings.charset().name());
        boolean runsDrivers = Set.of("jar", "batch", "explain").contains(command.getCommandName());
        (runsDrivers ? settings : settings.override(null, "en_US", null)).applyToProcess();
        int exitStatus = new CommandLine.RunLast().execute(parseResult);
        // As with 'hadoop jar', a driver decides what its output means for its status.
        if (exitStatus == 0 && !command.getCommandName().equals("jar") && hasLostOutput()) {
            return reportFailure(
                    new IOException("The command has run, but could not write its standard output"),
                    command,
                    parseResult);
        }
        return exitStatus;
    }

    /** The reader of a pipe may stop early, as {@code head} does, and reports its own failures. */
    private static boolean hasLostOutput() {
        try {
            return System.out.checkError()
                    && !Files.readSymbolicLink(Path.of("/proc/self/fd/1"))
                            .toString()
                            .startsWith("pipe:");
        } catch (IOException e) {
            return true;
        }
    }

    private static int reportWrongUsage(ParameterException exception, String[] arguments) {
        CommandLine command = exception.getCommandLine();
        command.getErr().println("cordon: " + exception.getMessage());
        UnmatchedArgumentException.printSuggestions(exception, command.getErr());
        command.getErr().println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
        return Failures.EXIT_USAGE;
    }

    private static int reportFailure(Exception exception, CommandLine command, ParseResult parseResult) {
        command.getErr().println("cordon: " + Failures.describe(exception));
        if (System.getenv("CORDON_DEBUG") != null) {
            exception.printStackTrace(command.getErr());
        }
        return Failures.getExitStatus(exception);
    }
}
