package dev.cordon.tests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Maven rules out cycles between modules, and this test those between the packages of the main sources. */
class PackageCycleTest {
    private static final Pattern IMPORTED_PACKAGE =
            Pattern.compile("^import (?:static )?(dev\\.cordon(?:\\.[a-z]\\w*)+)", Pattern.MULTILINE);

    @Test
    void noPackageDependsOnItself() throws IOException {
        MutableGraph<String> imports = GraphBuilder.directed().build();
        for (String parent : List.of("..", "../benchmarks")) {
            try (Stream<Path> modules = Files.list(Path.of(parent))) {
                for (Path module : modules.toList()) {
                    addImports(module.resolve("src/main/java"), imports);
                }
            }
        }

        assertThat(imports.successors("dev.cordon.runtime.map")).contains("dev.cordon.runtime");
        assertThat(imports.edges())
                .as("imports within a cycle")
                .noneMatch(edge -> Graphs.reachableNodes(imports, edge.target()).contains(edge.source()));
    }

    private static void addImports(Path sourceDirectory, MutableGraph<String> imports) throws IOException {
        if (!Files.isDirectory(sourceDirectory)) {
            return;
        }
        try (Stream<Path> files = Files.walk(sourceDirectory)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                String source =
                        sourceDirectory.relativize(file.getParent()).toString().replace('/', '.');
                IMPORTED_PACKAGE
                        .matcher(Files.readString(file))
                        .results()
                        .map(match -> match.group(1))
                        .filter(target -> !target.equals(source))
                        .forEach(target -> imports.putEdge(source, target));
            }
        }
    }
}
