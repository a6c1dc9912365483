package dev.cordon.format;

import java.lang.foreign.MemorySegment;

/** A range of a block's bytes. Slicing reads nothing, so {@code source} is asked only for the frames that are decoded. */
public record StoredBytes(Source source, long offset, long length) {
    /** The bytes of a whole block. */
    public interface Source {
        MemorySegment read(long offset, long length);
    }

    public static StoredBytes of(MemorySegment bytes) {
        return new StoredBytes(bytes::asSlice, 0, bytes.byteSize());
    }

    public StoredBytes slice(long sliceOffset, long sliceLength) {
        CorruptBlockException.check(
                sliceOffset >= 0 && sliceLength >= 0 && sliceLength <= length - sliceOffset,
                "a section exceeds its container");
        return new StoredBytes(source, offset + sliceOffset, sliceLength);
    }

    public MemorySegment read() {
        return source.read(offset, length);
    }
}
