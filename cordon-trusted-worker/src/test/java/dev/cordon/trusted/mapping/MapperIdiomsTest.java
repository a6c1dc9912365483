package dev.cordon.trusted.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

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
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Compares each mapper of the resources with its unmodified run, on regular and irregular tables. */
class MapperIdiomsTest {
    private static final List<TestTable> IRREGULAR_TABLES = new ArrayList<>();
    private static final List<TestTable> IRREGULAR_JSON_TABLES = new ArrayList<>();
    private static final List<TestTable> IRREGULAR_NESTED_TABLES = new ArrayList<>();
    private static TestTable nestedTable;
    private static TestTable regularTable;
    private static TestTable quotedTable;
    private static TestTable doubledQuotesTable;
    private static TestTable optionalTable;
    private static TestTable jsonTable;

    @BeforeAll
    static void createTables(@TempDir Path directory) throws IOException {
        regularTable = TestTable.createRegular(directory);
        quotedTable = TestTable.create(directory, new Random(1), 600, EnumSet.of(Irregularity.QUOTED_SENSITIVE_FIELDS));
        optionalTable =
                TestTable.create(directory, new Random(1), 600, EnumSet.of(Irregularity.EMPTY_SENSITIVE_FIELDS));
        doubledQuotesTable =
                TestTable.create(directory, new Random(1), 600, EnumSet.of(Irregularity.QUOTED_DELIMITERS));
        jsonTable = TestTable.create(directory, new Random(1), 599, Set.of(), true);
        nestedTable = NestedTables.create(directory, 1, 600, 0);
        for (int seed = 0; seed < 8; seed++) {
            IRREGULAR_NESTED_TABLES.add(NestedTables.create(directory, seed, 120, seed < 5 ? 2 : 15));
        }
        for (Irregularity irregularity : Irregularity.values()) {
            Random random = new Random(irregularity.ordinal());
            IRREGULAR_TABLES.add(TestTable.create(directory, random, 80, EnumSet.of(irregularity)));
            IRREGULAR_JSON_TABLES.add(TestTable.create(directory, random, 80, EnumSet.of(irregularity), true));
        }
    }

    @TestFactory
    Stream<DynamicTest> idiomsAreExactAndMapOutside() {
        return createTests("idioms.txt", 8, 17, 25);
    }

    @TestFactory
    Stream<DynamicTest> placeholdersNeverEscape() {
        return createTests("escapes.txt", 8, 25);
    }

    @TestFactory
    Stream<DynamicTest> containersHoldWithheldFields() {
        return createTests("containers.txt", 8, 25);
    }

    @TestFactory
    Stream<DynamicTest> parsersReadWithheldLines() {
        return createTests("parsers.txt", 8, 25);
    }

    @TestFactory
    Stream<DynamicTest> bundledCommonsCsvMapsOutside() {
        List<MapperCase> cases = MapperCase.readCases("parsers.txt").stream()
                .filter(mapper -> mapper.name().startsWith("CommonsCsv"))
                .toList();
        JobCode code = MapperCompiler.bundleCommonsCsv(MapperCompiler.compile(cases, 25));
        return cases.stream().map(mapper -> dynamicTest(mapper.name(), () -> checkCase(code, mapper, 25)));
    }

    @TestFactory
    Stream<DynamicTest> parsersReadWithheldMembers() {
        return createTests("json.txt", 8, 25);
    }

    @TestFactory
    Stream<DynamicTest> parsersReadNestedMembers() {
        return createTests("nested.txt", 8, 25);
    }

    @TestFactory
    Stream<DynamicTest> keysAndRemaindersReadColumns() {
        return createTests("keyed.txt", 25);
    }

    @TestFactory
    Stream<DynamicTest> aliasesNameColumnsAndFilterRows() {
        return createTests("aliases.txt", 8, 25);
    }

    @TestFactory
    Stream<DynamicTest> rowMappersEqualTheRecordReader() {
        return createTests("rows.txt", 25);
    }

    @TestFactory
    Stream<DynamicTest> expressionsAreExact() {
        List<MapperCase> cases = MapperCase.readCases("expressions.txt");
        return IntStream.of(8, 25).boxed().flatMap(release -> {
            JobCode code = MapperCompiler.compile(cases, release);
            return cases.stream()
                    .map(mapper -> dynamicTest(mapper + " on Java " + release, () -> checkExactness(code, mapper)));
        });
    }

    private static void checkExactness(JobCode code, MapperCase mapper) {
        BlockRunner runner = new BlockRunner(code, mapper);
        assertThat(runner.assertExact(regularTable, mapper.name()).failure().isEmpty())
                .isEqualTo(!mapper.has("fails"));
        for (TestTable table : IRREGULAR_TABLES) {
            new BlockRunner(code, mapper).assertExact(table, mapper.name());
        }
    }

    private static Stream<DynamicTest> createTests(String resourceName, int... releases) {
        return IntStream.of(releases).boxed().flatMap(release -> {
            List<MapperCase> cases = MapperCase.readCases(resourceName).stream()
                    .filter(mapper -> mapper.getMinimumRelease() <= release)
                    .toList();
            JobCode code = MapperCompiler.compile(cases, release);
            return cases.stream()
                    .map(mapper -> dynamicTest(mapper + " on Java " + release, () -> checkCase(code, mapper, release)));
        });
    }

    private static void checkCase(JobCode code, MapperCase mapper, int release) {
        assertThat(RewriteCheck.findRefusalReason(
                                LibraryStandIns.replaceLibraries(BlockRunner.convertCode(code)), mapper.name(), null)
                        .isPresent())
                .as("%s has an obstacle", mapper)
                .isEqualTo(mapper.has("obstacle"));
        if (mapper.has("obstacle")) {
            return;
        }
        BlockRunner runner = new BlockRunner(code, mapper);
        TestTable usualTable = mapper.has("nested")
                ? nestedTable
                : mapper.has("json")
                        ? jsonTable
                        : mapper.has("quoted")
                                ? quotedTable
                                : mapper.has("doubled")
                                        ? doubledQuotesTable
                                        : mapper.has("optional") ? optionalTable : regularTable;
        MapResult expected = runner.assertExact(usualTable, mapper.name());
        assertThat(expected.failure().isEmpty())
                .as("%s succeeds: %s", mapper, expected.failure())
                .isEqualTo(!mapper.has("fails"));
        if (!mapper.has("fails")) {
            assertThat(expected.emissions()).as("%s", mapper).isNotEmpty();
            assertThat(runner.rejectedBlockCount > 0)
                    .as("%s has a rejected block", mapper)
                    .isEqualTo(mapper.has("rejected"));
        }
        if (!mapper.has("fails") && !mapper.has("rejected")) {
            assertThat(runner.rowsMappedUntrusted)
                    .as("%s rows outside", mapper)
                    .isBetween(mapper.has("deferred") ? 0L : 540L, mapper.has("deferred") ? 0L : 600L);
        }
        List<TestTable> irregularTables = mapper.has("nested")
                ? IRREGULAR_NESTED_TABLES
                : mapper.has("json") ? IRREGULAR_JSON_TABLES : IRREGULAR_TABLES;
        for (TestTable table : release == 25 ? irregularTables : List.<TestTable>of()) {
            // The planner requires UTF-8 for keys.
            if (!mapper.has("keyed") || !table.irregularities().contains(Irregularity.INVALID_UTF8)) {
                new BlockRunner(code, mapper).assertExact(table, mapper.name());
            }
        }
    }
}
