package dev.cordon.untrusted.leader;

import com.google.protobuf.ByteString;
import dev.cordon.protocol.link.AttemptCounts;
import dev.cordon.protocol.link.JobResultHeader;
import dev.cordon.protocol.link.LinkLimits;
import dev.cordon.protocol.link.ResultFrame;
import dev.cordon.protocol.link.ResultHeader;
import dev.cordon.protocol.transport.StreamSender;
import dev.cordon.protocol.untrusted.SanitizedMapResult;
import dev.cordon.protocol.untrusted.UntrustedTaskResult;
import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Holds finished results, and sends them oldest first as fast as the gateway reads. Not thread-safe. */
final class ResultQueue {
    private record QueuedResult(ResultHeader header, ByteString data) {}

    private static final class Stream {
        final StreamSender<ResultFrame> sender;
        ByteString unsentData = ByteString.EMPTY;

        Stream(StreamSender<ResultFrame> sender) {
            this.sender = sender;
        }
    }

    private final SequencedMap<Long, QueuedResult> queued = new LinkedHashMap<>();
    private final Deque<Stream> streams = new ArrayDeque<>();
    private long resultBytes;

    /** Payload bytes of all results that were sent or are queued. */
    long getResultBytes() {
        return resultBytes;
    }

    void addStream(StreamSender<ResultFrame> sender) {
        streams.add(new Stream(sender));
        sendFrames();
    }

    void addResult(int member, UntrustedTaskResult result, AttemptCounts attempts) {
        ResultHeader.Builder header = ResultHeader.newBuilder()
                .setTaskId(result.getTaskId())
                .setMemberIndex(member)
                .setAttempts(attempts);
        List<ByteString> parts = new ArrayList<>();
        for (SanitizedMapResult job : result.getResultsList()) {
            header.addJobs(JobResultHeader.newBuilder()
                    .setFailed(job.getFailed())
                    .setPartialBytes(job.getPartial().size())
                    .setResidueBytes(job.getResidue().size())
                    .setOversizeBytes(job.getOversizeBytes())
                    .addAllLostHolders(job.getLostHoldersList())
                    .setCpuMicros(job.getCpuMicros()));
            parts.add(job.getPartial());
            parts.add(job.getResidue());
        }
        ByteString data = ByteString.copyFrom(parts);
        queued.put(result.getTaskId(), new QueuedResult(header.build(), data));
        resultBytes += data.size();
        sendFrames();
    }

    /** Drops the task's result, unless its first frame has been sent. */
    void removeResult(long taskId) {
        QueuedResult result = queued.remove(taskId);
        if (result != null) {
            resultBytes -= result.data.size();
        }
    }

    /** Sends one frame on each stream in turn, until none is ready or has data. */
    void sendFrames() {
        for (int idleCount = 0; idleCount < streams.size(); ) {
            Stream stream = streams.removeFirst();
            streams.addLast(stream);
            ResultFrame frame = stream.sender.isReady() ? takeFrame(stream) : null;
            if (frame == null) {
                idleCount++;
            } else {
                idleCount = 0;
                stream.sender.send(frame);
            }
        }
    }

    void close(Status status) {
        streams.forEach(stream -> stream.sender.fail(status));
        streams.clear();
        queued.clear();
    }

    private @Nullable ResultFrame takeFrame(Stream stream) {
        ResultFrame.Builder frame = ResultFrame.newBuilder();
        if (stream.unsentData.isEmpty()) {
            if (queued.isEmpty()) {
                return null;
            }
            QueuedResult result = queued.pollFirstEntry().getValue();
            frame.setHeader(result.header);
            stream.unsentData = result.data;
        }
        int length = Math.min(LinkLimits.FRAME_DATA_BYTES, stream.unsentData.size());
        frame.setData(stream.unsentData.substring(0, length));
        stream.unsentData = stream.unsentData.substring(length);
        return frame.build();
    }
}
