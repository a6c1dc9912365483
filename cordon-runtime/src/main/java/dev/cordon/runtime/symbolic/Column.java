package dev.cordon.runtime.symbolic;

import dev.cordon.format.ColumnFacts;
import dev.cordon.format.ColumnVector;
import dev.cordon.format.FieldBytes;
import dev.cordon.runtime.SharedSymbols;
import dev.cordon.runtime.hadoop.OutputBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One column of the block that a scope is mapping. It decodes nothing until a field is read. */
@SuppressWarnings("NullAway.Init")
public final class Column {
    private static final int UNKNOWN = -2;
    /** After this many repetitions of a test, the whole column is tested once for all jobs of the block. */
    private static final int REPETITIONS_BEFORE_SCAN = 32;

    private final RowScope scope;
    private final int index;
    private final FieldBytes field = new FieldBytes();
    private ColumnFacts facts;
    private boolean sanitized;
    private boolean inUse;
    private @Nullable TextTest repeatedTest;
    private @Nullable String repeatedText;
    private int repetitionCount;
    private boolean isAlwaysFalse;
    private long @Nullable [] withheldBits;
    private @Nullable ColumnVector vector;
    private long @Nullable [] unscaledValues;
    private int decimalScale = UNKNOWN;
    private @Nullable Derivation derivation;

    Column(RowScope scope, int index) {
        this.scope = scope;
        this.index = index;
    }

    public int getIndex() {
        return index;
    }

    public ColumnFacts getFacts() {
        return facts;
    }

    public boolean isWithheld(int rowIndex) {
        return sanitized && (getWithheldBits()[rowIndex >> 6] & 1L << rowIndex) != 0;
    }

    public long[] getWithheldBits() {
        long[] bits = withheldBits;
        return bits != null ? bits : loadWithheldBits();
    }

    public ColumnVector getVector() {
        ColumnVector loaded = vector;
        return loaded != null ? loaded : loadVector();
    }

    private long[] loadWithheldBits() {
        markInUse();
        try {
            withheldBits = scope.shape.getWithheldBits(scope.getView(), index);
        } catch (RuntimeException e) {
            throw scope.recordReadFailure(e);
        }
        return withheldBits;
    }

    private ColumnVector loadVector() {
        markInUse();
        scope.columnsRead.set(index);
        vector = scope.readColumn(index);
        return vector;
    }

    /** The returned reference is valid until this column is read again. */
    public FieldBytes readField(int rowIndex) {
        try {
            getVector().readField(rowIndex, field);
        } catch (RuntimeException e) {
            throw scope.recordReadFailure(e);
        }
        return field;
    }

    /** Appends the field's bytes. Unless {@code raw}, invalid UTF-8 is replaced as it is in a string. */
    public void appendUtf8(int rowIndex, boolean raw, OutputBuffer output) {
        if (raw || getFacts().ascii()) {
            readField(rowIndex);
            output.write(field.array, field.offset, field.length);
        } else {
            Term.appendUtf8(getString(rowIndex), output);
        }
    }

    public String getString(int rowIndex) {
        try {
            return getVector().getString(rowIndex);
        } catch (RuntimeException e) {
            throw scope.recordReadFailure(e);
        }
    }

    /** For an original block. Returns null unless every field is short and ASCII. */
    public @Nullable SharedSymbols findSymbols() {
        getVector();
        return scope.shape
                .fieldSymbols
                .computeIfAbsent(
                        index,
                        _ -> FieldSymbols.collectFields(this, scope.getView().getRowCount()))
                .orElse(null);
    }

    int getDecimalScale() {
        if (decimalScale == UNKNOWN) {
            decimalScale = getVector().getDecimalScale();
        }
        return decimalScale;
    }

    long getUnscaledValue(int rowIndex) {
        long[] values = unscaledValues;
        if (values == null) {
            values = getVector().getUnscaledValues();
            unscaledValues = values;
        }
        return values[rowIndex];
    }

    Derivation getDerivation() {
        if (derivation == null) {
            markInUse();
            scope.columnsRead.set(index);
            derivation = new Derivation(this, List.of());
        }
        return derivation;
    }

    /** Whether the facts prove the test's usual answer for every visible field. */
    boolean hasUsualAnswer(TextTest test, String text, int bound) {

        boolean isTrimmed = facts.ascii() && !facts.hasOuterWhitespace();
        return switch (test) {
            case HAS_MINIMUM_LENGTH -> bound <= 0 || (bound == 1 && !facts.hasEmpty());
            case HAS_OUTER_WHITESPACE -> isTrimmed;
            case IS_BLANK -> isTrimmed && !facts.hasEmpty();
            case EQUALS, EQUALS_IGNORE_CASE -> text.isEmpty() && !facts.hasEmpty();
            default -> false;
        };
    }

    /** Whether a visible field equals {@code text}, or starts with it. */
    public boolean matchesText(int rowIndex, String text, boolean isPrefix) {
        return evaluate(rowIndex, isPrefix ? TextTest.STARTS_WITH : TextTest.EQUALS, text, 0);
    }

    /** Whether {@link #matchesText} is false for every visible field. The jobs of a block share the answer. */
    public boolean matchesNoField(String text, boolean isPrefix) {
        TextTest test = isPrefix ? TextTest.STARTS_WITH : TextTest.EQUALS;
        return hasUsualAnswer(test, text, 0) || isFalseForAllFields(test, text);
    }

    /** Tests a visible field, where possible without decoding it or creating its string. */
    boolean test(int rowIndex, TextTest test, String text, int bound) {
        return !(isAlwaysFalse && text == repeatedText && test == repeatedTest)
                && testField(rowIndex, test, text, bound);
    }

    private boolean testField(int rowIndex, TextTest test, String text, int bound) {
        if (test.compareTo(TextTest.STARTS_WITH) <= 0 && !isAlwaysFalse && !scope.sparse) {
            countRepetition(test, text);
        }
        return evaluate(rowIndex, test, text, bound);
    }

    /** Header tests repeat for every row and job, and are false for the whole column. */
    private void countRepetition(TextTest test, String text) {
        if (text != repeatedText || test != repeatedTest) {
            markInUse();
            repeatedText = text;
            repeatedTest = test;
            repetitionCount = 0;
        } else if (++repetitionCount == REPETITIONS_BEFORE_SCAN) {
            isAlwaysFalse = isFalseForAllFields(test, text);
        }
    }

    private boolean isFalseForAllFields(TextTest test, String text) {
        return scope.shape.falseTests.computeIfAbsent(List.of(index, test, text), _ -> {
            int rowCount = excludesText(text) ? 0 : scope.getView().getRowCount();
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                if (!isWithheld(rowIndex) && evaluate(rowIndex, test, text, 0)) {
                    return false;
                }
            }
            return true;
        });
    }

    /** A decimal holds no character above the digits. */
    private boolean excludesText(String text) {
        return !text.isEmpty() && text.charAt(0) > '9' && getDecimalScale() >= 0;
    }

    /** As {@link #test}, for a caller that visits the rows only once. */
    boolean evaluate(int rowIndex, TextTest test, String text, int bound) {
        if (hasUsualAnswer(test, text, bound)) {
            return test.usualAnswer;
        }
        if (excludesText(text)) {
            return false;
        }
        if (!getFacts().ascii()) {
            return test.evaluate(getString(rowIndex), text, bound);
        }
        return switch (test) {
            case EQUALS -> readField(rowIndex).length == text.length() && startsWith(text);
            case STARTS_WITH -> readField(rowIndex).length >= text.length() && startsWith(text);
            case HAS_MINIMUM_LENGTH -> readField(rowIndex).length >= bound;
            case HAS_LENGTH -> readField(rowIndex).length == bound;
            default -> test.evaluate(getString(rowIndex), text, bound);
        };
    }

    void bind(ColumnFacts newFacts, boolean isSanitized) {
        facts = newFacts;
        sanitized = isSanitized;
    }

    void release() {
        repeatedText = null;
        isAlwaysFalse = false;
        inUse = false;
        withheldBits = null;
        vector = null;
        unscaledValues = null;
        decimalScale = UNKNOWN;
        derivation = null;
        field.array = new byte[0];
    }

    private boolean startsWith(String text) {
        for (int offset = 0; offset < text.length(); offset++) {
            if (field.array[field.offset + offset] != text.charAt(offset)) {
                return false;
            }
        }
        return true;
    }

    private void markInUse() {
        if (!inUse) {
            inUse = true;
            scope.columnsInUse.add(this);
        }
    }
}
