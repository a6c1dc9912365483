package dev.cordon.ingest.table;

import dev.cordon.ingest.policy.FieldPath;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A path below a column without members, whose text may hold it as JSON or in a program's notation for an object.
 *
 * @param innerColumn the path's own column, whose label applies to the text too, or -1 if the text is always labeled
 * @param member finds the name of the path's next member before a value
 */
public record EmbeddedPath(int column, int innerColumn, Pattern member) {
    static EmbeddedPath create(int column, FieldPath columnPath, int innerColumn, FieldPath path) {
        List<String> members = path.listMembersBelow(columnPath);
        return new EmbeddedPath(
                column,
                innerColumn,
                Pattern.compile(
                        members.isEmpty()
                                ? "^\\s*+\\["
                                : "(?iu)(?<![\\p{L}\\d])" + Pattern.quote(members.getFirst())
                                        + "(?:[.\\[][^\\s:=]{0,99})?[\\\\\"'\\s]*+[:=>]"));
    }

    /** Spark writes a struct in braces without its members' names. */
    public boolean mayOccurIn(String text) {
        return text.indexOf('{') >= 0 || isNamedIn(text);
    }

    boolean isNamedIn(String text) {
        return member.matcher(text).find();
    }
}
