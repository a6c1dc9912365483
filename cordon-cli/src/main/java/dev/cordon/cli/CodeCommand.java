package dev.cordon.cli;

import picocli.CommandLine.Command;

@Command(name = "code", description = "Works with third-party code.", subcommands = ApproveCommand.class)
final class CodeCommand {}
