package dev.cordon.client.driver;

import dev.cordon.reference.ReferenceFileSystem;
import dev.cordon.reference.ReferenceSettings;
import java.io.Closeable;
import java.io.IOException;
import java.util.Map;
import org.apache.hadoop.io.IOUtils;

/** One call of a driver on the reference, which runs the driver's tasks in the same JVM. */
final class ReferenceScope implements DriverScope {
    private static final long INITIAL_HEAP_BYTES = 256L << 20;

    private final Closeable openFiles = ReferenceFileSystem.startProcessScope();

    private record ReferenceFactory() implements Factory {
        @Override
        public DriverScope openScope(Driver driver, CommandChannel command) {
            return new ReferenceScope();
        }
    }

    static DriverResult runDriver(Driver driver) throws InterruptedException {
        if (SharingProof.findObstacle(driver, true).isEmpty()) {
            ReferenceScope scope = new ReferenceScope();
            return scope.finish(driver.run(scope));
        }
        try {
            return DriverProcess.runDriver(driver, new ReferenceFactory(), new Object(), INITIAL_HEAP_BYTES);
        } catch (IOException e) {
            return DriverResult.fromException(e);
        }
    }

    @Override
    public Map<String, String> getSiteSettings() {
        return ReferenceSettings.getSettings();
    }

    @Override
    public DriverResult finish(DriverResult driverResult) {
        try {
            openFiles.close();
            return driverResult;
        } catch (IOException e) {
            return DriverResult.fromException(e);
        }
    }

    @Override
    public void interrupt() {
        IOUtils.closeStream(openFiles);
    }
}
