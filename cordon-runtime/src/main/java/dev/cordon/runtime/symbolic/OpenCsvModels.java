package dev.cordon.runtime.symbolic;

import dev.cordon.analysis.rewrite.Model;
import dev.cordon.analysis.rewrite.Model.Use;
import java.io.Reader;
import org.jspecify.annotations.Nullable;

/** What the classes of {@link dev.cordon.runtime.opencsv} call. Rewritten code reaches each method as its own model. */
public final class OpenCsvModels {
    private static final String OWNER = "dev/cordon/runtime/symbolic/OpenCsvModels";

    private OpenCsvModels() {}

    /** Returns the fields of the current line without their quoting, or defers the row if {@code text} is another or contains {@code escape}. */
    @Model(owners = OWNER, use = Use.EVERY_CALL)
    public static @Nullable String[] splitRecord(String text, char separator, char quote, char escape) {
        if (Placeholders.findTerm(text) instanceof LineTerm line
                && quote == '"'
                && !line.test(TextTest.CONTAINS, String.valueOf(escape), 0)
                && SplitResult.trySplitRecord(line, separator) instanceof SplitResult fields) {
            return fields.getMarker();
        }
        throw RowScope.deferCurrentRow();
    }

    /** Returns the line that {@code reader} was created with, or defers the row. */
    @Model(owners = OWNER, use = Use.EVERY_CALL)
    public static String takeLine(Reader reader) {
        if (SymbolicReader.takeWithheldText(reader) instanceof String text) {
            return text;
        }
        throw RowScope.deferCurrentRow();
    }

    /** Defers the row unless {@code isModeled}. */
    @Model(owners = OWNER, use = Use.EVERY_CALL)
    public static void requireModeled(boolean isModeled) {
        if (!isModeled) {
            throw RowScope.deferCurrentRow();
        }
    }
}
