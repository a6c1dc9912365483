package dev.cordon.trusted.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.cordon.runtime.sample.SampleCatalog;
import dev.cordon.runtime.sample.SampleInput;
import dev.cordon.runtime.sample.SanitizedSamples;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A worker only logs a failed warm-up, so nothing else would show one. */
class TrustedSamplesTest {
    @Test
    void offloadsEverySampleJobExceptTheSensitiveFilterAndTheMapperWithState(@TempDir Path directory) throws Exception {
        for (SampleInput input : SampleCatalog.listInputs()) {
            assertThat(new TrustedSamples(input, directory).runJobs(() -> {}))
                    .as(input.name())
                    .isEqualTo(input.jobs().size() - (input.name().endsWith(".csv") ? 1 : 0));
        }
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void untrustedWorkerMapsEverySampleJob() {
        assertThatNoException().isThrownBy(() -> SanitizedSamples.runJobs(1, () -> {}));
    }
}
