package dev.cordon.ingest.policy;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.cordon.ingest.policy.FieldPath.Relation;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Finds the paths that a {@link FieldPath} is related to. The results are outermost first. Immutable. */
public final class PathSet {
    private final ListMultimap<String, FieldPath> pathsByRoot;

    public PathSet(Collection<String> names) {
        pathsByRoot = Multimaps.index(
                names.stream()
                        .map(FieldPath::parse)
                        .sorted(Comparator.comparingInt(path -> path.segments().size()))
                        .toList(),
                PathSet::getRoot);
    }

    /** The names of the paths at or above {@code path}. */
    public List<String> listEnclosingNames(FieldPath path) {
        return listCandidates(path)
                .filter(other -> path.findRelation(other).compareTo(Relation.EQUAL) >= 0)
                .map(FieldPath::name)
                .toList();
    }

    public List<FieldPath> listPathsBelow(FieldPath path) {
        return listCandidates(path)
                .filter(other -> path.findRelation(other) == Relation.ABOVE)
                .toList();
    }

    private Stream<FieldPath> listCandidates(FieldPath path) {
        String root = getRoot(path);
        return root.isEmpty()
                ? pathsByRoot.values().stream()
                : Stream.concat(pathsByRoot.get("").stream(), pathsByRoot.get(root).stream());
    }

    /** Empty for a path of only indexes. */
    private static String getRoot(FieldPath path) {
        return path.listMembers().stream().findFirst().orElse("");
    }
}
