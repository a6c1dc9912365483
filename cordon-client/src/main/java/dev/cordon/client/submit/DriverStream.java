package dev.cordon.client.submit;

import dev.cordon.storage.hadoop.ClusterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.function.Consumer;
import org.apache.hadoop.fs.StreamCapabilities;
import org.apache.hadoop.fs.Syncable;
import org.apache.hadoop.fs.impl.StoreImplementationUtils;

/** A driver's stream to a cluster file. As on Hadoop, a sync is durable, and the end of the driver completes the file. Thread-safe. */
final class DriverStream extends OutputStream implements Syncable, StreamCapabilities {
    private final ClusterOutputStream file;
    private final Consumer<DriverStream> onClosed;
    private boolean isSynced;
    private boolean isClosed;

    DriverStream(ClusterOutputStream file, Consumer<DriverStream> onClosed) {
        this.file = file;
        this.onClosed = onClosed;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) throws IOException {
        checkOpen();
        file.write(bytes, offset, length);
    }

    @Override
    public void hflush() throws IOException {
        hsync();
    }

    @Override
    public synchronized void hsync() throws IOException {
        checkOpen();
        file.publishWrittenBytes();
        isSynced = true;
    }

    @Override
    public boolean hasCapability(String capability) {
        return StoreImplementationUtils.isProbeForSyncable(capability);
    }

    @Override
    public synchronized void close() throws IOException {
        if (!isClosed) {
            isClosed = true;
            onClosed.accept(this);
            file.close();
        }
    }

    /** A driver that has failed leaves a partial file only if it has synced it. */
    synchronized void closeAtExit(boolean hasSucceeded) throws IOException {
        if (hasSucceeded || isSynced) {
            close();
        }
        isClosed = true;
    }

    private void checkOpen() throws IOException {
        if (isClosed) {
            throw new IOException("The stream is closed");
        }
    }
}
