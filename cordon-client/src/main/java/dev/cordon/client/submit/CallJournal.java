package dev.cordon.client.submit;

import dev.cordon.protocol.run.DriverCall;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RemoteIterator;

/** The {@link DriverCall} records of one run, each in a cluster file. Thread-safe. */
final class CallJournal {
    private final FileSystem files;
    private final Path directory;
    private final boolean isResume;
    /** Only a resume reads records, so a new run keeps none in memory. */
    private final Map<Long, List<DriverCall>> recordsByCallId = new HashMap<>();

    private boolean isLoaded;
    private long lastSequence;

    CallJournal(FileSystem files, RunOptions options) {
        this.files = files;
        directory = new Path(RunOptions.RUNS_DIRECTORY + "/" + options.runId(), "calls");
        isResume = options.mode() == RunOptions.Mode.RESUME;
    }

    /** One merged record for each call, latest first. The command must own the run, so that no other adds records. */
    synchronized List<DriverCall> listCalls() throws IOException {
        if (isResume && !isLoaded) {
            loadRecords();
            isLoaded = true;
        }
        return recordsByCallId.values().stream()
                .map(CallJournal::mergeRecords)
                .sorted(Comparator.comparingLong(DriverCall::getSequence).reversed())
                .toList();
    }

    private static DriverCall mergeRecords(List<DriverCall> records) {
        return records.stream().filter(DriverCall::getEnded).findAny().orElseGet(() -> {
            DriverCall.Builder merged = DriverCall.newBuilder();
            records.stream()
                    .sorted(Comparator.comparingLong(DriverCall::getSequence))
                    .forEach(merged::mergeFrom);
            return merged.build();
        });
    }

    private void loadRecords() throws IOException {
        RemoteIterator<LocatedFileStatus> statuses;
        try {
            statuses = files.listFiles(directory, true);
        } catch (FileNotFoundException e) {
            return;
        }
        while (statuses.hasNext()) {
            try (InputStream input = files.open(statuses.next().getPath())) {
                addRecord(DriverCall.parseFrom(input));
            }
        }
    }

    private synchronized void addRecord(DriverCall record) {
        lastSequence = Math.max(lastSequence, record.getSequence());
        recordsByCallId
                .computeIfAbsent(record.getCallId(), _ -> new ArrayList<>())
                .add(record);
    }

    /** In a resume, {@link #listCalls} must precede this. */
    synchronized long createSequence() {
        return ++lastSequence;
    }

    void writeRecord(DriverCall.Builder builder) throws IOException {
        DriverCall record = builder.setSequence(createSequence()).build();
        Path path = record.getEnded()
                ? new Path(directory, Long.toString(record.getCallId()))
                : new Path(getPartialDirectory(record.getCallId()), Long.toString(record.getSequence()));
        try (OutputStream output = files.create(path)) {
            record.writeTo(output);
        }
        if (isResume) {
            addRecord(record);
        }
    }

    void deletePartialRecords(long callId) throws IOException {
        files.delete(getPartialDirectory(callId), true);
    }

    private Path getPartialDirectory(long callId) {
        return new Path(directory, callId + ".partial");
    }
}
