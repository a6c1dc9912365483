package dev.cordon.runtime.hadoop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class SubprocessGuardTest {
    private final List<String> events = new CopyOnWriteArrayList<>();
    private final JobExecution execution =
            new JobExecution(getClass().getClassLoader(), OutputStream.nullOutputStream());

    @TempDir(factory = ExternalDirectoryFactory.class)
    Path directory;

    /** This JVM's working and temporary directories count as the task's own. */
    static final class ExternalDirectoryFactory implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
                throws IOException {
            return Files.createTempDirectory(Path.of("/dev/shm"), "cordon");
        }
    }

    @BeforeEach
    void recordEvents() {
        execution.setExternalWriteListener(_ -> events.add("PERMIT"));
        execution.setFileChangeListener(
                change -> events.add(change.kind() + " " + directory.relativize(change.path())));
    }

    @ParameterizedTest
    @CsvSource({
        "echo row | sort | cat > /dev/null, ''",
        "echo row >> rows, PERMIT WRITE rows",
        "echo row 1<> rows, PERMIT WRITE rows",
        "echo row > $PWD/draft; mv draft rows, WRITE draft REMOVE draft WRITE rows",
        "mkdir spool; ln -s spool link; rm link; rmdir spool, CREATE_DIRECTORY spool WRITE link REMOVE link REMOVE spool"
    })
    void reportsChangesOutsideThePrivateDirectories(String script, String expectedEvents) throws Exception {
        assertThat(runScript(script)).isZero();

        assertThat(String.join(" ", events)).isEqualTo(expectedEvents);
    }

    @Test
    void reportsAConnection() throws Exception {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
            assertThat(runScript("echo row > /dev/tcp/127.0.0.1/" + server.getLocalPort()))
                    .isZero();
        }

        assertThat(events).containsExactly("PERMIT");
    }

    @Test
    void refusedWriteDoesNotHappen() {
        execution.setExternalWriteListener(_ -> {
            throw new IllegalStateException("The task has written before");
        });

        assertThatThrownBy(() -> runScript("echo row >> rows")).hasCauseInstanceOf(CancellationException.class);
        assertThat(directory).isEmptyDirectory();
    }

    /** Uses a new thread, since the filter cannot be removed. */
    private int runScript(String script) throws Exception {
        FutureTask<Integer> task = new FutureTask<>(() -> execution.call(() -> {
            LocalFileGuard.requireOwnDirectory("ProcessBuilder.start");
            return new ProcessBuilder("bash", "--norc", "-c", script)
                    .directory(directory.toFile())
                    .start()
                    .waitFor();
        }));
        new Thread(task).start();
        return task.get();
    }
}
