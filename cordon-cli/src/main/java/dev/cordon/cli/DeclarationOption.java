package dev.cordon.cli;

import picocli.CommandLine.Option;

/** The option that {@code jar} and {@code explain} share. */
final class DeclarationOption {
    /**
     * Lets mappers leave whose libraries the analysis cannot prove. It is off by default, because exactness then depends on
     * the owner's statement, which is only tested. Turn it on for heavy, stateless library calls, such as a tokenizer or a
     * model; see journal/library-mappers.md.
     */
    @Option(
            names = "--independent-libraries",
            description =
                    "Declares the mappers' calls of approved libraries deterministic, and independent between records.")
    boolean isDeclared;
}
