package dev.cordon.runtime.opencsv;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Stands in for the interface of the same name. */
public interface ICSVParser {
    @Nullable
    String[] parseLine(String line) throws IOException;
}
