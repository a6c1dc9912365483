package dev.cordon.runtime.symbolic;

import dev.cordon.runtime.symbolic.term.Placeholders;
import dev.cordon.runtime.symbolic.term.RowScope;
import dev.cordon.text.SharedCalls;
import dev.cordon.text.TextCalls;
import dev.cordon.text.TokenCursor;
import dev.cordon.text.Tokens;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.StringTokenizer;
import org.jspecify.annotations.Nullable;

/** Replaces {@link StringTokenizer} in job code. Its overrides return real strings, so library code may hold it. */
public final class SymbolicTokenizer extends StringTokenizer implements TokenCursor {
    /** A job that reads this many tokens probably reads all, which are cut faster at once. */
    private static final int TOKEN_COUNT_BEFORE_CUT = 24;

    private final @Nullable SplitResult pieces;
    private final String text;
    private final long rowSerial;
    /** The tokens of a real string, if they are shared or were cut at once. The superclass is then behind. */
    private @Nullable Tokens tokens;

    /** Null when only the superclass can find the tokens. */
    private @Nullable String cutDelimiters;

    private int position;
    private int superclassPosition;

    public SymbolicTokenizer(String text) {
        this(text, " \t\n\r\f", false);
    }

    public SymbolicTokenizer(String text, String delimiters) {
        this(text, delimiters, false);
    }

    public SymbolicTokenizer(String text, String delimiters, boolean returnsDelimiters) {
        String realDelimiters = Guards.materialize(delimiters);
        SplitResult result = returnsDelimiters || realDelimiters == null
                ? null
                : SplitResult.trySplit(Placeholders.findTerm(text), realDelimiters, true, -1);
        String realText = result == null ? Guards.materialize(text) : "";
        super(realText, realDelimiters, returnsDelimiters);
        this.text = realText;
        cutDelimiters = returnsDelimiters ? null : realDelimiters;
        tokens = cutDelimiters == null ? null : SharedCalls.findTokens(realText, cutDelimiters);
        pieces = result;
        rowSerial = result == null ? 0 : result.scope.rowSerial;
    }

    @Override
    public boolean hasMoreTokens() {
        if (tokens != null) {
            return position < tokens.size();
        }
        return findPieces() instanceof SplitResult result ? result.hasLengthAbove(position) : super.hasMoreTokens();
    }

    @Override
    public String nextToken() {
        return pieces == null ? nextRealToken() : Guards.materialize(nextSymbolicToken());
    }

    @Override
    public String nextToken(String delimiters) {
        if (pieces != null) {
            throw RowScope.abandonRun();
        }
        cutDelimiters = null;
        for (; tokens != null && superclassPosition < position; superclassPosition++) {
            super.nextToken();
        }
        tokens = null;
        return super.nextToken(delimiters);
    }

    @Override
    public int countTokens() {
        if (tokens != null) {
            return tokens.size() - position;
        }
        return findPieces() instanceof SplitResult result ? result.getLength() - position : super.countTokens();
    }

    String nextSymbolicToken() {
        SplitResult result = findPieces();
        if (result == null) {
            return nextRealToken();
        }
        if (!result.hasLengthAbove(position)) {
            throw new NoSuchElementException();
        }
        return Objects.requireNonNull(result.getElement(position++));
    }

    private String nextRealToken() {
        if (tokens == null) {
            String token = super.nextToken();
            if (cutDelimiters != null && ++superclassPosition == TOKEN_COUNT_BEFORE_CUT) {
                tokens = TextCalls.cutTokens(text, cutDelimiters);
                position = superclassPosition;
            }
            return token;
        }
        if (position == tokens.size()) {
            throw new NoSuchElementException();
        }
        return tokens.getElement(position++);
    }

    @Nullable
    SplitResult findPieces() {
        if (pieces != null && pieces.scope.rowSerial != rowSerial) {
            throw RowScope.abandonRun();
        }
        return pieces;
    }

    @Override
    public @Nullable Tokens findTokens() {
        return tokens;
    }

    @Override
    public int getPosition() {
        return position;
    }

    @Override
    public void skipTokens(int count) {
        position += count;
    }
}
