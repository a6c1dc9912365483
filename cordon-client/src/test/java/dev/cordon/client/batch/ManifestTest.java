package dev.cordon.client.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ManifestTest {
    @TempDir
    Path directory;

    @Test
    void keepsScalarsAsWrittenAndSubstitutesVariables() throws IOException {
        Manifest manifest = read("""
                jobs:
                  - name: first
                    jar: lib/jobs.jar
                    class: a.First
                    args: [010, 1.50, no, '/out/${DAY}/${DAY}']
                    priority: -3
                    independent_libraries: true
                """);
        assertThat(manifest.entries())
                .containsExactly(new Manifest.Entry(
                        "first",
                        directory.resolve("lib/jobs.jar"),
                        "a.First",
                        List.of("010", "1.50", "no", "/out/$1/$1"),
                        List.of(),
                        -3,
                        true));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            ""                                                              | expected 'jobs:'
            jobs: [{name: a, jar: j, class: c, arg: []}]                    | :1:41: unknown key 'arg'
            jobs: [{name: a, jar: j, class: c, independent_libraries: 1}]   | independent_libraries must be true or false
            jobs: [{name: a, jar: j}]                                       | needs name, jar and class
            jobs: [{name: a, name: b, jar: j, class: c}]                    | Duplicate field 'name'
            jobs: [{name: a, jar: j, class: c, priority: high}]             | priority must be
            jobs: [{name: a, jar: j, class: c, args: x}]                    | expected a list
            jobs: [{name: a, jar: j, class: c, args: ['${NIGHT}']}]         | give --set NIGHT=VALUE
            jobs: [{name: a, jar: j, class: c, after: [b]}]                 | unknown job b
            jobs: [{name: a, jar: j, class: c, after: [a]}]                 | cycle
            jobs: [{name: a, jar: j, class: c}, {name: a, jar: j, class: c}] | two jobs are named a
            jobs: [{name: a                                                 | manifest.yaml:1:
            """)
    void namesTheCauseOfAnError(String text, String expectedMessage) {
        assertThatThrownBy(() -> read(text)).isInstanceOf(IOException.class).hasMessageContaining(expectedMessage);
    }

    private Manifest read(String text) throws IOException {
        return Manifest.read(Files.writeString(directory.resolve("manifest.yaml"), text), Map.of("DAY", "$1"));
    }
}
