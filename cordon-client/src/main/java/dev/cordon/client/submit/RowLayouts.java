package dev.cordon.client.submit;

import dev.cordon.api.RowLayout;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.files.Table;
import dev.cordon.protocol.job.InputFile;
import dev.cordon.storage.CatalogClient;
import dev.cordon.storage.FileBlocks;
import dev.cordon.storage.VersionConflictException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;

/** Looks up how each version of an ingested file was parsed, so that {@code RowInputFormat} reads it the same way. */
final class RowLayouts {
    private final CatalogClient catalog;
    private final Map<InputFile, Parsing> parsings = new ConcurrentHashMap<>();

    private record Parsing(Optional<RowLayout> layout, boolean isConverted) {}

    RowLayouts(CatalogClient catalog) {
        this.catalog = catalog;
    }

    /** A file that was replaced meanwhile gives the new layout, but that submission is then refused and repeated. */
    void writeLayout(InputFile file, Configuration job) throws IOException {
        Parsing parsing = parsings.get(file);
        if (parsing == null) {
            FileEntry entry;
            try {
                entry = catalog.getFile(file.getPath());
            } catch (FileNotFoundException e) {
                throw new VersionConflictException("input " + file.getPath() + " was removed after it was listed");
            }
            parsing = new Parsing(convertTable(entry.getTable()), FileBlocks.isConverted(entry));
            parsings.put(file, parsing);
        }
        Path path = new Path(file.getPath());
        parsing.layout().ifPresent(layout -> layout.writeTo(job, path));
        if (parsing.isConverted()) {
            RowLayout.markConverted(job, path);
        }
    }

    private static Optional<RowLayout> convertTable(Table table) {
        return switch (table.getFormat()) {
            case "csv", "tsv", "jsonl" ->
                Optional.of(new RowLayout(
                        RowLayout.Format.valueOf(table.getFormat().toUpperCase(Locale.ROOT)),
                        table.getDelimiter().isEmpty()
                                ? ','
                                : table.getDelimiter().charAt(0),
                        Charset.forName(table.getEncoding()),
                        table.getTitleRowCount()));
            default -> Optional.empty();
        };
    }
}
