package dev.cordon.tests.nightly;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;

/** Reaches a driver through {@code -libjars}, and reads a local file. */
public final class RatePlugin implements Callable<String> {
    @Override
    public String call() throws IOException {
        return Files.readString(Path.of("plugin-rate"));
    }
}
