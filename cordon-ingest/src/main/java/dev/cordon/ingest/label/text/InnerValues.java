package dev.cordon.ingest.label.text;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the parts of a labeled value that are also cut as they would be alone, whatever surrounds them. */
final class InnerValues {
    private static final List<Splitter> QUOTED_STRINGS =
            Stream.of('"', '\'').map(quote -> Splitter.on(quote).trimResults()).toList();

    private record Span(int start, int end) {}

    private InnerValues() {}

    /** Returns the collections within {@code value} and, if it has prose, the items between its list separators. */
    static Set<String> listParts(String value, boolean hasProse) {
        boolean hasBracket = CutText.hasOpeningBracket(value);
        if (!hasProse && !hasBracket) {
            return Set.of();
        }
        Set<String> parts = new LinkedHashSet<>();
        for (String untrimmed : value.replace('|', ';').split(";", -1)) {
            String item = CharMatcher.whitespace().trimFrom(untrimmed);
            // A line break separates the sentences and headings of a note.
            if (isCollection(item) || (hasProse && !item.isEmpty() && !item.contains("\n") && !item.contains("\r"))) {
                parts.add(item);
            }
        }
        if (hasBracket) {
            QUOTED_STRINGS.forEach(splitter -> splitter.splitToStream(value)
                    .filter(InnerValues::isCollection)
                    .forEach(parts::add));
            listOutermostBrackets(value).forEach(span -> parts.add(value.substring(span.start(), span.end())));
        }
        parts.remove(value);
        return parts;
    }

    static boolean isCollection(String text) {
        return CutText.hasOpeningBracket(text)
                && CutText.COLLECTION.matcher(text).matches();
    }

    /** A parenthesis after a space is a remark's, and no collection's. */
    private static Deque<Span> listOutermostBrackets(String value) {
        Deque<Span> spans = new ArrayDeque<>();
        Deque<Integer> starts = new ArrayDeque<>();
        for (int index = 0; index < value.length(); index++) {
            char character = value.charAt(index);
            if (character == '[' || character == '{' || character == '(') {
                starts.push(index);
            } else if ((character == ']' || character == '}' || character == ')') && !starts.isEmpty()) {
                int start = starts.pop();
                if (value.charAt(start) != '(' || (start > 0 && Character.isLetter(value.charAt(start - 1)))) {
                    while (!spans.isEmpty() && spans.getLast().start() > start) {
                        spans.removeLast();
                    }
                    spans.add(new Span(start, index + 1));
                }
            }
        }
        return spans;
    }
}
