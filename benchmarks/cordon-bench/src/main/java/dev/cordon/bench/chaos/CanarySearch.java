package dev.cordon.bench.chaos;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.cordon.untrusted.NodeInspector;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Searches what {@code cordon inspect} prints for an untrusted node. */
final class CanarySearch {
    static final String CANARY_PREFIX = "CANARY";
    /** Every generated patient ID is a labeled value, also where a note mentions it. */
    private static final Pattern CANARY = Pattern.compile("P\\d{9}|" + CANARY_PREFIX);

    private static final Pattern ENCOUNTER_ID = Pattern.compile("EN\\d{10}");

    private CanarySearch() {}

    /** @param mayHoldPartialFiles true for a killed node, whose interrupted writes cannot be decoded */
    static Event.Inspection inspectNode(String nodeId, Path directory, boolean mayHoldPartialFiles) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        String failure = "";
        try {
            new NodeInspector(output).printDirectory(directory);
        } catch (IOException e) {
            failure = mayHoldPartialFiles ? "" : e.toString();
        }
        String text = output.toString(ISO_8859_1);
        return new Event.Inspection(
                nodeId,
                CANARY.matcher(text).results().count(),
                ENCOUNTER_ID.matcher(text).results().count(),
                failure);
    }
}
