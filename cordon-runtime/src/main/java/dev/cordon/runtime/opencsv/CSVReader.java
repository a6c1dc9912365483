package dev.cordon.runtime.opencsv;

import dev.cordon.runtime.symbolic.OpenCsvModels;
import java.io.Closeable;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stands in for the class of the same name, for a reader of the current line. */
public class CSVReader implements Closeable {
    private final ICSVParser parser;
    private @Nullable String line;
    private boolean isClosed;

    public CSVReader(Reader reader) {
        this(reader, new CSVParser());
    }

    CSVReader(Reader reader, ICSVParser parser) {
        this.parser = parser;
        line = OpenCsvModels.takeLine(reader);
    }

    public @Nullable String @Nullable [] readNext() throws IOException {
        OpenCsvModels.requireModeled(!isClosed);
        String next = line;
        line = null;
        return next == null ? null : parser.parseLine(next);
    }

    public List<@Nullable String[]> readAll() throws IOException {
        List<@Nullable String[]> records = new ArrayList<>();
        @Nullable String[] record = readNext();
        if (record != null) {
            records.add(record);
        }
        return records;
    }

    @Override
    public void close() throws IOException {
        isClosed = true;
    }
}
