package dev.cordon.trusted.plan;

import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Lists the texts that a regular expression spells through small character classes, alternatives and optional parts, such as
 * {@code smith} and {@code smyth} for {@code [Ss]m(i|y)th}. A wildcard, a large class and a boundary become a space.
 */
final class PatternSpellings {
    private static final int MAX_SPELLING_COUNT = 1024;
    private static final int MAX_CLASS_SIZE = 6;
    private static final int MAX_DEPTH = 64;
    private static final int MAX_REPETITION_COUNT = 4;
    private static final Set<String> SPACE = Set.of(" ");

    /** Syntax that touches a letter or a digit, and so may be within a value. */
    private static final Pattern INNER_SYNTAX =
            Pattern.compile("[\\p{L}\\p{N}][])?+*{]|[\\[(][\\p{L}\\p{N}]|\\\\[Qxu]");

    private static final Pattern GROUP_START = Pattern.compile("\\((\\?(<?[=!]|>|<\\w+>|[a-zA-Z-]*:?))?");
    private static final Pattern QUANTIFIER = Pattern.compile("(?:([?*])|\\+|\\{(\\d{1,9})(?:,\\d*)?})[?+]?");
    private static final Pattern CHARACTER_CLASS =
            Pattern.compile("(?s)\\[\\^?]?(?:\\\\.|\\[(?:\\\\.|[^]])*+]|[^]])*+]");
    private static final Pattern QUOTATION = Pattern.compile("(?s)\\\\Q(.*?)(?:\\\\E|\\z)");
    private static final Pattern CODE_POINT = Pattern.compile("\\\\(?:x(\\p{XDigit}{2})|u(\\p{XDigit}{4}))");
    private static final Pattern ESCAPE = Pattern.compile("(?s)\\\\(?:[pP]\\{[^}]*}|\\p{Alnum}|(.))");

    private final String source;
    /** The spellings of the parts that were searched alone, since their product with the rest is too large. */
    private final Set<String> completed = new LinkedHashSet<>();

    private int index;
    private boolean exceedsLimit;

    private PatternSpellings(String source) {
        this.source = source;
    }

    /** Returns none if {@code text} is no regular expression, and null if one of its words has too many spellings. */
    static @Nullable Set<String> listSpellings(String text) {
        if (!INNER_SYNTAX.matcher(text).find()) {
            return Set.of();
        }
        try {
            var _ = Pattern.compile(text);
        } catch (PatternSyntaxException _) {
            return Set.of();
        }
        PatternSpellings parser = new PatternSpellings(text);
        parser.completed.addAll(parser.parseAlternatives(0));
        return parser.exceedsLimit ? null : parser.completed;
    }

    private Set<String> parseAlternatives(int depth) {
        Set<String> alternatives = new LinkedHashSet<>();
        Set<String> sequence = Set.of("");
        exceedsLimit |= depth > MAX_DEPTH;
        while (index < source.length() && !exceedsLimit && (depth == 0 || source.charAt(index) != ')')) {
            if (source.charAt(index) == '|') {
                index++;
                alternatives.addAll(sequence);
                sequence = Set.of("");
            } else {
                sequence = appendSpellings(sequence, applyQuantifier(parseAtom(depth)));
            }
        }
        alternatives.addAll(sequence);
        return alternatives;
    }

    private Set<String> parseAtom(int depth) {
        if (consumeToken(GROUP_START) != null) {
            Set<String> group = parseAlternatives(depth + 1);
            index = Math.min(index + 1, source.length());
            return group;
        }
        if (consumeToken(CHARACTER_CLASS) instanceof Matcher characterClass) {
            return listMembers(characterClass.group());
        }
        if (consumeToken(QUOTATION) instanceof Matcher quotation) {
            return Set.of(quotation.group(1));
        }
        if (consumeToken(CODE_POINT) instanceof Matcher code) {
            return Set.of(Character.toString(Integer.parseInt(code.group().substring(2), 16)));
        }
        if (consumeToken(ESCAPE) instanceof Matcher escape) {
            return escape.group(1) == null ? SPACE : Set.of(escape.group(1));
        }
        String character = Character.toString(source.codePointAt(index));
        index += character.length();
        return ".^$".contains(character) ? SPACE : Set.of(character);
    }

    /** Returns the letters and digits that the class lists in any case, and a space for all its other members. */
    private static Set<String> listMembers(String characterClass) {
        Set<String> members = new TreeSet<>();
        if (characterClass.startsWith("[^") || characterClass.matches("(?s).*\\\\[dwDWSpP].*")) {
            return SPACE;
        }
        int[] characters = characterClass
                .substring(1, characterClass.length() - 1)
                .replaceAll("\\\\.", " ")
                .codePoints()
                .toArray();
        for (int position = 0; position < characters.length; position++) {
            int first = characters[position];
            if (position + 2 < characters.length && characters[position + 1] == '-') {
                position += 2;
            }
            for (int member = first; member <= Math.min(characters[position], first + MAX_CLASS_SIZE); member++) {
                members.add(
                        Character.isLetterOrDigit(member)
                                ? Character.toString(member).toLowerCase(Locale.ROOT)
                                : " ");
            }
        }
        return members.isEmpty() || members.size() > MAX_CLASS_SIZE ? SPACE : members;
    }

    private Set<String> applyQuantifier(Set<String> atom) {
        if (!(consumeToken(QUANTIFIER) instanceof Matcher quantifier) || atom.equals(SPACE)) {
            return atom;
        }
        int minCount = quantifier.group(2) == null ? 1 : Integer.parseInt(quantifier.group(2));
        Set<String> spellings = new LinkedHashSet<>(atom);
        if (quantifier.group(1) != null || minCount == 0) {
            spellings.add("");
        } else if (atom.size() == 1 && minCount <= MAX_REPETITION_COUNT) {
            // A name doubles a letter, and an open quantifier allows one repetition more.
            String part = atom.iterator().next();
            spellings.addAll(Set.of(part.repeat(minCount)));
            if (!quantifier.group().matches("\\{\\d+}.?")) {
                spellings.add(part.repeat(minCount + 1));
            }
        }
        return spellings;
    }

    /** If the product is too large, only the last word of each prefix is continued. */
    private Set<String> appendSpellings(Set<String> prefixes, Set<String> suffixes) {
        Set<String> heads = prefixes;
        if ((long) heads.size() * suffixes.size() > MAX_SPELLING_COUNT) {
            completed.addAll(heads);
            heads = heads.stream()
                    .map(head -> head.substring(head.lastIndexOf(' ') + 1))
                    .collect(Collectors.toCollection(LinkedHashSet::new));
            exceedsLimit |= (heads.size() > 1 && (long) heads.size() * suffixes.size() > MAX_SPELLING_COUNT)
                    || completed.size() > MAX_DEPTH * MAX_SPELLING_COUNT;
        }
        Set<String> product = new LinkedHashSet<>();
        if (!exceedsLimit) {
            heads.forEach(head -> suffixes.forEach(suffix -> product.add(head + suffix)));
        }
        return product;
    }

    private @Nullable Matcher consumeToken(Pattern token) {
        Matcher matcher = token.matcher(source).region(index, source.length());
        if (!matcher.lookingAt()) {
            return null;
        }
        index = matcher.end();
        return matcher;
    }
}
