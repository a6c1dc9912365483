package dev.cordon.cli;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.cordon.api.Compression;
import dev.cordon.ingest.InvalidInputException;
import dev.cordon.ingest.policy.Policy;
import dev.cordon.ingest.policy.PolicyParser;
import dev.cordon.ingest.table.BinaryFormats;
import dev.cordon.ingest.table.DomainProposal;
import dev.cordon.ingest.table.JsonColumns;
import dev.cordon.ingest.table.Schema;
import dev.cordon.loader.Source;
import dev.cordon.loader.SourceList;
import dev.cordon.protocol.files.Table;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "policy", description = "Works with label policies.", subcommands = AllowCommand.class)
final class PolicyCommand {
    private static final String LABEL_COLUMN = "_labels";

    // These match a column's name as words in lower case.
    private static final Pattern SUBJECT = Pattern.compile(
            "(patient|pat|pt|person|member|subject)( ?(id|key|no|num|number|mrn|reference))?|mrn|medical record n\\w+");
    private static final Pattern PERSON_NAME =
            Pattern.compile("((patient|pat|pt|person|member|guarantor|contact|spouse|mother|father) ?)?"
                    + "((full|first|middle|last|given|family|maiden|sur) ?)?name|first|middle|last|maiden");
    private static final Pattern COMMON_VALUE = Pattern.compile(
            "(.* )?((birth|death)?(date|day|time)|timestamp|dob|dod|zip(code)?|postal|postcode|sex|gender|state|age)( .*)?");
    private static final Pattern PEOPLE_FILE = Pattern.compile("(?i)patient|person|people|member");

    @Command(name = "init", description = "Prints a policy for a sample file, with every column sensitive.")
    int printPolicy(
            @Option(
                            names = "--format",
                            paramLabel = "FORMAT",
                            description = "Default: from the file's first bytes or its extension.")
                    Policy.@Nullable Format format,
            @Option(names = "--encoding", paramLabel = "NAME", description = "Default: UTF-8.") @Nullable
                    String encoding,
            @Option(names = "--delimiter", paramLabel = "CHARACTER", description = "For a file in which two fit.")
                    @Nullable
                    String delimiter,
            @Option(
                            names = "--title-rows",
                            paramLabel = "N",
                            description = "The lines above the header, if two lines could be the header.")
                    @Nullable
                    Integer titleRowCount,
            @Parameters(paramLabel = "FILE") Path file)
            throws IOException {
        String name = String.valueOf(file.getFileName());
        StringBuilder policy = new StringBuilder("format: "
                + (format == null ? guessFormat(file) : format).name().toLowerCase(Locale.ROOT) + "\n");
        if (encoding != null) {
            policy.append("encoding: ").append(TextNode.valueOf(encoding)).append('\n');
        }
        if (delimiter != null) {
            policy.append("delimiter: ").append(TextNode.valueOf(delimiter)).append('\n');
        }
        if (titleRowCount != null) {
            policy.append("title_rows: ").append(titleRowCount).append('\n');
        }
        Source source = openSource(file, policy.toString());
        if (source.readSchema().getPolicy().format() == Policy.Format.JSONL) {
            ObjectNode paths = JsonNodeFactory.instance.objectNode();
            source.readFirstBatch()
                    .map(JsonColumns::listValuePaths)
                    .ifPresent(found -> found.forEach(path -> paths.put(path, "sensitive")));
            source = openSource(file, policy + "columns: " + paths);
        }
        Schema schema = source.readSchema();
        Table table = schema.getTable();
        StringBuilder columns = new StringBuilder("""
                # Change a column to public (it may leave) or to scan (free text, which may leave after a search for
                # labeled values). 'cordon ingest --dry-run' shows the effect.
                columns:
                """);
        if (delimiter == null && !List.of("", ",", "\t", "\n").contains(table.getDelimiter())) {
            policy.append("delimiter: ")
                    .append(TextNode.valueOf(table.getDelimiter()))
                    .append('\n');
        }
        List<String> names = new ArrayList<>();
        Map<String, String> domainsByName =
                source.readFirstBatch().map(DomainProposal::proposeDomains).orElse(Map.of());
        StringBuilder domains = new StringBuilder();
        for (int index = 0; index < schema.getColumnCount(); index++) {
            String columnName = schema.isStructure(index)
                    ? ""
                    : table.getColumns(index).getName().strip();
            if (columnName.equalsIgnoreCase(LABEL_COLUMN)) {
                policy.append("label_column: " + LABEL_COLUMN + "\n");
            } else if (!columnName.isEmpty()) {
                names.add(columnName);
                columns.append("  ").append(quoteName(columnName)).append(": sensitive\n");
                if (domainsByName.get(Policy.normalizeName(columnName)) instanceof String domain) {
                    domains.append("  " + quoteName(columnName) + ": " + domain + "\n");
                }
            }
        }
        if (table.getColumnsList().stream().allMatch(column -> column.getName().isBlank())) {
            throw new InvalidInputException(file + ": the file is empty or names no column; give another sample");
        }
        if (!domains.isEmpty()) {
            columns.append("""
                    # In a public or scan column, any other value is withheld. A column of words can list them: [East, West].
                    domains:
                    """).append(domains);
        }
        System.out.print(policy.append(columns).append(proposeKeys(names, name)));
        return 0;
    }

    private static Source openSource(Path file, String policy) throws IOException {
        SourceList sources = new SourceList(
                PolicyParser.parse(policy + (policy.startsWith("format: sequencefile") ? "ignore_keys: true" : "")),
                "/");
        sources.addFile(file, file.toString(), String.valueOf(file.getFileName()));
        return sources.getSources().getFirst();
    }

    /** Guesses from the names alone. */
    private static String proposeKeys(List<String> names, String fileName) {
        List<String> subjects = selectNames(names, SUBJECT);
        if (subjects.isEmpty() && PEOPLE_FILE.matcher(fileName).find()) {
            subjects = selectNames(names, Pattern.compile("id"));
        }
        StringBuilder keys = new StringBuilder();
        if (!subjects.isEmpty()) {
            keys.append("# Records with equal values here, in any dataset, are one person's.\n");
            keys.append("subject: " + subjects.getFirst() + "\n");
        }
        if (selectNames(names, PERSON_NAME) instanceof List<String> personNames && !personNames.isEmpty()) {
            keys.append("# Each word of these is withheld from the person's records.\n");
            keys.append("match_words: " + personNames + "\n");
        }
        if (selectNames(names, COMMON_VALUE) instanceof List<String> common && !common.isEmpty()) {
            keys.append("# Many people share these values, so they are withheld only from the person's own records.\n");
            keys.append("common_values: " + common + "\n");
        }
        return keys.toString();
    }

    private static List<String> selectNames(List<String> names, Pattern words) {
        return names.stream()
                .filter(name -> words.matcher(name.replaceAll("(?<=[a-z])(?=[A-Z])|[\\W_]+", " ")
                                .toLowerCase(Locale.ROOT)
                                .strip())
                        .matches())
                .map(PolicyCommand::quoteName)
                .toList();
    }

    private static String quoteName(String name) {
        return name.matches("[A-Za-z_][\\w.]*") ? name : TextNode.valueOf(name).toString();
    }

    private static Policy.Format guessFormat(Path file) throws IOException {
        if (Files.isRegularFile(file)) {
            try (InputStream input = Files.newInputStream(file)) {
                if (BinaryFormats.findFormat(input.readNBytes(BinaryFormats.HEAD_BYTES))
                        instanceof Policy.Format binary) {
                    return binary;
                }
            }
        }
        String name =
                Compression.removeSuffix(String.valueOf(file.getFileName()).toLowerCase(Locale.ROOT));
        return switch (name.substring(name.lastIndexOf('.') + 1)) {
            case "tsv" -> Policy.Format.TSV;
            case "jsonl", "ndjson" -> Policy.Format.JSONL;
            case "parquet" -> Policy.Format.PARQUET;
            case "orc" -> Policy.Format.ORC;
            case "avro" -> Policy.Format.AVRO;
            case "txt", "log" -> Policy.Format.TEXT;
            default -> Policy.Format.CSV;
        };
    }
}
