package dev.cordon.text;

import java.util.Map;
import java.util.Objects;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Takes the place of {@link Matcher} in job code, with the same methods and behavior. After a reset, {@link #find()}
 * asks the JDK only about the positions that a {@link Prefilter} leaves. Any call that could observe the difference
 * first repeats those searches on the JDK's matcher, which then answers until the next reset.
 */
public final class FilteredMatcher implements MatchResult {
    private static final int MIN_TEXT_LENGTH = 24;
    /** A search stops filtering when more than one position in this many was attempted in vain. */
    private static final int MIN_POSITIONS_PER_ATTEMPT = 4;

    private static final int FREE_ATTEMPTS = 64;

    private final Pattern pattern;
    private final PatternProfile profile;
    private @Nullable Matcher delegate;
    /** Whether the delegate is behind this matcher's state. */
    private boolean filters;
    /** Whether the delegate has the bounds with which a region behaves as the whole text does. */
    private boolean hasOpenBounds;
    /** Set once the job changes the pattern or the bounds, which no reset restores. */
    private boolean isReconfigured;

    private String text = "";
    private @Nullable Prefilter prefilter;
    /** All anchors of the text, if the prefilter lists them, and the index of the first one that no search has passed. */
    private int @Nullable [] anchors;

    private int anchorIndex;
    /** Set for a pattern such as {@code \w+}, whose matches are found without the delegate. */
    private @Nullable SeparatorClass runs;

    private int runStart;
    private int runEnd;
    private int findCount;
    private boolean hasMatch;
    /** The searches before the last reset, on which {@code hitEnd} and {@code requireEnd} still report. */
    private String previousText = "";

    private int previousFindCount;

    FilteredMatcher(Pattern pattern, PatternProfile profile, CharSequence text) {
        this.pattern = pattern;
        this.profile = profile;
        reset(text);
    }

    public FilteredMatcher reset(CharSequence input) {
        if (isReconfigured || !(input instanceof String string) || string.length() < MIN_TEXT_LENGTH) {
            if (delegate == null && !filters) {
                delegate = pattern.matcher(input);
            } else {
                restore().reset(input);
            }
            return this;
        }
        if (filters && findCount > 0) {
            previousText = text;
            previousFindCount = findCount;
        }
        filters = true;
        text = string;
        findCount = 0;
        hasMatch = false;
        return this;
    }

    public FilteredMatcher reset() {
        if (filters) {
            return reset(text);
        }
        restore().reset();
        return this;
    }

    public boolean find() {
        if (filters && findCount == 0) {
            PatternProfile.Analysis analysis = profile.getAnalysis(text);
            runs = analysis.separators() instanceof SeparatorClass set && set.matchesRuns() ? set : null;
            prefilter = runs == null ? analysis.prefilter() : null;
            anchors = prefilter == null ? null : prefilter.listAnchors(text);
            anchorIndex = 0;
        }
        if (filters && runs != null && (findCount == 0 || hasMatch) && findRun(runs)) {
            hasMatch = runEnd > runStart;
            findCount++;
            previousFindCount = 0;
            return hasMatch;
        }
        if (!filters || prefilter == null || (findCount > 0 && !hasMatch)) {
            previousFindCount = 0;
            return restore().find();
        }
        hasMatch = search(prefilter, hasMatch ? end() : 0);
        findCount++;
        previousFindCount = 0;
        return hasMatch;
    }

    /** Returns false where the JDK must decide. The run is empty if there is no further match. */
    private boolean findRun(SeparatorClass set) {
        runStart = set.findCharacter(text, hasMatch ? runEnd : 0, true);
        runEnd = runStart < 0 ? -1 : set.findCharacter(text, runStart, false);
        return runEnd >= 0;
    }

    private boolean hasRun() {
        return filters && hasMatch && runs != null;
    }

    private boolean search(Prefilter filter, int from) {
        int attemptCount = 0;
        int start = from;
        for (int anchor = findAnchor(filter, start);
                anchor != Prefilter.NO_ANCHOR;
                anchor = findAnchor(filter, start)) {
            Matcher matcher = getDelegate();
            if (!hasOpenBounds) {
                matcher.useTransparentBounds(true).useAnchoringBounds(false);
                hasOpenBounds = true;
            }
            matcher.reset(text);
            if (anchor == Prefilter.UNDECIDED) {
                return matcher.region(start, text.length()).find();
            }
            for (start = filter.findLeadStart(text, start, anchor); start <= anchor; start++) {
                matcher.region(start, text.length());
                if (++attemptCount > FREE_ATTEMPTS + (start - from) / MIN_POSITIONS_PER_ATTEMPT) {
                    return matcher.find();
                }
                if (matcher.lookingAt()) {
                    return true;
                }
            }
        }
        return false;
    }

    private int findAnchor(Prefilter filter, int from) {
        if (anchors == null) {
            return filter.findAnchor(text, from);
        }
        while (anchorIndex < anchors.length && anchors[anchorIndex] < from) {
            anchorIndex++;
        }
        return anchorIndex < anchors.length ? anchors[anchorIndex] : Prefilter.NO_ANCHOR;
    }

    private Matcher getDelegate() {
        if (delegate == null) {
            delegate = pattern.matcher(text);
        }
        return delegate;
    }

    /** Returns the delegate in the state that the job's calls would have left it in. */
    private Matcher restore() {
        Matcher matcher = getDelegate();
        if (filters) {
            filters = false;
            hasOpenBounds = false;
            matcher.useTransparentBounds(false).useAnchoringBounds(true);
            repeatSearches(matcher, previousText, previousFindCount);
            repeatSearches(matcher, text, findCount);
            previousFindCount = 0;
        }
        return matcher;
    }

    private static void repeatSearches(Matcher matcher, String input, int count) {
        matcher.reset(input);
        for (int i = 0; i < count; i++) {
            matcher.find();
        }
    }

    /** Returns a matcher whose groups are those of the current match. */
    private Matcher getMatch() {
        return filters && hasMatch && runs == null ? getDelegate() : restore();
    }

    public static String quoteReplacement(String literal) {
        return Matcher.quoteReplacement(literal);
    }

    public Pattern pattern() {
        return getDelegate().pattern();
    }

    @Override
    public int groupCount() {
        return getDelegate().groupCount();
    }

    @Override
    public int start() {
        return hasRun() ? runStart : getMatch().start();
    }

    @Override
    public int start(int group) {
        return getMatch().start(group);
    }

    @Override
    public int start(String name) {
        return getMatch().start(name);
    }

    @Override
    public int end() {
        return hasRun() ? runEnd : getMatch().end();
    }

    @Override
    public int end(int group) {
        return getMatch().end(group);
    }

    @Override
    public int end(String name) {
        return getMatch().end(name);
    }

    @Override
    public String group() {
        return hasRun() ? text.substring(runStart, runEnd) : getMatch().group();
    }

    @Override
    public String group(int group) {
        return getMatch().group(group);
    }

    @Override
    public String group(String name) {
        return getMatch().group(name);
    }

    @Override
    public boolean hasMatch() {
        return getMatch().hasMatch();
    }

    @Override
    public Map<String, Integer> namedGroups() {
        return getDelegate().namedGroups();
    }

    public MatchResult toMatchResult() {
        return hasRun()
                ? new RunResult(pattern, text, runStart, runEnd)
                : getMatch().toMatchResult();
    }

    @Override
    public String toString() {
        return restore().toString();
    }

    public boolean matches() {
        return restore().matches();
    }

    public boolean lookingAt() {
        return restore().lookingAt();
    }

    public boolean find(int start) {
        return restore().find(start);
    }

    public boolean hitEnd() {
        return restore().hitEnd();
    }

    public boolean requireEnd() {
        return restore().requireEnd();
    }

    public int regionStart() {
        return restore().regionStart();
    }

    public int regionEnd() {
        return restore().regionEnd();
    }

    public boolean hasTransparentBounds() {
        return restore().hasTransparentBounds();
    }

    public boolean hasAnchoringBounds() {
        return restore().hasAnchoringBounds();
    }

    public Stream<MatchResult> results() {
        // The stream searches on the delegate at any later time.
        isReconfigured = true;
        return restore().results();
    }

    /** As {@link #results}, for a matcher to which nothing else refers. */
    public Stream<MatchResult> consumeResults() {
        if (!filters) {
            return results();
        }
        return StreamSupport.stream(
                new Spliterators.AbstractSpliterator<MatchResult>(
                        Long.MAX_VALUE, Spliterator.ORDERED | Spliterator.NONNULL) {
                    private boolean hasEnded;

                    @Override
                    public boolean tryAdvance(Consumer<? super MatchResult> action) {
                        hasEnded = hasEnded || !find();
                        if (!hasEnded) {
                            action.accept(toMatchResult());
                        }
                        return !hasEnded;
                    }
                },
                false);
    }

    public StringBuffer appendTail(StringBuffer output) {
        return restore().appendTail(output);
    }

    public StringBuilder appendTail(StringBuilder output) {
        return restore().appendTail(output);
    }

    public String replaceAll(String replacement) {
        return restore().replaceAll(replacement);
    }

    public String replaceAll(Function<MatchResult, String> replacer) {
        return restore().replaceAll(passThis(replacer));
    }

    public String replaceFirst(String replacement) {
        return restore().replaceFirst(replacement);
    }

    public String replaceFirst(Function<MatchResult, String> replacer) {
        return restore().replaceFirst(passThis(replacer));
    }

    /** The JDK passes the matcher itself to {@code replacer}, and detects its changes of that matcher. */
    private Function<MatchResult, String> passThis(Function<MatchResult, String> replacer) {
        Objects.requireNonNull(replacer);
        isReconfigured = true;
        return _ -> replacer.apply(this);
    }

    public FilteredMatcher region(int start, int end) {
        restore().region(start, end);
        return this;
    }

    public FilteredMatcher appendReplacement(StringBuffer output, String replacement) {
        restore().appendReplacement(output, replacement);
        return this;
    }

    public FilteredMatcher appendReplacement(StringBuilder output, String replacement) {
        restore().appendReplacement(output, replacement);
        return this;
    }

    public FilteredMatcher usePattern(Pattern newPattern) {
        isReconfigured = true;
        restore().usePattern(newPattern);
        return this;
    }

    public FilteredMatcher useTransparentBounds(boolean transparent) {
        isReconfigured = true;
        restore().useTransparentBounds(transparent);
        return this;
    }

    public FilteredMatcher useAnchoringBounds(boolean anchoring) {
        isReconfigured = true;
        restore().useAnchoringBounds(anchoring);
        return this;
    }
}
