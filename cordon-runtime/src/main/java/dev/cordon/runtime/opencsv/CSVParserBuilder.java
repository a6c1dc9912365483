package dev.cordon.runtime.opencsv;

import dev.cordon.runtime.symbolic.OpenCsvModels;

/** Stands in for the class of the same name. */
public class CSVParserBuilder {
    private char separator = ',';
    private char quote = '"';
    private char escape = '\\';

    public CSVParserBuilder withSeparator(char newSeparator) {
        separator = newSeparator;
        return this;
    }

    public CSVParserBuilder withQuoteChar(char newQuote) {
        quote = newQuote;
        return this;
    }

    public CSVParserBuilder withEscapeChar(char newEscape) {
        escape = newEscape;
        return this;
    }

    /** The option acts only on text before an opening quote, which a well-formed record lacks. */
    public CSVParserBuilder withIgnoreLeadingWhiteSpace(boolean ignoresWhitespace) {
        return this;
    }

    public CSVParserBuilder withIgnoreQuotations(boolean ignoresQuotes) {
        OpenCsvModels.requireModeled(!ignoresQuotes);
        return this;
    }

    public CSVParserBuilder withStrictQuotes(boolean isStrict) {
        OpenCsvModels.requireModeled(!isStrict);
        return this;
    }

    public CSVParser build() {
        OpenCsvModels.requireModeled(separator != quote && separator != escape && quote != escape);
        return new CSVParser(separator, quote, escape);
    }
}
