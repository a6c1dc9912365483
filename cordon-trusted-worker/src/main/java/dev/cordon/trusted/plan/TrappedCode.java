package dev.cordon.trusted.plan;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.cordon.analysis.JobCode;
import dev.cordon.analysis.mapper.MapperAnalysis;
import dev.cordon.analysis.mapper.TrapRewriter;
import dev.cordon.bytecode.JobMethod;
import dev.cordon.protocol.job.PlacementReason;
import dev.cordon.protocol.task.BlockPlan;
import dev.cordon.protocol.untrusted.ClassFile;
import dev.cordon.runtime.map.LibraryStandIns;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * A job's code with traps in place of what the analysis of its mappers could not prove.
 *
 * @param classes those that differ from the job's own
 * @param reasons by the index that a trap reports
 * @param deferralReasons where rows may observe the clock or randomness, and are therefore mapped inside
 * @param needsOwnLoader whether job code may catch the failure of a class that a trap left uninitialized
 */
record TrappedCode(
        List<ClassFile> classes,
        List<PlacementReason> reasons,
        List<PlacementReason> deferralReasons,
        boolean needsOwnLoader) {
    static final TrappedCode NONE = new TrappedCode(List.of(), List.of(), List.of(), false);

    /** An analysis that gave up may find more once the first traps have shortened the code. */
    private static final int MAX_ROUND_COUNT = 3;

    /** {@code analyze} gives the analyses of the job's mappers in a variant of {@code code}. The result includes {@code standIns}. */
    static TrappedCode insertTraps(
            JobCode code, List<ClassFile> standIns, Function<JobCode, List<MapperAnalysis>> analyze) {
        Map<String, ClassFile> classes = new TreeMap<>(Maps.uniqueIndex(standIns, ClassFile::getInternalName));
        List<PlacementReason> reasons = new ArrayList<>();
        List<PlacementReason> deferralReasons = new ArrayList<>();
        boolean trapsInitializer = false;
        for (int round = 0; round < MAX_ROUND_COUNT; round++) {
            JobCode variant = code.getVariant(List.copyOf(classes.values()));
            List<MapperAnalysis> mappers = analyze.apply(variant);
            if (mappers.stream().allMatch(mapper -> mapper.traits().getDeterministic())) {
                return new TrappedCode(
                        List.copyOf(classes.values()),
                        reasons,
                        deferralReasons,
                        trapsInitializer
                                && mappers.stream()
                                        .flatMap(mapper -> mapper.reachedMethods().stream())
                                        .anyMatch(TrappedCode::catchesErrors));
            }
            List<TrapRewriter.Target> targets = mappers.stream()
                    .flatMap(mapper -> mapper.unprovenInstructions().stream())
                    .toList();
            // The first traps have removed all that the first analysis could not prove, so more would remove little.
            boolean isHopeless = round > 0 && mappers.stream().anyMatch(MapperAnalysis::exceedsLimit);
            if (isHopeless
                    || targets.isEmpty()
                    || !targets.stream().allMatch(target -> isReplaceable(variant, target))) {
                break;
            }
            targets.stream()
                    .filter(TrapRewriter.Target::isObservation)
                    .map(TrapRewriter.Target::reason)
                    .distinct()
                    .forEach(reason -> deferralReasons.add(reason.toBuilder()
                            .setMessage(reason.getMessage() + ", so the rows that reach it stay inside")
                            .build()));
            trapsInitializer |= targets.stream().anyMatch(TrapRewriter.Target::isInInitializer);
            putClasses(classes, TrapRewriter.rewriteClasses(variant, targets, reasons));
        }
        return new TrappedCode(standIns, List.of(), List.of(), false);
    }

    /** {@code replacements} are class files by internal name, which were rewritten from this code. */
    TrappedCode replaceClasses(Map<String, byte[]> replacements) {
        Map<String, ClassFile> replaced = new TreeMap<>(Maps.uniqueIndex(classes, ClassFile::getInternalName));
        putClasses(replaced, replacements);
        return new TrappedCode(List.copyOf(replaced.values()), reasons, deferralReasons, needsOwnLoader);
    }

    private static void putClasses(Map<String, ClassFile> classes, Map<String, byte[]> classFiles) {
        classFiles.forEach((name, bytecode) -> classes.put(
                name,
                ClassFile.newBuilder()
                        .setInternalName(name)
                        .setBytecode(ByteString.copyFrom(bytecode))
                        .build()));
    }

    MapperAnalysis adjustTraits(MapperAnalysis mapper) {
        return needsOwnLoader
                ? mapper.extend(
                        mapper.traits().toBuilder()
                                .setHasMutableStatics(true)
                                .setSurvivesDeferral(false)
                                .build(),
                        Map.of())
                : mapper;
    }

    void describe(BlockPlan.Builder plan) {
        plan.addAllTrappedClasses(classes).setHasVolatileRows(!deferralReasons.isEmpty());
        reasons.forEach(reason -> plan.addTrapReasons("%s (%s.%s, line %d)"
                .formatted(reason.getMessage(), reason.getClassName(), reason.getMethodName(), reason.getLine())));
    }

    /** Whether the instruction is in one of the job's own classes, and not in a stand-in. */
    private static boolean isReplaceable(JobCode code, TrapRewriter.Target target) {
        String owner = target.method().owner();
        return target.method().node().instructions.size() > 0
                && code.findClassFile(owner) != null
                && !LibraryStandIns.isReplaced(owner);
    }

    private static boolean catchesErrors(JobMethod method) {
        return method.node().tryCatchBlocks.stream()
                .anyMatch(block -> block.type != null
                        && block.type.matches(".*(Error|Throwable)")
                        && !isResourceHandler(block.handler));
    }

    /** A handler of try-with-resources catches everything, but only closes the resource and throws again, or adds a suppressed one. */
    private static boolean isResourceHandler(LabelNode handler) {
        if (!(skipLabels(handler) instanceof VarInsnNode caught)) {
            return false;
        }
        boolean hasLoadedCaught = false;
        for (AbstractInsnNode next = skipLabels(caught.getNext()); ; next = skipLabels(next.getNext())) {
            if (next instanceof VarInsnNode variable) {
                hasLoadedCaught = variable.var == caught.var;
            } else if (next instanceof MethodInsnNode call && call.name.matches("close|addSuppressed")) {
                if (call.name.equals("addSuppressed") && hasLoadedCaught) {
                    return true;
                }
            } else if (!(next instanceof JumpInsnNode jump
                    && skipLabels(jump.label) instanceof VarInsnNode load
                    && load.var == caught.var
                    && skipLabels(load.getNext()).getOpcode() == Opcodes.ATHROW)) {
                return next.getOpcode() == Opcodes.ATHROW && hasLoadedCaught;
            }
        }
    }

    private static AbstractInsnNode skipLabels(AbstractInsnNode start) {
        return start.getOpcode() < 0 ? skipLabels(start.getNext()) : start;
    }
}
