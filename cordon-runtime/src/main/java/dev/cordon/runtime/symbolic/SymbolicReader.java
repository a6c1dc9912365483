package dev.cordon.runtime.symbolic;

import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import org.jspecify.annotations.Nullable;

/** Replaces {@link StringReader} in job code. A CSV model may take its withheld text; reading that defers the row. */
public final class SymbolicReader extends StringReader {
    private final @Nullable String withheldText;
    private boolean isTaken;

    public SymbolicReader(String text) {
        boolean isWithheld = StringModels.findWithheldTerm(text) != null;
        super(isWithheld ? "" : Guards.materialize(text));
        withheldText = isWithheld ? text : null;
    }

    /** Returns the placeholder that {@code reader} would deliver, or null if it delivers real characters. */
    static @Nullable String takeWithheldText(Reader reader) {
        if (!(reader instanceof SymbolicReader symbolic) || symbolic.withheldText == null) {
            return null;
        }
        if (symbolic.isTaken) {
            symbolic.requireVisible();
        }
        symbolic.isTaken = true;
        return symbolic.withheldText;
    }

    @Override
    public int read() throws IOException {
        requireVisible();
        return super.read();
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
        requireVisible();
        return super.read(buffer, offset, length);
    }

    @Override
    public long skip(long count) throws IOException {
        requireVisible();
        return super.skip(count);
    }

    @Override
    public void close() {
        isTaken = true;
        super.close();
    }

    private void requireVisible() {
        if (withheldText != null) {
            throw RowScope.deferCurrentRow();
        }
    }
}
