package dev.cordon.storage.hadoop;

import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.storage.BlobOutputStream;
import java.io.FileNotFoundException;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The stream of a cluster file, which it publishes when it is closed. Its writer may rename or delete the file before that. */
public final class ClusterOutputStream extends FilterOutputStream {
    private final CordonFileSystem fileSystem;
    private final BlobOutputStream blobs;
    private final PendingFiles pending;
    private final String creator;
    /** What {@link #publishWrittenBytes} has published last. */
    private @Nullable FileEntry syncedFile;

    private boolean isClosed;

    ClusterOutputStream(CordonFileSystem fileSystem, BlobOutputStream blobs, PendingFiles pending, String creator) {
        super(blobs);
        this.fileSystem = fileSystem;
        this.blobs = blobs;
        this.pending = pending;
        this.creator = creator;
    }

    @Override
    public void write(byte[] source, int offset, int length) throws IOException {
        blobs.write(source, offset, length);
    }

    /** Publishes the bytes so far as a version of the file, and leaves the stream open. */
    public synchronized void publishWrittenBytes() throws IOException {
        if (!(pending.findTarget(blobs) instanceof PendingFiles.Target target)) {
            throw new FileNotFoundException("The stream is closed, or its writer has deleted or replaced its file");
        }
        FileEntry file = blobs.storeWrittenBytes(target.path());
        if (syncedFile == null || syncedFile.getLength() != file.getLength()) {
            publishVersion(file, target, true);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        if (!isClosed) {
            isClosed = true;
            try (blobs) {
                if (pending.removeStream(blobs) instanceof PendingFiles.Target target) {
                    publishVersion(blobs.finishFile(target.path()), target, false);
                }
            }
        }
    }

    /** As on HDFS, only the first sync and the close set the file's time, and a writer whose file another has taken fails. */
    private void publishVersion(FileEntry content, PendingFiles.Target target, boolean isSync) throws IOException {
        FileEntry.Builder file = content.toBuilder().setCreator(creator).setAttributes(target.attributes());
        if (syncedFile instanceof FileEntry previous) {
            FileEntry current = fileSystem.lookUpFile(target.path());
            if (!listBlobIds(current).equals(listBlobIds(previous))) {
                throw new IOException("Another writer has replaced " + target.path() + " since its last sync");
            }
            if (isSync) {
                file.getAttributesBuilder().setModifiedMillis(current.getModifiedMillis());
            }
            file.setFirstSyncedVersion(TreeSnapshot.getBaseVersion(current));
            fileSystem.replaceVersion(file.build(), current.getVersion());
        } else {
            fileSystem.publishFile(file.build(), target.overwrite());
        }
        syncedFile = content;
    }

    private static List<String> listBlobIds(FileEntry file) {
        return file.getBlocksList().stream().map(Block::getBlobId).toList();
    }
}
