package dev.cordon.runtime.symbolic.term;

import dev.cordon.protocol.job.PlacementReason;
import dev.cordon.protocol.residue.Assumption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** Where a mapper's code deferred rows of a sanitized block and made assumptions. It walks the stack, so use it on few rows. */
public final class DeferralTrace {
    private static final StackWalker WALKER = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

    private final Set<Deferral> deferrals = new LinkedHashSet<>();
    private final Map<Assumption, PlacementReason> assumptionPositions = new HashMap<>();

    private final Map<Integer, PlacementReason> presenceTestPositions = new HashMap<>();

    private final List<BoundParser> parsers = new ArrayList<>();

    /** A parser of the job whose result the run has read from the columns. */
    public interface BoundParser {
        /** Runs job code: whether a made-up line with some of {@code texts} as fields puts a sensitive field elsewhere. */
        boolean movesSensitiveField(Set<String> texts);
    }

    private record Deferral(int columnIndex, String cause, PlacementReason position) {}

    /** Each message is a clause that starts with "the mapper" or "a field". A position may be empty. */
    public List<PlacementReason> listCauses(IntFunction<String> columnNames) {
        List<PlacementReason> causes = new ArrayList<>();
        for (Deferral deferral : deferrals) {
            causes.add(deferral.position().toBuilder()
                    .setMessage(
                            deferral.columnIndex() < 0
                                    ? deferral.cause()
                                    : "the mapper needs withheld content of the column "
                                            + columnNames.apply(deferral.columnIndex()))
                    .build());
        }
        return causes;
    }

    /** Whether a row needed a column that {@code isSelected} accepts, or its line at a position outside a parser. */
    public boolean needsContent(IntPredicate isSelected, Predicate<PlacementReason> isInParser) {
        return deferrals.stream()
                .anyMatch(deferral -> deferral.columnIndex() < 0
                        ? deferral.cause().equals(RowScope.LINE_CAUSE) && !isInParser.test(deferral.position())
                        : isSelected.test(deferral.columnIndex()));
    }

    public List<BoundParser> listParsers() {
        return parsers;
    }

    public void recordParser(BoundParser parser) {
        parsers.add(parser);
    }

    public Set<Assumption> listAssumptions() {
        return assumptionPositions.keySet();
    }

    /** Returns an empty position if no traced row made {@code assumption}. */
    public PlacementReason locateAssumption(Assumption assumption) {
        return assumptionPositions.getOrDefault(assumption, PlacementReason.getDefaultInstance());
    }

    /** {@code cause} is used if {@code columnIndex} is -1. */
    public void recordDeferral(int columnIndex, String cause) {
        deferrals.add(new Deferral(columnIndex, cause, findPosition()));
    }

    void recordAssumption(Assumption assumption) {
        // The answer of a presence test is assumed after the mapper has returned.
        PlacementReason position = findPosition();
        assumptionPositions.put(
                assumption,
                position.getClassName().isEmpty()
                        ? presenceTestPositions.getOrDefault(assumption.getColumnIndex(), position)
                        : position);
    }

    void recordPresenceTest(int columnIndex) {
        presenceTestPositions.computeIfAbsent(columnIndex, _ -> findPosition());
    }

    /** The innermost frame of the job's own code, as opposed to that of a library in its jar. */
    private static PlacementReason findPosition() {
        List<StackWalker.StackFrame> frames = WALKER.walk(
                stream -> stream.takeWhile(frame -> !frame.getClassName().endsWith(".SanitizedRun"))
                        .filter(DeferralTrace::isJobFrame)
                        .toList());
        return frames.stream()
                .filter(frame -> getOrganization(frame).equals(getOrganization(frames.getLast())))
                .findFirst()
                .map(frame -> PlacementReason.newBuilder()
                        .setClassName(frame.getClassName())
                        .setMethodName(frame.getMethodName())
                        .setLine(Math.max(0, frame.getLineNumber()))
                        .build())
                .orElse(PlacementReason.getDefaultInstance());
    }

    private static boolean isJobFrame(StackWalker.StackFrame frame) {
        Class<?> type = frame.getDeclaringClass();
        return !type.getModule().isNamed()
                && !Objects.equals(type.getClassLoader(), DeferralTrace.class.getClassLoader())
                && !type.getName().startsWith("dev.cordon.runtime.");
    }

    /** The first two segments of the frame's package. */
    private static List<String> getOrganization(StackWalker.StackFrame frame) {
        return com.google.common.base.Splitter.on('.')
                .splitToStream(frame.getDeclaringClass().getPackageName())
                .limit(2)
                .toList();
    }
}
