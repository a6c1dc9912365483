package dev.cordon.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.InternalMetadata;
import io.grpc.InternalStatus;
import io.grpc.Metadata;
import io.grpc.Status;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatusDescriptionsTest {
    @ParameterizedTest
    @ValueSource(strings = {"a", "%", "é", "病", "😀", "\n"})
    void longDescriptionFitsInATrailerAndKeepsItsEnds(String unit) {
        Status status = StatusDescriptions.shorten(
                Status.NOT_FOUND.withDescription("/start" + unit.repeat(10_000) + " does not exist"));
        Metadata trailers = new Metadata();
        trailers.put(InternalStatus.MESSAGE_KEY, status.getDescription());

        assertThat(InternalMetadata.serialize(trailers)[1]).hasSizeLessThan(7000);
        assertThat(status.getDescription()).startsWith("/start").endsWith(" does not exist");
    }

    @Test
    void shortDescriptionIsUnchanged() {
        Status status = Status.NOT_FOUND.withDescription("x".repeat(5000));

        assertThat(StatusDescriptions.shorten(status)).isSameAs(status);
    }
}
