package dev.cordon.protocol.records;

import com.google.common.hash.Hashing;
import com.google.protobuf.MessageLite;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The format of record files, in big-endian 32-bit integers:
 *
 * <pre>
 * file   = magic "CGWR", version 1, record...
 * record = length, CRC-32C of the length, CRC-32C of the message, Protocol Buffers message
 * </pre>
 *
 * A crash may leave a file truncated or zeroed from any byte on; a reader ends before the record that holds that byte.
 */
public final class RecordFile {
    private static final int MAGIC = 0x43475752;
    private static final int VERSION = 1;
    private static final int RECORD_HEADER_BYTES = 3 * Integer.BYTES;

    private RecordFile() {}

    public static byte[] encodeHeader() {
        return ByteBuffer.allocate(2 * Integer.BYTES)
                .putInt(MAGIC)
                .putInt(VERSION)
                .array();
    }

    public static byte[] encodeRecord(MessageLite message) {
        byte[] bytes = message.toByteArray();
        return ByteBuffer.allocate(RECORD_HEADER_BYTES + bytes.length)
                .putInt(bytes.length)
                .putInt(Hashing.crc32c().hashInt(bytes.length).asInt())
                .putInt(Hashing.crc32c().hashBytes(bytes).asInt())
                .put(bytes)
                .array();
    }

    public static final class Reader implements Closeable {
        private final Path file;
        private final DataInputStream input;
        private long offset;

        public Reader(Path file) throws IOException {
            this.file = file;
            this.input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)));
        }

        /** Returns the next message, or null at the end of the file. */
        public byte @Nullable [] readRecord() throws IOException {
            try {
                if (offset == 0) {
                    int magic = input.readInt();
                    int version = input.readInt();
                    if (magic != MAGIC || version != VERSION) {
                        checkTornEnd(version, "is not a record file of version " + VERSION);
                        return null;
                    }
                    offset = 2 * Integer.BYTES;
                }
                int length = input.readInt();
                int lengthChecksum = input.readInt();
                if (Hashing.crc32c().hashInt(length).asInt() != lengthChecksum) {
                    checkTornRecord(lengthChecksum);
                    return null;
                }
                int checksum = input.readInt();
                byte[] bytes = new byte[length];
                input.readFully(bytes);
                if (Hashing.crc32c().hashBytes(bytes).asInt() != checksum) {
                    checkTornRecord(length == 0 ? checksum : bytes[length - 1]);
                    return null;
                }
                offset += RECORD_HEADER_BYTES + length;
                return bytes;
            } catch (EOFException e) {
                return null;
            }
        }

        @Override
        public void close() throws IOException {
            input.close();
        }

        private boolean isRestZero() throws IOException {
            int next = input.read();
            while (next == 0) {
                next = input.read();
            }
            return next < 0;
        }

        private void checkTornRecord(int lastValue) throws IOException {
            checkTornEnd(lastValue, "is damaged: the record at offset " + offset + " fails its checksum");
        }

        /** Throws unless the file is zero from the low byte of {@code lastValue}, which was read last, to its end. */
        private void checkTornEnd(int lastValue, String problem) throws IOException {
            if ((byte) lastValue != 0 || !isRestZero()) {
                throw new IOException(file + " " + problem);
            }
        }
    }
}
