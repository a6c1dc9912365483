package dev.cordon.client.submit;

import com.google.common.io.Files;
import dev.cordon.client.driver.ExternalAccesses;
import dev.cordon.client.driver.LocalFileListener;
import java.io.File;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Guards and records a call's local changes. An input is a file that existed before the call, and that it has read. Thread-safe. */
final class LocalInputs implements LocalFileListener {
    /** Precedes a local path in a call's record. */
    static final String PREFIX = "file:";
    /** The state of any local file that is not empty. */
    static final long VERSION = Long.MAX_VALUE;

    private final long startMillis = System.currentTimeMillis();
    private final Set<String> readTrees = ConcurrentHashMap.newKeySet();
    private final Set<String> uploadedTrees = ConcurrentHashMap.newKeySet();
    private final CallRecorder recorder;
    private final ConsumedInputGuard guard;
    private final ExternalAccesses external;

    LocalInputs(CallRecorder recorder, ConsumedInputGuard guard, ExternalAccesses external) {
        this.external = external;
        this.recorder = recorder;
        this.guard = guard;
    }

    private static String resolvePath(String path) {
        return Files.simplifyPath(new File(path).getAbsolutePath());
    }

    @Override
    public void beforeLocalChange(String path) throws IOException {
        guard.checkLocalChange(resolvePath(path));
        recorder.recordLocalChange(resolvePath(path));
    }

    @Override
    public void beforeLocalOverwrite(String path) throws IOException {
        beforeLocalChange(path);
        File file = new File(resolvePath(path));
        if (PathStates.isWithin(file.getPath(), uploadedTrees) && isEarlierFile(file)) {
            // A further call would replace the upload.
            recorder.recordLocalRemoval(file.getPath(), false);
        }
    }

    private boolean isEarlierFile(File file) {
        return file.isFile() && file.length() > 0 && file.lastModified() < startMillis;
    }

    @Override
    public void beforeLocalAppend(String path) {
        external.recordAppend(resolvePath(path));
    }

    @Override
    public void beforeLocalRead(String path, boolean isUpload) {
        readTrees.add(resolvePath(path));
        if (isUpload) {
            uploadedTrees.add(resolvePath(path));
        }
        File root = new File(resolvePath(path));
        for (File file : isUpload ? Files.fileTraverser().breadthFirst(root) : List.of(root)) {
            if (isEarlierFile(file)) {
                recorder.recordLocalInput(file.getPath());
            }
        }
    }

    @Override
    public void beforeLocalRemoval(String path) throws IOException {
        for (File file : Files.fileTraverser().breadthFirst(new File(resolvePath(path)))) {
            if (PathStates.isWithin(file.getPath(), readTrees) && isEarlierFile(file)) {
                recorder.recordLocalRemoval(file.getPath(), PathStates.isWithin(file.getPath(), uploadedTrees));
            }
        }
    }
}
