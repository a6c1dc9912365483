package dev.cordon.loader.typed;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A seekable file for a format's library. It records a failure to read, which a library reports as it reports damage:
 * only damage is permanent. Libraries close their streams at will, so only {@link #closeFile} has an effect.
 */
public final class FileInput extends FSInputStream {
    private final PositionedReader reader;
    private final Closeable file;
    private final long fileLength;
    private long position;
    private volatile @Nullable IOException failure;

    private interface PositionedReader {
        int read(long position, byte[] target, int offset, int length) throws IOException;
    }

    private FileInput(PositionedReader reader, Closeable file, long fileLength) {
        this.reader = reader;
        this.file = file;
        this.fileLength = fileLength;
    }

    public static FileInput open(Path path) throws IOException {
        FileChannel channel = FileChannel.open(path);
        return create(channel, channel);
    }

    /** Never closes {@code channel}, which several inputs can share. */
    public static FileInput share(FileChannel channel) throws IOException {
        return create(channel, () -> {});
    }

    private static FileInput create(FileChannel channel, Closeable file) throws IOException {
        return new FileInput(
                (position, target, offset, length) -> channel.read(ByteBuffer.wrap(target, offset, length), position),
                file,
                channel.size());
    }

    /** Takes ownership of {@code input}. */
    public static FileInput wrap(FSDataInputStream input, long fileLength) {
        return new FileInput(
                (position, target, offset, length) -> {
                    input.seek(position);
                    return input.read(target, offset, length);
                },
                input,
                fileLength);
    }

    long getLength() {
        return fileLength;
    }

    @Override
    public long getPos() {
        return position;
    }

    @Override
    public void seek(long target) {
        position = target;
    }

    @Override
    public boolean seekToNewSource(long target) {
        return false;
    }

    @Override
    public int read() throws IOException {
        byte[] value = new byte[1];
        return read(value, 0, 1) < 0 ? -1 : value[0] & 0xFF;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        // Damaged metadata causes a position outside the file, so that is no failure to read.
        if (length == 0 || position < 0 || position >= fileLength) {
            return length == 0 ? 0 : -1;
        }
        try {
            int count = reader.read(position, target, offset, (int) Math.min(length, fileLength - position));
            if (count < 0) {
                throw new EOFException("The file ended at byte " + position + " of " + fileLength);
            }
            position += count;
            return count;
        } catch (IOException | RuntimeException e) {
            failure = e instanceof IOException cause ? cause : new IOException(e);
            throw e;
        }
    }

    void throwIfReadFailed() throws IOException {
        if (failure instanceof IOException recorded) {
            throw recorded;
        }
    }

    void closeFile() throws IOException {
        file.close();
    }
}
