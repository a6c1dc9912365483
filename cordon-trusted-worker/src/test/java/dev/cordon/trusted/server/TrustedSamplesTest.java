package dev.cordon.trusted.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.cordon.runtime.sample.SampleCatalog;
import dev.cordon.runtime.sample.SanitizedSamples;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A worker only logs a failed warm-up, so nothing else would show one. */
class TrustedSamplesTest {
    @Test
    void offloadsEverySampleJobExceptTheSensitiveFilter(@TempDir Path directory) throws Exception {
        assertThat(new TrustedSamples(directory).runJobs(() -> {}))
                .isEqualTo(SampleCatalog.listJobs().size() - 1);
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void untrustedWorkerMapsEverySampleJob() {
        assertThatNoException().isThrownBy(() -> SanitizedSamples.runJobs(1, () -> {}));
    }
}
