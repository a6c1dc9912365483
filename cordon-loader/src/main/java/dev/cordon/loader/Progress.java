package dev.cordon.loader;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/** Receives the share of the current phase that is done, and warnings, from any thread. */
public interface Progress {
    Progress NONE = new Progress() {
        @Override
        public void reportProgress(double fraction, String phase) {}

        @Override
        public void reportWarning(String message) {}
    };

    void reportProgress(double fraction, String phase);

    void reportWarning(String message);

    /** Returns a consumer of the byte counts that a pass over {@code sources} has read. */
    default LongConsumer startPass(String phase, List<Source> sources) {
        return startPass(
                phase, sources.stream().mapToLong(Source::estimatedBytes).sum());
    }

    default LongConsumer startPass(String phase, long expectedBytes) {
        double totalBytes = Math.max(1, expectedBytes);
        AtomicLong readBytes = new AtomicLong();
        return byteCount -> reportProgress(Math.min(1, readBytes.addAndGet(byteCount) / totalBytes), phase);
    }
}
