package dev.cordon.api;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.jspecify.annotations.Nullable;

/**
 * How a file's bytes become rows.
 *
 * <p>The settings are {@code cordon.row.format} (csv, tsv or jsonl), {@code cordon.row.delimiter} (one ASCII character,
 * or {@code tab}), {@code cordon.row.encoding} and {@code cordon.row.title-rows}. A setting whose name ends in a dot and
 * a file's absolute path applies to that file, and takes precedence. By default the extension gives the format (.tsv,
 * .jsonl, .ndjson; otherwise CSV), the encoding is UTF-8 and there is no title. For an ingested file, the defaults are
 * how it was ingested.
 *
 * @param encoding a superset of ASCII: UTF-8 or a single-byte encoding
 * @param titleRowCount physical lines to skip before the header, blank ones included
 */
public record RowLayout(Format format, char delimiter, Charset encoding, int titleRowCount) {
    /** The option of {@code FileSystem.openFile} for reading the table that ingest derived from a file. */
    public static final String CONVERTED = "cordon.row.converted";

    private static final String FORMAT = "cordon.row.format";
    private static final String DELIMITER = "cordon.row.delimiter";
    private static final String ENCODING = "cordon.row.encoding";
    private static final String TITLE_ROWS = "cordon.row.title-rows";
    private static final String SYNTAX_CHARACTERS = "\"\r\n";

    /** CSV and TSV differ only in their default delimiter. */
    public enum Format {
        CSV,
        TSV,
        JSONL
    }

    public RowLayout {
        if (delimiter > 0x7f || SYNTAX_CHARACTERS.indexOf(delimiter) >= 0) {
            throw new IllegalArgumentException(DELIMITER + " must be ASCII, and neither a quote nor a line break");
        }
        boolean isSingleByte = encoding.canEncode() && encoding.newEncoder().maxBytesPerChar() == 1;
        boolean extendsAscii = isSingleByte
                && Arrays.equals(
                        SYNTAX_CHARACTERS.getBytes(encoding), SYNTAX_CHARACTERS.getBytes(StandardCharsets.US_ASCII));
        if (!encoding.equals(StandardCharsets.UTF_8) && !extendsAscii) {
            throw new IllegalArgumentException(
                    ENCODING + " must be UTF-8 or a single-byte superset of ASCII, not " + encoding);
        }
        if (titleRowCount < 0) {
            throw new IllegalArgumentException(TITLE_ROWS + " must not be negative: " + titleRowCount);
        }
    }

    public static RowLayout readFrom(Configuration configuration, Path file) {
        String name = Compression.removeSuffix(file.getName().toLowerCase(Locale.ROOT));
        Format namedFormat = name.endsWith(".tsv")
                ? Format.TSV
                : name.endsWith(".jsonl") || name.endsWith(".ndjson") ? Format.JSONL : Format.CSV;
        IngestedLayout ingested = IngestedLayout.readFrom(configuration, file)
                .orElse(new IngestedLayout(
                        new RowLayout(namedFormat, getDefaultDelimiter(namedFormat), StandardCharsets.UTF_8, 0),
                        IngestedLayout.Conversion.NONE,
                        List.of()));
        RowLayout defaults = ingested.layout();
        if (ingested.conversion() == IngestedLayout.Conversion.PARQUET) {
            return defaults;
        }
        String formatName =
                getSetting(configuration, FORMAT, file, defaults.format().name());
        Format format = Arrays.stream(Format.values())
                .filter(candidate -> candidate.name().equalsIgnoreCase(formatName))
                .findFirst()
                .orElseThrow(
                        () -> new IllegalArgumentException(FORMAT + " must be csv, tsv or jsonl, not " + formatName));
        String delimiter = getSetting(
                configuration,
                DELIMITER,
                file,
                String.valueOf(format == defaults.format() ? defaults.delimiter() : getDefaultDelimiter(format)));
        if (delimiter.length() != 1 && !delimiter.equals("tab")) {
            throw new IllegalArgumentException(DELIMITER + " must be one character or 'tab', not '" + delimiter + "'");
        }
        return new RowLayout(
                format,
                delimiter.equals("tab") ? '\t' : delimiter.charAt(0),
                ingested.conversion() == IngestedLayout.Conversion.TRANSCODED
                        ? defaults.encoding()
                        : Charset.forName(getSetting(
                                configuration,
                                ENCODING,
                                file,
                                defaults.encoding().name())),
                Integer.parseInt(
                        getSetting(configuration, TITLE_ROWS, file, Integer.toString(defaults.titleRowCount()))));
    }

    private static char getDefaultDelimiter(Format format) {
        return format == Format.TSV ? '\t' : ',';
    }

    /** The unparsed values of the layout settings that apply to {@code file}; each is empty when it is not set. */
    public static List<String> listSettings(Configuration configuration, Path file) {
        return Stream.concat(
                        Stream.of(FORMAT, DELIMITER, ENCODING, TITLE_ROWS)
                                .map(name -> getSetting(configuration, name, file, "")),
                        Stream.of(IngestedLayout.getSetting(configuration, file)))
                .toList();
    }

    /** Records this layout for {@code file} alone, or with null for every file that has none of its own. */
    public void writeTo(Configuration configuration, @Nullable Path file) {
        configuration.set(qualify(FORMAT, file), format.name());
        configuration.set(qualify(DELIMITER, file), delimiter == '\t' ? "tab" : String.valueOf(delimiter));
        configuration.set(qualify(ENCODING, file), encoding.name());
        configuration.setInt(qualify(TITLE_ROWS, file), titleRowCount);
    }

    static String getSetting(Configuration configuration, String name, Path file, String defaultValue) {
        return configuration.get(qualify(name, file), configuration.get(name, defaultValue));
    }

    static String qualify(String name, @Nullable Path file) {
        return file == null ? name : name + "." + file.toUri().getPath();
    }
}
