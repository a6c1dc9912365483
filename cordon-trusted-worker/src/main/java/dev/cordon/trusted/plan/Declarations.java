package dev.cordon.trusted.plan;

import com.google.common.hash.Hashing;
import dev.cordon.analysis.JobCode;
import dev.cordon.analysis.LibraryCode;
import dev.cordon.jvm.HadoopClassPath;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.PlacementReason;
import dev.cordon.protocol.task.Declaration;
import dev.cordon.protocol.task.JobPlan;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Applies an owner's declaration that a job's library calls are deterministic and independent between records. */
final class Declarations {
    private static final Pattern CLASS_NAME_SEPARATOR = Pattern.compile("[^\\w.$]+");

    private Declarations() {}

    /** The libraries are the approved classes, except those that a setting names, which the engine itself may run. */
    static Declaration create(JobSpec spec, JobCode code, ApprovedCode approved, List<String> mapperNames) {
        Set<String> wiredNames = spec.getSettingsMap().values().stream()
                .flatMap(CLASS_NAME_SEPARATOR::splitAsStream)
                .map(name -> name.replace('.', '/'))
                .collect(Collectors.toSet());
        return Declaration.newBuilder()
                .setCodeHash(Hashing.sha256()
                        .hashUnencodedChars(spec.getJarPathsList() + " " + new TreeSet<>(mapperNames))
                        .toString())
                .setLibraryClassMask(code.selectClasses(name -> LibraryCode.isDeclarable(name)
                        && !HadoopClassPath.isEngineLibrary(name)
                        && !wiredNames.contains(name)
                        && approved.isApproved(name)))
                .build();
    }

    /** {@code plan} maps blocks. */
    static JobPlan addToPlan(JobPlan plan, Declaration declaration) {
        JobPlan.Builder declared = plan.toBuilder().setHasUnstablePartitions(true);
        declared.getBlocksBuilder().setDeclaration(declaration);
        declared.getExplanationBuilder()
                .addReasonsBuilder()
                .setMessage("the output is exact only if the library calls are independent, as declared for the code "
                        + declaration.getCodeHash());
        return declared.build();
    }

    static PlacementReason describeSuspension(Declaration declaration) {
        return PlacementReason.newBuilder()
                .setMessage("the declaration of independent libraries is suspended for the code "
                        + declaration.getCodeHash() + ", since an earlier job has violated it")
                .setSuggestion("keep no generator, accumulator or filter of a library between records")
                .build();
    }
}
