package dev.cordon.ingest.label.record;

import dev.cordon.ingest.label.text.NormalizedText;
import dev.cordon.ingest.label.text.PersonNames;
import dev.cordon.ingest.label.text.Reading.Origin;
import dev.cordon.ingest.label.text.Subject;
import dev.cordon.ingest.table.FieldKinds;
import dev.cordon.ingest.table.RecordParser;
import dev.cordon.ingest.table.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A cursor over the spellings and pieces of a labeled field, which applies the rules that depend on its column. */
public final class LabeledValue {
    private final Schema schema;
    private final NormalizedText text;
    private Schema.Column column = Schema.UNLISTED;
    private @Nullable RecordParser entries;
    private int nextEntryIndex;
    private boolean isMapKey;
    private boolean isAtStart;
    private boolean isReference;
    private Origin origin = Origin.WHOLE;
    private @Nullable List<String> nameWords;

    /** @param text receives each spelling */
    public LabeledValue(Schema schema, NormalizedText text) {
        this.schema = schema;
        this.text = text;
    }

    /** Each entry of a field below a list is a value of its own. */
    public void setValue(RecordParser record, int field) {
        entries = record.parseEntries(field);
        nextEntryIndex = 1;
        text.setValue(entries == null ? record : entries, entries == null ? field : 0);
        reset(schema.getValueColumn(record, field), record.isMapKey(field));
    }

    public void setValue(Fragments.Fragment fragment, Schema.Column fragmentColumn) {
        entries = null;
        text.setValue(fragment.text());
        reset(fragmentColumn, fragment.isMapKey());
    }

    private void reset(Schema.Column valueColumn, boolean isMemberName) {
        column = valueColumn;
        isMapKey = isMemberName;
        isAtStart = true;
        if (isScanColumn()) {
            text.markFreeText();
        }
        isReference = schema.getSubjectColumn() >= 0
                && column.key() == schema.getColumn(schema.getSubjectColumn()).key()
                && !text.hasCharacter('|')
                && Subject.isReference(text);
    }

    private boolean isScanColumn() {
        return !column.isSensitive() && !column.isPublic();
    }

    /** Moves to the next spelling. Returns false when none remains. */
    public boolean readNextSpelling() {
        if (!isAtStart && !text.decodeEscapes() && !readNextEntry()) {
            return false;
        }
        isAtStart = false;
        origin = resolveOrigin();
        nameWords = null;
        return true;
    }

    private boolean readNextEntry() {
        if (entries == null || nextEntryIndex == entries.getFieldCount()) {
            return false;
        }
        text.setValue(entries, nextEntryIndex++);
        reset(column, isMapKey);
        return true;
    }

    public Origin getOrigin() {
        return origin;
    }

    /** The {@link PersonNames#listWords words} of the current spelling. */
    public List<String> listNameWords() {
        if (nameWords == null) {
            nameWords = PersonNames.listWords(text);
        }
        return nameWords;
    }

    /** Weakens the origin of the current spelling. */
    public void limitOrigin(Origin limit) {
        origin = origin.limitTo(limit);
    }

    public boolean entersDictionary() {
        return origin.compareTo(Origin.AMBIGUOUS) <= 0 && !text.isOwnValueOnly();
    }

    private Origin resolveOrigin() {
        Origin resolved = text.getOrigin();
        if (isMapKey && resolved == Origin.WHOLE && FieldKinds.isPropertyName(text.getSpelling())) {
            resolved = Origin.KEY;
        }
        if (resolved == Origin.KEY && schema.findSimilarColumn(text.getSpelling()) >= 0) {
            return Origin.PART;
        }
        // The prefix of a subject's reference is in every record. A bar may instead join the parts of a key, such as a
        // name.
        if (isReference
                && resolved != Origin.WHOLE
                && text.countDigits(0, text.getTokenCount()) == 0
                && !text.hasCharacter('@')) {
            return Origin.PART;
        }
        // The capitalized words of one labeled note are in all the others.
        return resolved == Origin.WORD && isScanColumn() ? Origin.PART : resolved;
    }
}
