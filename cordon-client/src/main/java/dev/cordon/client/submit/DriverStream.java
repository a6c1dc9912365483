package dev.cordon.client.submit;

import java.io.IOException;
import java.io.OutputStream;
import java.util.function.Consumer;
import org.apache.hadoop.fs.Syncable;

/** A driver's stream to a cluster file. As on Hadoop, the end of the driver completes it. Thread-safe. */
final class DriverStream extends OutputStream implements Syncable {
    private final OutputStream file;
    private final Consumer<DriverStream> onClosed;
    private boolean isSynced;
    private boolean isClosed;

    DriverStream(OutputStream file, Consumer<DriverStream> onClosed) {
        this.file = file;
        this.onClosed = onClosed;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) throws IOException {
        if (isClosed) {
            throw new IOException("The stream is closed");
        }
        file.write(bytes, offset, length);
    }

    @Override
    public void hflush() {
        hsync();
    }

    @Override
    public synchronized void hsync() {
        isSynced = true;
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
}
