package dev.cordon.analysis.filter;

import dev.cordon.analysis.mapper.MapperAnalysis;
import dev.cordon.analysis.mapper.TrapRewriter;
import dev.cordon.bytecode.JobMethod;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.LineNumberNode;

/** Compares a mapper with its variant that has traps. Their instructions differ, so it matches them by source line. */
public final class TrapCoverage {
    private record Line(String owner, String methodName, int number) {}

    private TrapCoverage() {}

    /** Returns the instructions of {@code unmodified} that {@code trapped} may lack: none if it has no trap. */
    public static Set<AbstractInsnNode> findRemovedInstructions(MapperAnalysis unmodified, MapperAnalysis trapped) {
        Set<Line> keptLines = new HashSet<>();
        Set<Line> trapLines = new HashSet<>();
        indexLines(trapped)
                .forEach((instruction, line) -> (TrapRewriter.isTrap(instruction) ? trapLines : keptLines).add(line));
        if (trapLines.isEmpty()) {
            return Set.of();
        }
        keptLines.removeAll(trapLines);
        Map<AbstractInsnNode, Line> lines = indexLines(unmodified);
        lines.values().removeIf(keptLines::contains);
        return lines.keySet();
    }

    private static Map<AbstractInsnNode, Line> indexLines(MapperAnalysis mapper) {
        Map<AbstractInsnNode, Line> lines = new HashMap<>();
        for (JobMethod method : mapper.reachedMethods()) {
            Line line = new Line(method.owner(), method.node().name, 0);
            for (AbstractInsnNode instruction : method.node().instructions) {
                if (instruction instanceof LineNumberNode number) {
                    line = new Line(method.owner(), method.node().name, number.line);
                } else if (instruction.getOpcode() >= 0) {
                    lines.put(instruction, line);
                }
            }
        }
        return lines;
    }
}
