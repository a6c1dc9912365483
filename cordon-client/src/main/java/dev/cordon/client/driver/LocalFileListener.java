package dev.cordon.client.driver;

import java.io.IOException;

/** Is told of the calls by which a driver's own classes use local files. */
public interface LocalFileListener {
    /** Precedes the driver's deletion, move or replacement of the local file or directory {@code path}, and throws to prevent it. */
    void beforeLocalChange(String path) throws IOException;

    /** As {@link #beforeLocalChange}, for a call that may discard the content of {@code path} and keep the file. */
    void beforeLocalOverwrite(String path) throws IOException;

    /** Precedes an append to the local file {@code path}, and throws to prevent it. */
    void beforeLocalAppend(String path);

    /** Precedes a read of the local {@code path}; with {@code isUpload}, a copy to the cluster by Hadoop. */
    void beforeLocalRead(String path, boolean isUpload);

    /** Precedes the deletion or the move of the local {@code path}. */
    void beforeLocalRemoval(String path) throws IOException;
}
