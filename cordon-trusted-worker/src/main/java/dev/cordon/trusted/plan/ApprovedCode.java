package dev.cordon.trusted.plan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.cordon.analysis.Artifacts;
import dev.cordon.analysis.JobCode;
import dev.cordon.analysis.LibraryCode;
import dev.cordon.jvm.ConstantPool;
import dev.cordon.jvm.HadoopClassPath;
import dev.cordon.protocol.untrusted.ClassFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The approved parts of one job's class path. Jobs with the same code and approvals share an instance. Thread-safe. */
final class ApprovedCode {
    private static final int MAX_CACHED_MATCHES = 32;
    private static final int ORGANIZATION_DEPTH = 2;
    private static final int NAMED_PACKAGE_DEPTH = 3;

    private static final Cache<Map.Entry<JobCode, List<Approval>>, ApprovedCode> MATCHES = Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_MATCHES)
            .executor(Runnable::run)
            .build();

    private final JobCode code;
    private final List<Approval> approvals;
    private final Map<String, Approval> approvalsByClass = new HashMap<>();
    private final Map<String, Boolean> providedClasses = new ConcurrentHashMap<>();
    private final Map<Map.Entry<Approval, Set<String>>, ByteString> artifacts = new ConcurrentHashMap<>();

    private ApprovedCode(JobCode code, List<Approval> approvals) {
        this.code = code;
        this.approvals = approvals;
        for (String name : approvals.isEmpty() ? Set.<String>of() : code.getClassNames()) {
            approvals.stream()
                    .filter(approval -> containsClass(approval, code, name))
                    .findFirst()
                    .ifPresent(approval -> approvalsByClass.put(name, approval));
        }
    }

    /**
     * Ignores the approvals of the job's own code: each jar that holds a class of the organization of one of {@code stageNames}, the
     * mappers and the reducer. Only names count, so another build of the job or another job of its team is such a jar too.
     */
    static ApprovedCode match(JobCode code, List<Approval> approvals, List<String> stageNames) {
        Set<String> organizations = stageNames.stream()
                .map(name -> name.replace('.', '/'))
                .filter(name -> code.findClassFile(name) != null && !name.startsWith("org/apache/hadoop/"))
                .map(ApprovedCode::getOrganization)
                .collect(Collectors.toSet());
        List<Approval> thirdParty = approvals.stream()
                .filter(approval -> Collections.disjoint(approval.organizations(), organizations))
                .toList();
        return MATCHES.get(Map.entry(code, thirdParty), _ -> new ApprovedCode(code, thirdParty));
    }

    static void releaseCode(JobCode code) {
        MATCHES.asMap().keySet().removeIf(key -> key.getKey() == code);
    }

    /** Whether an administrator has approved the class, or every untrusted worker has it anyway. */
    boolean isApproved(String className) {
        return approvalsByClass.containsKey(className) || isProvided(className);
    }

    /** The approvals that one of the job's classes matches. */
    Stream<String> listMatchedHashes() {
        return approvalsByClass.values().stream().distinct().map(Approval::hash);
    }

    /** Returns the hash of an approval of {@code content}, either as a whole or as the entry {@code name} of a jar. */
    Optional<String> findApproval(String name, byte[] content) {
        String hash = Hashing.sha256().hashBytes(content).toString();
        return approvals.stream()
                .filter(approval -> approval.hash().equals(hash) || approval.containsEntry(name, content))
                .map(Approval::hash)
                .findFirst();
    }

    /** Whether an approved jar has an entry of this name, which the approval then covers. */
    boolean isApprovedName(String entryName) {
        return approvals.stream().anyMatch(approval -> approval.entryHashes().containsKey(entryName));
    }

    boolean hasApprovals() {
        return !approvals.isEmpty();
    }

    /** Returns the content of the entry {@code name} in each of the job's jars that has one. */
    List<byte[]> readEntries(String name) throws IOException {
        return readEntries(Set.of(name)).getOrDefault(name, List.of());
    }

    /** Returns the library classes of {@code separated} that {@code roots} refer to, and the job classes that those refer to. */
    static Set<String> listReachedClasses(JobCode separated, List<ClassFile> roots) {
        Map<String, byte[]> libraries = separated.getLibraries().classFiles();
        Set<String> reached = new TreeSet<>();
        Deque<String> pending = new ArrayDeque<>();
        roots.forEach(root -> ConstantPool.listStrings(root.getBytecode().toByteArray()).stream()
                .filter(libraries::containsKey)
                .filter(reached::add)
                .forEach(pending::add));
        while (!pending.isEmpty()) {
            for (String name : ConstantPool.listStrings(Objects.requireNonNull(libraries.get(pending.remove())))) {
                if ((libraries.containsKey(name) || separated.findClassFile(name) != null)
                        && reached.add(name)
                        && libraries.containsKey(name)) {
                    pending.add(name);
                }
            }
        }
        return reached;
    }

    /** Returns an artifact for each approved jar with one of {@code reachedNames} that the untrusted workers lack. */
    List<ByteString> listArtifacts(JobCode separated, Set<String> reachedNames) throws IOException {
        Set<String> libraryNames = separated.getLibraries().classFiles().keySet();
        Set<Approval> reached = reachedNames.stream()
                .filter(name -> libraryNames.contains(name) && !isProvided(name))
                .map(approvalsByClass::get)
                .collect(Collectors.toCollection(LinkedHashSet::new));
        List<ByteString> result = new ArrayList<>();
        for (Approval approval : reached) {
            Set<String> classNames = libraryNames.stream()
                    .filter(name -> approval.equals(approvalsByClass.get(name)))
                    .collect(Collectors.toSet());
            ByteString artifact = artifacts.get(Map.entry(approval, classNames));
            if (artifact == null) {
                artifact = createArtifact(approval, classNames);
                artifacts.put(Map.entry(approval, classNames), artifact);
            }
            result.add(artifact);
        }
        return result;
    }

    /** Whether the mappers' own code refers to an approved library. */
    boolean isUsedBy(List<String> mapperNames) {
        return listUsedLibraries(mapperNames).stream().anyMatch(this::isApproved);
    }

    List<String> listUnapprovedPackages(List<String> mapperNames) {
        return listUsedLibraries(mapperNames).stream()
                .filter(name -> !isApproved(name))
                .map(ApprovedCode::describePackage)
                .toList();
    }

    /** Follows the mappers' references within their organization, which the start of a package's name gives, and lists the others. */
    private Set<String> listUsedLibraries(List<String> mapperNames) {
        Set<String> seen =
                mapperNames.stream().map(name -> name.replace('.', '/')).collect(Collectors.toSet());
        Set<String> organizations =
                seen.stream().map(ApprovedCode::getOrganization).collect(Collectors.toSet());
        Set<String> libraries = new TreeSet<>();
        for (Deque<String> pending = new ArrayDeque<>(seen); !pending.isEmpty(); ) {
            byte[] classFile = code.findClassFile(pending.remove());
            for (String name : classFile == null ? List.<String>of() : ConstantPool.listStrings(classFile)) {
                if (code.findClassFile(name) != null && seen.add(name) && LibraryCode.isDeclarable(name)) {
                    boolean isOwn = organizations.contains(getOrganization(name)) && !isApproved(name);
                    (isOwn ? pending : libraries).add(name);
                }
            }
        }
        return libraries;
    }

    static String describePackage(String className) {
        return "the jar of the package "
                + getPackage(className, NAMED_PACKAGE_DEPTH + (className.startsWith("org/apache/commons/") ? 1 : 0));
    }

    /** The start of the package of the class with the internal name {@code className}, such as {@code org.example}. */
    static String getOrganization(String className) {
        return getPackage(className, ORGANIZATION_DEPTH);
    }

    private static String getPackage(String className, int maxDepth) {
        List<String> segments = Splitter.on('/').splitToList(className);
        return String.join(".", segments.subList(0, Math.min(maxDepth, segments.size() - 1)));
    }

    private boolean isProvided(String className) {
        return HadoopClassPath.isProvidedLibrary(className)
                && providedClasses.computeIfAbsent(
                        className,
                        _ -> Arrays.equals(code.findClassFile(className), HadoopClassPath.readClassFile(className)));
    }

    private static boolean containsClass(Approval approval, JobCode code, String className) {
        return code.findClassFile(className) instanceof byte[] classFile
                && approval.containsEntry(className + Artifacts.CLASS_SUFFIX, classFile);
    }

    /** Leaves out a resource that several jars have, since a lookup must give all of its copies. */
    private ByteString createArtifact(Approval approval, Set<String> classNames) throws IOException {
        SortedMap<String, byte[]> entries = new TreeMap<>();
        classNames.forEach(name -> entries.put(name + Artifacts.CLASS_SUFFIX, code.findClassFile(name)));
        readEntries(Sets.filter(approval.entryHashes().keySet(), name -> !name.endsWith(Artifacts.CLASS_SUFFIX)))
                .forEach((name, contents) -> {
                    if (contents.size() == 1 && approval.containsEntry(name, contents.getFirst())) {
                        entries.put(name, contents.getFirst());
                    }
                });
        return Artifacts.writeArtifact(entries);
    }

    private Map<String, List<byte[]>> readEntries(Set<String> names) throws IOException {
        Map<String, List<byte[]>> contents = new HashMap<>();
        for (Path path : code.getJars()) {
            try (JarFile jar = new JarFile(path.toFile(), false, JarFile.OPEN_READ, JarFile.runtimeVersion())) {
                for (String name : names) {
                    if (jar.getJarEntry(name) instanceof JarEntry entry) {
                        try (InputStream input = jar.getInputStream(entry)) {
                            contents.computeIfAbsent(name, _ -> new ArrayList<>())
                                    .add(input.readAllBytes());
                        }
                    }
                }
            }
        }
        return contents;
    }
}
