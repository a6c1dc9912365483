package dev.cordon.trusted.job;

import dev.cordon.protocol.task.FailureKind;
import dev.cordon.protocol.transport.Failures;
import dev.cordon.runtime.StorageException;
import dev.cordon.storage.ClusterInputStream;
import dev.cordon.trusted.TaskException;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.util.Set;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.ParentNotDirectoryException;
import org.apache.hadoop.fs.PathIOException;
import org.apache.hadoop.security.AccessControlException;
import org.apache.hadoop.util.functional.CallableRaisingIOE;
import org.apache.hadoop.util.functional.InvocationRaisingIOE;

/**
 * Aborts an attempt when a file operation fails for a reason that one healthy machine would not have. Job code often
 * catches an IOException and carries on, which would turn a network or disk fault into a wrong answer.
 */
record FaultBarrier(Attempt attempt) {
    private static final Set<Status.Code> CATALOG_REFUSALS =
            Set.of(Status.Code.INVALID_ARGUMENT, Status.Code.FAILED_PRECONDITION, Status.Code.PERMISSION_DENIED);

    <T> T call(CallableRaisingIOE<T> operation) throws IOException {
        try {
            return operation.apply();
        } catch (FileNotFoundException
                | FileAlreadyExistsException
                | ParentNotDirectoryException
                | PathIOException
                | AccessControlException
                | EOFException e) {
            throw e;
        } catch (IOException | UncheckedIOException | StorageException | StatusRuntimeException e) {
            Status status = Status.fromThrowable(e);
            boolean isJobError = (CATALOG_REFUSALS.contains(status.getCode()) && !Failures.advisesRetry(status))
                    || (e instanceof FileSystemException local && "File name too long".equals(local.getReason()));
            if (!isJobError) {
                attempt.abort(TaskException.classify(e, FailureKind.FAILURE_KIND_TRANSIENT));
            }
            throw e;
        } catch (RuntimeException e) {
            if (!TaskException.isJobFailure(e)) {
                attempt.abort(TaskException.classify(e, FailureKind.FAILURE_KIND_TRANSIENT));
            }
            throw e;
        }
    }

    void run(InvocationRaisingIOE operation) throws IOException {
        call(() -> {
            operation.apply();
            return operation;
        });
    }

    FSDataInputStream guardInput(FSDataInputStream input) {
        return new FSDataInputStream(new ClusterInputStream() {
            private boolean closed;

            @Override
            public int read() throws IOException {
                checkOpen(closed);
                return call(input::read);
            }

            @Override
            public int read(byte[] bytes, int offset, int length) throws IOException {
                checkOpen(closed);
                attempt.recordProgress();
                return call(() -> input.read(bytes, offset, length));
            }

            @Override
            public int available() throws IOException {
                return input.available();
            }

            @Override
            public long skip(long count) throws IOException {
                checkOpen(closed);
                return call(() -> input.skip(count));
            }

            @Override
            public void seek(long position) throws IOException {
                input.seek(position);
            }

            @Override
            public long getPos() throws IOException {
                return input.getPos();
            }

            @Override
            public boolean seekToNewSource(long position) {
                return false;
            }

            @Override
            public void close() throws IOException {
                closed = true;
                input.close();
            }
        });
    }

    OutputStream guardOutput(OutputStream output) {
        return new OutputStream() {
            private boolean closed;

            @Override
            public void write(int value) throws IOException {
                write(new byte[] {(byte) value}, 0, 1);
            }

            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                checkOpen(closed);
                if (!attempt.isCancelledPermitHolder()) {
                    attempt.recordProgress();
                }
                run(() -> output.write(bytes, offset, length));
            }

            @Override
            public void flush() throws IOException {
                if (!closed) {
                    run(output::flush);
                }
            }

            @Override
            public void close() throws IOException {
                closed = true;
                run(output::close);
            }
        };
    }

    /** Using a closed stream is the job's own error, and a retry would repeat it. */
    private static void checkOpen(boolean closed) throws IOException {
        if (closed) {
            throw new IOException("The stream is closed");
        }
    }
}
