package dev.cordon.trusted.plan.record;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.cordon.analysis.JobCode;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;

/** The classes of a library that decide what its reader gives, and the versions of them that a test compares with the stand-ins. */
public final class TestedClasses {
    private final String libraryName;
    private final List<String> classNames;
    private final Map<String, String> hashByVersion;
    private final Cache<JobCode, String> hashByCode =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    /** {@code classNames} are the internal names of top-level classes; their nested classes count too. */
    public TestedClasses(String libraryName, List<String> classNames, Map<String, String> hashByVersion) {
        this.libraryName = libraryName;
        this.classNames = classNames;
        this.hashByVersion = hashByVersion;
    }

    boolean isTestedVersion(JobCode code) {
        return hashByVersion.containsValue(hashByCode.get(code, this::computeHash));
    }

    public void requireTestedVersion(JobCode code) throws UnsupportedReadException {
        String hash = hashByCode.get(code, this::computeHash);
        if (!hashByVersion.containsValue(hash)) {
            throw new UnsupportedReadException("the job's " + libraryName + " (" + hash
                    + ") is none of the tested versions "
                    + String.join(", ", hashByVersion.keySet().stream().sorted().toList()));
        }
    }

    /** A shading plugin may reorder the constants of a class, so each is written again. */
    private String computeHash(JobCode code) {
        Hasher hasher = Hashing.sha256().newHasher();
        code.getClassNames().stream()
                .filter(name ->
                        classNames.contains(name.indexOf('$') < 0 ? name : name.substring(0, name.indexOf('$'))))
                .sorted()
                .forEach(name -> {
                    ClassWriter writer = new ClassWriter(0);
                    new ClassReader(code.findClassFile(name))
                            .accept(writer, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
                    hasher.putBytes(writer.toByteArray());
                });
        return hasher.hash().toString().substring(0, 32);
    }
}
