package dev.cordon.trusted.job;

import dev.cordon.storage.hadoop.ClusterOutputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import org.apache.hadoop.fs.StreamCapabilities;
import org.apache.hadoop.fs.Syncable;

/** A task's stream to a cluster file outside its output directory. What it syncs is kept or undone as a closed file is. */
final class SideFileStream extends BufferedOutputStream implements Syncable, StreamCapabilities {
    private final ClusterOutputStream file;
    private final FaultBarrier barrier;

    SideFileStream(ClusterOutputStream file, FaultBarrier barrier, int bufferBytes) {
        super(barrier.guardOutput(file), bufferBytes);
        this.file = file;
        this.barrier = barrier;
    }

    /** Formats call this for each record or footer, so it publishes only where a fault would keep the file. */
    @Override
    public void hflush() throws IOException {
        if (barrier.attempt().holdsWritePermit()) {
            hsync();
        } else {
            flush();
        }
    }

    @Override
    public void hsync() throws IOException {
        flush();
        barrier.run(file::publishWrittenBytes);
    }

    @Override
    public boolean hasCapability(String capability) {
        return HSYNC.equalsIgnoreCase(capability);
    }
}
