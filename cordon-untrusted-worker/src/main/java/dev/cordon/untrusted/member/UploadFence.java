package dev.cordon.untrusted.member;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Keeps the cancelled uploads of one epoch off the disk. Thread-safe. */
final class UploadFence {
    interface Write {
        void run() throws IOException;
    }

    private final Set<Long> cancelledNumbers = new HashSet<>();
    private final Map<Long, CompletableFuture<Void>> writesByNumber = new HashMap<>();

    /** Returns false, and does not run {@code write}, if the upload is cancelled. */
    boolean writeUnlessCancelled(long uploadNumber, Write write) throws IOException {
        CompletableFuture<Void> completion = new CompletableFuture<>();
        synchronized (this) {
            if (cancelledNumbers.contains(uploadNumber)) {
                return false;
            }
            writesByNumber.put(uploadNumber, completion);
        }
        try {
            write.run();
            return true;
        } finally {
            synchronized (this) {
                writesByNumber.remove(uploadNumber);
            }
            completion.complete(null);
        }
    }

    /** Runs {@code onCancelled} when no write of the upload is running. None starts afterwards. */
    synchronized void cancelUpload(long uploadNumber, Runnable onCancelled) {
        cancelledNumbers.add(uploadNumber);
        var unused = writesByNumber
                .getOrDefault(uploadNumber, CompletableFuture.completedFuture(null))
                .thenRun(onCancelled);
    }
}
