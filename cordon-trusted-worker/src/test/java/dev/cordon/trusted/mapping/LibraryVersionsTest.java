package dev.cordon.trusted.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.analysis.JobCode;
import dev.cordon.analysis.rewrite.RewriteCheck;
import dev.cordon.runtime.map.LibraryStandIns;
import dev.cordon.trusted.mapping.TestTable.Irregularity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares each version of a parser library that has a stand-in with that stand-in. */
class LibraryVersionsTest {
    private static final List<TestTable> TABLES = new ArrayList<>();

    @BeforeAll
    static void createTables(@TempDir Path directory) throws IOException {
        for (Irregularity irregularity : Irregularity.values()) {
            TABLES.add(TestTable.create(directory, new Random(irregularity.ordinal()), 60, EnumSet.of(irregularity)));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "commons-csv-1.10.0, CommonsCsv",
        "commons-csv-1.11.0, CommonsCsv",
        "commons-csv-1.12.0, CommonsCsv",
        "commons-csv-1.13.0, CommonsCsv",
        "commons-csv-1.14.0, CommonsCsv",
        "opencsv-5.5.2, OpenCsv",
        "opencsv-5.7.1, OpenCsv",
        "opencsv-5.9, OpenCsv",
        "opencsv-5.12.0, OpenCsv"
    })
    void listedVersionEqualsItsStandIn(String library, String prefix) throws IOException {
        List<MapperCase> cases = selectCases("parsers.txt", prefix);
        JobCode code = bundleLibrary(library, cases);
        for (MapperCase mapper : cases) {
            assertThat(RewriteCheck.findRefusalReason(LibraryStandIns.replaceLibraries(code), mapper.name(), null))
                    .isEmpty();
            BlockRunner runner = new BlockRunner(code, mapper);
            TABLES.forEach(table -> runner.assertExact(table, mapper.name()));
            assertThat(runner.rowsMappedUntrusted > 0)
                    .as("%s maps outside", mapper)
                    .isEqualTo(!mapper.has("deferred"));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "commons-csv-1.9.0, parsers.txt, CommonsCsvEnumName",
        "opencsv-4.6, parsers.txt, OpenCsvParser",
        "gson-2.8.9, json.txt, Gson"
    })
    void otherVersionRunsUnmodified(String library, String resourceName, String prefix) throws IOException {
        List<MapperCase> cases = selectCases(resourceName, prefix).subList(0, 1);
        JobCode code = LibraryStandIns.replaceLibraries(bundleLibrary(library, cases));
        assertThat(RewriteCheck.findRefusalReason(code, cases.getFirst().name(), null))
                .hasValueSatisfying(reason -> assertThat(reason.getMessage()).contains("its own version of a library"));
    }

    private static List<MapperCase> selectCases(String resourceName, String prefix) {
        List<MapperCase> cases = MapperCase.readCases(resourceName).stream()
                .filter(mapper -> mapper.name().startsWith(prefix))
                .toList();
        assertThat(cases).isNotEmpty();
        return cases;
    }

    private static JobCode bundleLibrary(String library, List<MapperCase> cases) throws IOException {
        return JobCode.readJars(List.of(Path.of("target/parser-libraries", library + ".jar")), true)
                .replaceClasses(MapperCompiler.compileClasses(cases, 25));
    }
}
