package dev.cordon.client.submit;

import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import dev.cordon.protocol.run.StoredFile;
import dev.cordon.storage.StorageClient;
import dev.cordon.storage.hadoop.AccessListener;
import dev.cordon.storage.hadoop.CordonFileSystem;
import java.io.IOException;
import java.time.Duration;

/** Uploads files before their run exists, to the paths at which its drivers would store them. It writes each again, which repairs one that was overwritten. */
public final class StoredFileUploader {
    private final ContentUploader uploader;

    public StoredFileUploader(StorageClient storage) throws IOException {
        uploader = new ContentUploader(
                CordonFileSystem.create(storage, AccessListener.NONE), storage.catalog(), Duration.ZERO);
    }

    public StoredFile uploadJar(ByteSource content) throws IOException {
        return describeUpload(uploader.uploadJar(content, ""), content);
    }

    /** What {@link #uploadJar} returns, without the upload. */
    public static StoredFile describeJar(ByteSource content) throws IOException {
        return describeUpload(ContentUploader.computeJarPath(content), content);
    }

    /** The stored path ends with {@code suffix}, which is an absolute path. */
    public StoredFile uploadFile(String suffix, ByteSource content) throws IOException {
        return describeUpload(uploader.uploadFile(suffix, content), content);
    }

    private static StoredFile describeUpload(String path, ByteSource content) throws IOException {
        return StoredFile.newBuilder()
                .setPath(path)
                .setSha256(content.hash(Hashing.sha256()).toString())
                .build();
    }
}
