package dev.cordon.ingest.policy;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A column's name, read as the path that a flattener may have written. {@code a.b}, {@code a[0].b}, {@code a/0/b},
 * {@code a['b']}, {@code a__b} and {@code a_0_b} all spell {@code a.b}.
 *
 * @param name normalized
 */
public record FieldPath(String name, List<String> segments) {
    /** One underscore separates words, unless it is beside an index. */
    private static final Splitter SEGMENTS = Splitter.on(
                    Pattern.compile("[.\\[\\]/:'\"]|__+|_(?=\\d+(?![\\p{L}\\d]))|(?<=_\\d{1,9})_"))
            .trimResults()
            .omitEmptyStrings();

    private static final CharMatcher INDEX = CharMatcher.anyOf("0123456789*$");

    public enum Relation {
        UNRELATED,
        ABOVE,
        EQUAL,
        BELOW
    }

    public static FieldPath parse(String columnName) {
        String name = Policy.normalizeName(columnName);
        List<String> segments = SEGMENTS.splitToList(name);
        return new FieldPath(name, segments.isEmpty() ? List.of(name) : segments);
    }

    /** Where this is from {@code other}. An index of this counts only where {@code other} has it too. */
    public Relation findRelation(FieldPath other) {
        int matchedCount = 0;
        boolean hasSkippedIndex = false;
        for (String segment : segments) {
            if (matchedCount < other.segments.size() && segment.equals(other.segments.get(matchedCount))) {
                matchedCount++;
            } else if (INDEX.matchesAllOf(segment)) {
                hasSkippedIndex = true;
            } else {
                return matchedCount == other.segments.size() ? Relation.BELOW : Relation.UNRELATED;
            }
        }
        if (matchedCount == other.segments.size()) {
            return Relation.EQUAL;
        }
        // Two elements of one list are unrelated.
        return matchedCount == 0
                        || (hasSkippedIndex && other.listMembersBelow(this).isEmpty())
                ? Relation.UNRELATED
                : Relation.ABOVE;
    }

    /** The segments other than indexes. */
    public List<String> listMembers() {
        return segments.stream().filter(segment -> !INDEX.matchesAllOf(segment)).toList();
    }

    /** The {@linkplain #listMembers members} after those of {@code ancestor}. */
    public List<String> listMembersBelow(FieldPath ancestor) {
        return listMembers().stream().skip(ancestor.listMembers().size()).toList();
    }
}
