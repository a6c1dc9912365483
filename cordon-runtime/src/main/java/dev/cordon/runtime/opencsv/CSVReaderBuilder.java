package dev.cordon.runtime.opencsv;

import dev.cordon.runtime.symbolic.OpenCsvModels;
import java.io.Reader;

/** Stands in for the class of the same name. */
public class CSVReaderBuilder {
    private final Reader reader;
    private ICSVParser parser = new CSVParser();

    public CSVReaderBuilder(Reader reader) {
        this.reader = reader;
    }

    public CSVReaderBuilder withCSVParser(ICSVParser newParser) {
        OpenCsvModels.requireModeled(newParser != null);
        parser = newParser;
        return this;
    }

    public CSVReader build() {
        return new CSVReader(reader, parser);
    }
}
