package dev.cordon.analysis.filter;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** Applies operations to a graph until it is complete, and repeats only those whose inputs have changed. */
final class Worklist {
    private Worklist() {}

    /**
     * Ends with a pass over all {@code operations} that changes nothing, so the result is also complete for inputs that
     * are not in {@code graph}. {@code beginPass} runs before each pass over all of them.
     */
    static void propagateOrigins(
            OriginGraph graph, List<Operation> operations, Runnable beginPass, Consumer<Operation> transfer) {
        List<OriginGraph.Reads> reads = new ArrayList<>(Collections.nCopies(operations.size(), OriginGraph.Reads.NONE));
        boolean isFullPass = true;
        while (true) {
            long startVersion = graph.getVersion();
            if (isFullPass) {
                beginPass.run();
            }
            for (int index = 0; index < operations.size(); index++) {
                if (isFullPass || reads.get(index).areOutdated()) {
                    Operation operation = operations.get(index);
                    reads.set(index, graph.recordReads(() -> transfer.accept(operation)));
                }
            }
            boolean isStable = graph.getVersion() == startVersion;
            if (isStable && isFullPass) {
                return;
            }
            isFullPass = isStable;
        }
    }
}
