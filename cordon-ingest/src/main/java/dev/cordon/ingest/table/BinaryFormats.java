package dev.cordon.ingest.table;

import dev.cordon.ingest.policy.Policy.Format;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Recognizes the formats that are no text, since Hive and MapReduce write their files without an extension. */
public final class BinaryFormats {
    public static final int HEAD_BYTES = 256;

    /** A header may start with ORC or PAR1 too, but it has no control character other than a delimiter. */
    private static final Map<Format, Pattern> STARTS = Map.of(
            Format.ORC, Pattern.compile("(?s)ORC.*[\\x04-\\x08\\x0E-\\x19]"),
            Format.PARQUET, Pattern.compile("PAR1\\x15"),
            Format.AVRO, Pattern.compile("(?s)Obj\\x01.*avro\\."),
            Format.SEQUENCEFILE, Pattern.compile("SEQ\\x06"));

    private BinaryFormats() {}

    /** Returns the format of a file that starts with {@code head}, or null for any other file. */
    public static @Nullable Format findFormat(byte[] head) {
        String start = new String(head, 0, Math.min(head.length, HEAD_BYTES), StandardCharsets.ISO_8859_1);
        return STARTS.entrySet().stream()
                .filter(format -> format.getValue().matcher(start).lookingAt())
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(null);
    }
}
