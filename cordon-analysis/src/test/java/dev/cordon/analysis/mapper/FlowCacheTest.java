package dev.cordon.analysis.mapper;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.cordon.analysis.JobCode;
import dev.cordon.analysis.filter.FlowCache;
import dev.cordon.analysis.filter.InputFlow;
import dev.cordon.analysis.filter.Origin;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;

class FlowCacheTest {
    private static final String TEXT = "org.apache.hadoop.io.Text";
    private static final Origin OPERAND = new Origin.Constant("E11");
    private static final Map<String, String> SENSITIVE_COLUMN = Map.of("column", "2");

    private static JobCode code;
    private static MapperAnalysis mapper;

    @BeforeAll
    static void analyzeMapper(@TempDir Path directory) throws IOException {
        code = MapperSources.compile(
                List.of(
                        "## if (f[context.getConfiguration().getInt(\"column\", 1)].equals(\"E11\")) emit(context, 1);"),
                25,
                directory);
        mapper = new MapperAnalyzer(code).analyzeMapper(new MapperAnalyzer.Subject("M0", TEXT, TEXT, false));
    }

    @Test
    void jobsThatDifferOnlyInAnUnreadSettingShareAResult() throws AnalyzerException {
        assertThat(analyzeFlow(Map.of("column", "2", "other", "x"), "2", _ -> false))
                .isSameAs(analyzeFlow(SENSITIVE_COLUMN, "2", _ -> false));
    }

    @Test
    void resultFollowsTheSettingsAndTheColumnClasses() throws AnalyzerException {
        assertThat(analyzeFlow(SENSITIVE_COLUMN, "2", _ -> false).operands())
                .anyMatch(operand -> operand.origin().equals(OPERAND));
        assertThat(analyzeFlow(Map.of("column", "3"), "2", _ -> false).operands())
                .noneMatch(operand -> operand.origin().equals(OPERAND));
        assertThat(analyzeFlow(SENSITIVE_COLUMN, "3", _ -> false).operands())
                .noneMatch(operand -> operand.origin().equals(OPERAND));
    }

    @Test
    void resultFollowsTheProbedInstructions() throws AnalyzerException {
        assertThat(analyzeFlow(SENSITIVE_COLUMN, "2", _ -> true).operands())
                .anyMatch(operand -> operand.origin().equals(OPERAND) && operand.isProbed());
        assertThat(analyzeFlow(SENSITIVE_COLUMN, "2", instruction -> instruction.getOpcode() != Opcodes.AALOAD)
                        .operands())
                .anyMatch(operand -> operand.origin().equals(OPERAND) && !operand.isProbed());
    }

    private static InputFlow.Result analyzeFlow(
            Map<String, String> settings, String sensitiveSelector, Predicate<AbstractInsnNode> isProbed)
            throws AnalyzerException {
        InputFlow.Schema schema =
                Reflection.newProxy(InputFlow.Schema.class, (_, method, arguments) -> switch (method.getName()) {
                    case "classifyColumn" ->
                        List.of(arguments).contains(sensitiveSelector)
                                ? Set.of(Origin.Marker.UNRESOLVED, Origin.Marker.SENSITIVE)
                                : Set.of();
                    case "findSetting" ->
                        settings.get(String.valueOf(List.of(arguments).getFirst()));
                    default -> method.getName().equals("isDelimiter");
                });
        return FlowCache.analyzeMethods(code.getHierarchy(), mapper, schema, isProbed);
    }
}
