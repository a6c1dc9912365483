package dev.cordon.client.batch;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.dataformat.yaml.YAMLFactory;
import com.fasterxml.jackson.dataformat.yaml.YAMLParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The jobs of a batch. Scalars are read as written, so the argument {@code 010} stays {@code 010}. */
public record Manifest(List<Entry> entries) {
    private static final Pattern VARIABLE = Pattern.compile("\\$\\{([^}]*)}");

    /** {@code after} names the entries that must succeed first. */
    public record Entry(
            String name,
            Path jar,
            String className,
            List<String> arguments,
            List<String> after,
            int priority,
            boolean hasIndependentLibraries) {
        public Entry(
                String name, Path jar, String className, List<String> arguments, List<String> after, int priority) {
            this(name, jar, className, arguments, after, priority, false);
        }
    }

    /** Checks that names are unique, and that {@code after} names other entries without a cycle. */
    public Manifest {
        entries = List.copyOf(entries);
        Set<String> names = new HashSet<>();
        for (Entry entry : entries) {
            if (!names.add(entry.name())) {
                throw new IllegalArgumentException("two jobs are named " + entry.name());
            }
        }
        for (Entry entry : entries) {
            for (String dependency : entry.after()) {
                if (!names.contains(dependency)) {
                    throw new IllegalArgumentException("job " + entry.name() + " is after unknown job " + dependency);
                }
            }
        }
        checkAcyclic(entries);
    }

    /** Reads a YAML manifest, and substitutes {@code variables} for each {@code ${NAME}} in the arguments. */
    public static Manifest read(Path file, Map<String, String> variables) throws IOException {
        YAMLFactory factory = YAMLFactory.builder()
                .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                .build();
        try (YAMLParser parser = factory.createParser(Files.newInputStream(file))) {
            return new Manifest(new Reader(file, parser, variables).readEntries());
        } catch (JsonProcessingException e) {
            String problem = e.getOriginalMessage().lines().findFirst().orElse("invalid YAML");
            throw new IOException(describePosition(file, e.getLocation()) + problem, e);
        } catch (IllegalArgumentException e) {
            throw new IOException(file + ": " + e.getMessage(), e);
        }
    }

    private static void checkAcyclic(List<Entry> entries) {
        List<Entry> unordered = new ArrayList<>(entries);
        Set<String> ordered = new HashSet<>();
        boolean hasAdvanced = true;
        while (hasAdvanced) {
            hasAdvanced = unordered.removeIf(entry -> ordered.containsAll(entry.after()) && ordered.add(entry.name()));
        }
        if (!unordered.isEmpty()) {
            throw new IllegalArgumentException("'after' forms a cycle that blocks "
                    + unordered.stream().map(Entry::name).toList());
        }
    }

    private static String describePosition(Path file, JsonLocation location) {
        return file + (location == null ? "" : ":" + location.getLineNr() + ":" + location.getColumnNr()) + ": ";
    }

    private record Reader(Path file, YAMLParser parser, Map<String, String> variables) {
        List<Entry> readEntries() throws IOException {
            if (parser.nextToken() != JsonToken.START_OBJECT
                    || !"jobs".equals(parser.nextFieldName())
                    || parser.nextToken() != JsonToken.START_ARRAY) {
                throw createError("expected 'jobs:' and a list");
            }
            List<Entry> entries = new ArrayList<>();
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                entries.add(readEntry());
            }
            if (parser.nextToken() != JsonToken.END_OBJECT || parser.nextToken() != null) {
                throw createError("expected nothing after the list of jobs");
            }
            return entries;
        }

        private Entry readEntry() throws IOException {
            if (!parser.isExpectedStartObjectToken()) {
                throw createError("expected a job with name, jar and class");
            }
            String position = describePosition(file, parser.currentTokenLocation());
            String name = "";
            String jar = "";
            String className = "";
            List<String> arguments = new ArrayList<>();
            List<String> after = List.of();
            int priority = 0;
            boolean hasIndependentLibraries = false;
            for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
                parser.nextToken();
                switch (key) {
                    case "name" -> name = readScalar();
                    case "jar" -> jar = readScalar();
                    case "class" -> className = readScalar();
                    case "after" -> after = readList();
                    case "priority" -> priority = readPriority();
                    case "independent_libraries" -> hasIndependentLibraries = readBoolean(key);
                    case "args" -> {
                        for (String argument : readList()) {
                            arguments.add(substituteVariables(argument));
                        }
                    }
                    default -> throw createError("unknown key '" + key + "'");
                }
            }
            if (name.isEmpty() || jar.isEmpty() || className.isEmpty()) {
                throw new IOException(position + "a job needs name, jar and class");
            }
            return new Entry(
                    name,
                    file.toAbsolutePath().resolveSibling(jar),
                    className,
                    arguments,
                    after,
                    priority,
                    hasIndependentLibraries);
        }

        private boolean readBoolean(String key) throws IOException {
            if (!parser.currentToken().isBoolean()) {
                throw createError(key + " must be true or false");
            }
            return parser.getBooleanValue();
        }

        private int readPriority() throws IOException {
            if (parser.currentToken() != JsonToken.VALUE_NUMBER_INT
                    || parser.getNumberType() != JsonParser.NumberType.INT) {
                throw createError("priority must be a 32-bit integer");
            }
            return parser.getIntValue();
        }

        private List<String> readList() throws IOException {
            List<String> values = new ArrayList<>();
            if (parser.currentToken() == JsonToken.VALUE_NULL) {
                return values;
            }
            if (!parser.isExpectedStartArrayToken()) {
                throw createError("expected a list, such as [a, b]");
            }
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                values.add(readScalar());
            }
            return values;
        }

        private String readScalar() throws IOException {
            if (parser.isCurrentAlias()) {
                throw createError("YAML aliases are not supported");
            }
            if (!parser.currentToken().isScalarValue()) {
                throw createError("expected a single value");
            }
            return parser.getText();
        }

        private String substituteVariables(String argument) throws IOException {
            StringBuilder result = new StringBuilder();
            Matcher matcher = VARIABLE.matcher(argument);
            while (matcher.find()) {
                String value = variables.get(matcher.group(1));
                if (value == null) {
                    throw createError(matcher.group() + " has no value; give --set " + matcher.group(1) + "=VALUE");
                }
                matcher.appendReplacement(result, Matcher.quoteReplacement(value));
            }
            return matcher.appendTail(result).toString();
        }

        private IOException createError(String problem) {
            return new IOException(describePosition(file, parser.currentTokenLocation()) + problem);
        }
    }
}
