package dev.cordon.runtime.opencsv;

import dev.cordon.runtime.symbolic.OpenCsvModels;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Stands in for the class of the same name. */
public class CSVParser implements ICSVParser {
    private final char separator;
    private final char quote;
    private final char escape;

    public CSVParser() {
        this(',', '"', '\\');
    }

    CSVParser(char separator, char quote, char escape) {
        this.separator = separator;
        this.quote = quote;
        this.escape = escape;
    }

    @Override
    public @Nullable String[] parseLine(String line) throws IOException {
        return OpenCsvModels.splitRecord(line, separator, quote, escape);
    }
}
