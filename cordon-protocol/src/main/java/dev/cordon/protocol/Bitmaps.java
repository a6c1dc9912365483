package dev.cordon.protocol;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.roaringbitmap.RoaringBitmap;

/** Sets of slices in the messages between trusted nodes. An unset field is the empty set. */
public final class Bitmaps {
    private Bitmaps() {}

    public static ByteString encode(RoaringBitmap bitmap) {
        bitmap.runOptimize();
        ByteBuffer bytes = ByteBuffer.allocate(bitmap.serializedSizeInBytes());
        bitmap.serialize(bytes);
        return ByteString.copyFrom(bytes.array());
    }

    public static RoaringBitmap decode(ByteString encoded) {
        RoaringBitmap bitmap = new RoaringBitmap();
        try {
            if (!encoded.isEmpty()) {
                bitmap.deserialize(encoded.asReadOnlyByteBuffer());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bitmap;
    }
}
