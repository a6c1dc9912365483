package dev.cordon.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.cordon.jvm.access.AccessAgent;
import java.io.IOException;
import java.net.URI;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TaskExitTest {
    private final List<String> events = new CopyOnWriteArrayList<>();

    @BeforeAll
    static void installAgent() {
        AccessAgent.install();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hooksPrecedeTheRollbackUnlessTheTaskIsCancelled(boolean isCancelled) throws SQLException {
        Connection connection = Reflection.newProxy(Connection.class, (_, method, _) -> {
            if (method.getReturnType() == void.class) {
                events.add(method.getName());
            }
            return method.getReturnType() == boolean.class ? false : null;
        });
        Driver driver = Reflection.newProxy(
                Driver.class, (_, method, _) -> method.getName().equals("connect") ? connection : null);
        Thread hook = new Thread(() -> events.add("hook"));
        DriverManager.registerDriver(driver);
        try (TaskExit _ = TaskExit.open(() -> events.add("added"), () -> isCancelled)) {
            assertThat(DriverManager.getConnection("jdbc:scripted")).isSameAs(connection);
            TaskExit.addJvmHook(hook, getClass());
        } finally {
            DriverManager.deregisterDriver(driver);
        }

        assertThat(String.join(" ", events))
                .isEqualTo(isCancelled ? "added rollback close" : "added hook rollback close");
        assertThat(Runtime.getRuntime().removeShutdownHook(hook)).isFalse();
    }

    @Test
    void scopeClosesANewInstanceOfAFileSystem() throws IOException {
        Configuration configuration = new Configuration();
        configuration.setClass("fs.remote.impl", RemoteFileSystem.class, FileSystem.class);
        RemoteFileSystem files;
        try (FileSystemScope _ = FileSystemScope.open()) {
            files = (RemoteFileSystem) FileSystem.newInstance(URI.create("remote:///"), configuration);
        }

        assertThat(files.isClosed).isTrue();
    }

    public static final class RemoteFileSystem extends RawLocalFileSystem {
        boolean isClosed;

        @Override
        public void close() throws IOException {
            isClosed = true;
            super.close();
        }
    }
}
