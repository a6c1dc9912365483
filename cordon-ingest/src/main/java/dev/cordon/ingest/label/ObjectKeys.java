package dev.cordon.ingest.label;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.cordon.ingest.label.Reading.Origin;
import dev.cordon.ingest.table.FieldKinds;
import dev.cordon.ingest.table.RecordParser;
import dev.cordon.ingest.table.Records;
import dev.cordon.ingest.table.Schema;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Distinguishes the keys of a batch's objects that may be data from those of a schema. A schema key is a column name, or
 * occurs for most of the subjects that have an object in some column.
 */
final class ObjectKeys {
    /** Fewer subjects may share a relative. */
    private static final int MIN_SUBJECT_COUNT = 8;

    private static final int MAX_SAMPLED_SUBJECTS = 500;

    private final Records records;
    /** Computed for the first key, so that a batch without objects is not read again. */
    private @Nullable Set<Long> schemaKeys;

    private record ColumnSample(Set<Long> subjects, SetMultimap<Long, Long> subjectsByKey) {
        Stream<Long> listSchemaKeys() {
            int minimumCount = Math.max(MIN_SUBJECT_COUNT, subjects.size() / 2 + 1);
            return subjectsByKey.keySet().stream()
                    .filter(key -> subjectsByKey.get(key).size() >= minimumCount);
        }
    }

    ObjectKeys(Records records) {
        this.records = records;
    }

    static boolean isCapitalized(NormalizedText key) {
        return key.getSpelling().codePoints().limit(1).anyMatch(Character::isUpperCase);
    }

    /**
     * Returns the origin of the current spelling of {@code value}, which is {@link Origin#KEY} only for a key that may be data.
     *
     * @param isMapKey whether the whole of {@code value} is the name of a nested member in JSON Lines
     */
    Origin resolveOrigin(NormalizedText value, boolean isMapKey) {
        if (!isKey(value, isMapKey)) {
            return value.getOrigin();
        }
        if (schemaKeys == null) {
            schemaKeys = findSchemaKeys();
        }
        if (!schemaKeys.contains(value.computeKey()) && records.schema().findSimilarColumn(value.getSpelling()) < 0) {
            return Origin.KEY;
        }
        // A public column may hold the prefix of a code.
        if (value.getOrigin() == Origin.UNBRACKETED_KEY) {
            return Origin.PART;
        }
        // A public object may share a key such as id or type.
        return !isCapitalized(value) && FieldKinds.isPropertyName(value.getSpelling()) ? Origin.PART : Origin.GUESS;
    }

    /** In JSON Lines, a key that is not spelled like a property is a value however often it occurs. */
    private static boolean isKey(NormalizedText value, boolean isMapKey) {
        return value.getOrigin().isKey()
                || (isMapKey && !value.isOwnValueOnly() && FieldKinds.isPropertyName(value.getSpelling()));
    }

    private Set<Long> findSchemaKeys() {
        Schema schema = records.schema();
        Map<Integer, ColumnSample> samplesByColumn = new HashMap<>();
        NormalizedText text = new NormalizedText();
        LabelReader labels = new LabelReader(records);
        RecordParser record = labels.record;
        while (labels.readNextRecord()) {
            if (record.getStatus() == RecordParser.Status.BLANK || !labels.framing.isAligned()) {
                continue;
            }
            long subject = computeSubjectHash(labels, text);
            for (int field = 0; field < record.getFieldCount(); field++) {
                if (schema.getLabelColumn() < 0
                        && !schema.getValueColumn(record, field).isSensitive()) {
                    continue;
                }
                ColumnSample sample = samplesByColumn.computeIfAbsent(
                        field < schema.getColumnCount() ? field : record.findParentColumn(field),
                        _ -> new ColumnSample(new HashSet<>(), HashMultimap.create()));
                if (sample.subjects().size() < MAX_SAMPLED_SUBJECTS) {
                    text.setValue(record, field);
                    do {
                        if (isKey(text, record.isMapKey(field))) {
                            sample.subjects().add(subject);
                            sample.subjectsByKey().put(text.computeKey(), subject);
                        }
                    } while (text.decodeEscapes());
                }
            }
        }
        return samplesByColumn.values().stream()
                .flatMap(ColumnSample::listSchemaKeys)
                .collect(Collectors.toSet());
    }

    /** A record without a subject counts as one of its own. Overwrites {@code buffer}. */
    private static long computeSubjectHash(LabelReader labels, NormalizedText buffer) {
        long hash = ValueMatcher.NO_SUBJECT;
        for (long subjectKey : labels.readSubjectKeys(labels.record, buffer)) {
            hash += subjectKey;
        }
        return hash == ValueMatcher.NO_SUBJECT ? labels.record.getRecordStart() : hash;
    }
}
