package dev.cordon.analysis.mapper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.analysis.JobCode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Mappers that read the clock or randomness. */
class ObservationsTest {
    private static final String TEXT = "org.apache.hadoop.io.Text";
    private static final MapperAnalyzer.Subject MAPPER = new MapperAnalyzer.Subject("M0", TEXT, TEXT, false);

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "UUID.randomUUID().toString(), false",
        "Long.toString(System.nanoTime()), false",
        "String.valueOf(1), true"
    })
    void lazyValueIsStateIfItObservesTheProcess(String expression, boolean isIndependent) throws IOException {
        JobCode code = compile("String tag; ## emit(context, tag); ## if (tag == null) tag = " + expression + ";");
        MapperAnalysis unmodified = new MapperAnalyzer(code).analyzeMapper(MAPPER);
        JobCode deferring = code.replaceClasses(
                TrapRewriter.rewriteClasses(code, unmodified.unprovenInstructions(), new ArrayList<>()));
        MapperAnalysis analysis = new MapperAnalyzer(deferring).analyzeMapper(MAPPER);
        assertThat(analysis.traits().getDeterministic()).isTrue();
        assertThat(analysis.traits().getIndependent()).isEqualTo(isIndependent);
    }

    @Test
    void twoDigitYearInASettingReadsTheClock() throws IOException {
        MapperAnalyzer analyzer = new MapperAnalyzer(compile(
                "DateFormat d; protected void setup(Context c) { d = new SimpleDateFormat(c.getConfiguration().get(\"pattern\")); }"
                        + " ## emit(context, d.parse(f[0]).getTime());"));
        assertThat(analyzer.analyzeMapper(MAPPER, _ -> "MM/dd/yyyy").isMappableByBlock())
                .isTrue();
        assertThat(analyzer.analyzeMapper(MAPPER, _ -> "MM/dd/yy").unprovenInstructions())
                .singleElement()
                .matches(TrapRewriter.Target::isObservation);
    }

    private JobCode compile(String mapper) throws IOException {
        return MapperSources.compile(List.of(mapper), 25, directory);
    }
}
