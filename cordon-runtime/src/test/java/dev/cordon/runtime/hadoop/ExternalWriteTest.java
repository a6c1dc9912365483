package dev.cordon.runtime.hadoop;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.cordon.analysis.JobCode;
import java.io.InputStream;
import java.io.OutputStream;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExternalWriteTest {
    /** Job code. */
    public static final class Statements {
        private Statements() {}

        public static void runStatement(Connection connection, String sql) throws SQLException {
            connection.createStatement().execute(sql);
            connection.prepareStatement(sql).execute();
            connection.createStatement().executeQuery(sql);
            connection
                    .prepareStatement(sql, ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_READ_ONLY)
                    .executeQuery();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "/* rates */ SELECT * FROM rates, 0",
        "set search_path to billing, 0",
        "select id from rates for update, 0",
        "{call refresh_rates()}, 2",
        "select * into copy from rates, 2",
        "insert into rates values (1) returning id, 4",
        "with moved as (update rates r set id = 1 returning id) select * from moved, 4",
        "select 1; delete from rates, 4"
    })
    void statementIsAWriteByItsText(String sql, int expectedWriteCount) throws Exception {
        Connection connection = Reflection.newProxy(
                Connection.class,
                (_, _, _) -> Reflection.newProxy(
                        PreparedStatement.class,
                        (_, method, _) -> method.getName().equals("execute") ? (Object) true : null));
        List<String> writes = new ArrayList<>();
        String name = Statements.class.getName().replace('.', '/');
        try (InputStream bytecode = Statements.class.getResourceAsStream("/" + name + ".class");
                JobClassLoader loader =
                        JobClassLoaders.createLoader(new JobCode(Map.of(name, bytecode.readAllBytes()), List.of()))) {
            JobExecution execution = new JobExecution(loader, OutputStream.nullOutputStream());
            execution.setExternalWriteListener(writes::add);
            execution.call(() -> loader.loadClass(Statements.class.getName())
                    .getMethod("runStatement", Connection.class, String.class)
                    .invoke(null, connection, sql));
        }
        assertThat(writes).hasSize(expectedWriteCount);
    }
}
