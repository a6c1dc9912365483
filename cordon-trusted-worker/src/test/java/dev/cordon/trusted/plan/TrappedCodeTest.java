package dev.cordon.trusted.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.task.JobPlan;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrappedCodeTest {
    /** A class that a trap has left uninitialized gives a NoClassDefFoundError in later tasks of its loader. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            '' | false
            catch (Throwable e) {} | true
            catch (LinkageError e) { throw new IOException(e); } | true
            catch (Error e) { if (context == null) { throw e; } } | true
            """)
    void mapperGetsItsOwnLoaderIfAHandlerBesideAResourceMayCatchThatError(
            String handler, boolean expected, @TempDir Path directory) throws Exception {
        JobPlan plan = new SourceJob(directory)
                .addFile("/visits", "{format: csv, default: public}", "ward\n" + "ICU\n".repeat(30))
                .addMapper(
                        "/visits",
                        "static class Limits { static final int CORES = Runtime.getRuntime().availableProcessors(); }"
                                + "protected void setup(Context context) throws IOException { try (var reader = new StringReader(\"a\")) { reader.read(); } "
                                + handler + "}",
                        "if (fields[0].length() == 4) { count(context, \"c\" + Limits.CORES); }")
                .plan();

        assertThat(plan.getMapperTraits().getDeterministic())
                .as("%s", plan.getExplanation())
                .isTrue();
        assertThat(plan.getMapperTraits().getSurvivesDeferral()).isEqualTo(!expected);
    }
}
