package dev.cordon.ingest.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Streams;
import dev.cordon.format.typed.RecordType;
import dev.cordon.ingest.InvalidInputException;
import dev.cordon.ingest.policy.Policy;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The title and the header of a {@link dev.cordon.format.typed typed table}.
 *
 * @param end the offset after the header
 */
record TypedHeader(RecordType type, int end) {
    private static final byte[] PREFIX = RecordType.TITLE_PREFIX.getBytes(UTF_8);

    /** Returns null for an empty file, and for the plain CSV that earlier releases stored of a Parquet file. */
    static @Nullable TypedHeader find(byte[] head) throws InvalidInputException {
        if (!Arrays.equals(head, 0, Math.min(head.length, PREFIX.length), PREFIX, 0, PREFIX.length)) {
            return null;
        }
        int titleEnd = ByteSearch.findLineEnd(head, 0, head.length);
        RecordParser names = new TypedRowParser(head, Math.min(titleEnd + 1, head.length), head.length, _ -> false);
        if (!names.parseNextRecord() || names.getContentEnd() == head.length) {
            throw new InvalidInputException("the schema exceeds the limit of " + head.length + " bytes");
        }
        return new TypedHeader(
                RecordType.parseJson(new String(head, PREFIX.length, titleEnd - PREFIX.length, UTF_8)),
                names.getRecordEnd());
    }

    /** Refuses a policy that names what the type lacks, or that contradicts itself. */
    void verifyPolicy(Policy policy) throws InvalidInputException {
        Set<String> missing = policy.listRequiredColumns();
        for (RecordType.Column column : type.getColumns()) {
            List<String> paths =
                    column.paths().stream().map(Policy::normalizeName).toList();
            paths.forEach(missing::remove);
            for (int depth = 1; depth < paths.size(); depth++) {
                policy.verifyNestedClass(paths.subList(0, depth + 1));
            }
        }
        if (!missing.isEmpty()) {
            throw new InvalidInputException("the file lacks the policy's columns " + missing
                    + "; 'cordon policy init' lists its fields, and 'optional' those that may be absent");
        }
        Set<String> valuePaths = type.getColumns().stream()
                .map(column -> Policy.normalizeName(column.name()))
                .collect(Collectors.toSet());
        for (String name : Streams.concat(
                        Stream.ofNullable(policy.subject()),
                        Stream.ofNullable(policy.labelColumn()),
                        policy.domains().keySet().stream())
                .toList()) {
            if (!valuePaths.contains(name) && hasPath(name)) {
                policy.verifyStructure(name);
            }
        }
    }

    private boolean hasPath(String name) {
        return type.getColumns().stream()
                .flatMap(column -> column.paths().stream())
                .anyMatch(path -> Policy.normalizeName(path).equals(name));
    }
}
