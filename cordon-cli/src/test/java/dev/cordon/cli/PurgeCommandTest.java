package dev.cordon.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class PurgeCommandTest {
    @Test
    void takesNoDirectoryForAnAuthority() {
        PurgeCommand command = CommandLine.populateCommand(new PurgeCommand(), "//staging/data//visits/");
        assertThat(command.target.path).isEqualTo("/staging/data/visits");
    }

    @ParameterizedTest
    @ValueSource(strings = {"file:///reports", "file:/reports", "s3a://bucket/reports", "reports"})
    void refusesAnythingButAnAbsolutePath(String argument) {
        assertThatThrownBy(() -> CommandLine.populateCommand(new PurgeCommand(), argument))
                .hasMessageContaining("must be an absolute path");
    }
}
