package dev.cordon.analysis;

import com.google.protobuf.ByteString;
import dev.cordon.bytecode.LibraryRules;
import dev.cordon.jvm.HadoopClassPath;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What sets a job's libraries and resources apart from its own classes.
 *
 * @param classFiles the bundled classes that are neither analyzed nor rewritten, by internal name
 * @param isDeclared a mapper's calls of those, and of Hadoop's libraries, count as deterministic and independent
 * @param isApproved the job's classes include those of an approved jar, so its analysis may take more steps
 * @param exposedClassNames the job's classes whose instances a library may inspect by reflection
 * @param resources the contents for a name; null unless it replaces the job's jars, as it does in the untrusted pool
 */
public record LibraryCode(
        Map<String, byte[]> classFiles,
        boolean isDeclared,
        boolean isApproved,
        Set<String> exposedClassNames,
        @Nullable Function<String, List<ByteString>> resources) {
    public static final LibraryCode NONE = new LibraryCode(Map.of(), false, false, Set.of(), null);

    private static final Pattern MODELED_CLASS = Pattern.compile("org/apache/(avro|parquet|orc|hadoop|commons/csv)/.*");

    /** Whether a declaration may cover the class. The engine has its own rules for formats, parsers and logging. */
    public static boolean isDeclarable(String internalName) {
        return !MODELED_CLASS.matcher(internalName).matches()
                && !LibraryRules.hasStandIns(internalName)
                && !LibraryRules.isLoggingLibrary(internalName);
    }

    /** Whether the declaration covers the class, provided that it is not one of the job's own. */
    public boolean coversClass(String internalName) {
        return isDeclared
                && (classFiles.containsKey(internalName)
                        || ((HadoopClassPath.isEngineLibrary(internalName)
                                        || HadoopClassPath.isProvidedLibrary(internalName))
                                && isDeclarable(internalName)));
    }
}
