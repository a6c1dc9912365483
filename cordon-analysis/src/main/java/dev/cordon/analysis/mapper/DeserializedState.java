package dev.cordon.analysis.mapper;

import dev.cordon.bytecode.ClassHierarchy;
import dev.cordon.bytecode.LibraryRules;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds what a partitioner may observe differently in a deserialized key or value, although {@link LosslessFields} pairs
 * each field that it reads: identities, state inherited from a library, and members that alias another object.
 */
final class DeserializedState {
    private final ClassHierarchy hierarchy;

    /** The sites that the {@code readFields} of the key and of the value reach. */
    private final Set<Site> readingSites;

    private DeserializedState(SubjectAnalyzer analyzer) {
        hierarchy = analyzer.analysis.hierarchy;
        readingSites = Site.collectSites(analyzer.entryPoints.reduceInput.calls.values().stream()
                .filter(invocation -> invocation.method.node().name.equals("readFields"))
                .flatMap(invocation -> invocation.sites.values().stream())
                .toList());
    }

    /** Returns a noun phrase. {@code analyzer} has analyzed a partitioner. */
    static Optional<String> findDifference(SubjectAnalyzer analyzer) {
        Set<Site> sites = Site.collectSites(List.of(analyzer.entryPoints.record));
        if (sites.stream().anyMatch(site -> site.comparesValueIdentity)
                || analyzer.analysis.findings.identityOperands.stream()
                        .anyMatch(object -> object.site.invocation.root.createsInput())) {
            return Optional.of("the identity of an object");
        }
        DeserializedState state = new DeserializedState(analyzer);
        return sites.stream()
                .flatMap(site -> site.reads.stream())
                .filter(location -> state.isLossyLibraryState(location) || state.mayBeAliased(location))
                .findFirst()
                .map(location -> location.object != null && location.slot.startsWith("<")
                        ? "the state of a " + location.object.getExactType().replace('/', '.')
                        : "the " + location.describe());
    }

    /** Only Hadoop's own methods are known to copy the state of its Writables, and only of those without elements. */
    private boolean isLossyLibraryState(Location location) {
        if (location.object == null
                || !(location.object.type instanceof String type)
                || !location.owner.createsInput()
                || !location.slot.equals(HeapObject.CONTENT)) {
            return false;
        }
        String superclass = hierarchy.getLibrarySuperclass(type);
        boolean isCopied = (LibraryRules.isLeaf(superclass) || type.equals("org/apache/hadoop/io/BytesWritable"))
                && Stream.of("write", "readFields", "readWithKnownLength")
                        .allMatch(name -> hierarchy.findAnalyzedMethod(type, name, "(") == null);
        return !isCopied && !LibraryCalls.isStatelessSuperclass(superclass);
    }

    /** Whether deserialization may write the location twice, or shares it with other instances. */
    private boolean mayBeAliased(Location location) {
        List<Site> writers = readingSites.stream()
                .filter(site -> site.writes.contains(location) && !isInConstructor(site, location))
                .toList();
        return !writers.isEmpty()
                && (writers.size() > 1 || !writers.getFirst().runsOnce() || !location.owner.createsInput());
    }

    /** Whether {@code site} runs within a constructor of the object that has {@code location}. */
    private static boolean isInConstructor(Site site, Location location) {
        Invocation invocation = site.invocation;
        return invocation.caller != null
                && location.object != null
                && ((invocation.method.node().name.equals("<init>")
                                && invocation.arguments[0].contains(location.object))
                        || isInConstructor(invocation.caller, location));
    }
}
