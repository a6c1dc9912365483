package dev.cordon.format;

/** How the fields of a block relate to the bytes of its records. */
public sealed interface RecordLayout {
    /** A field is its raw text, quotes included, and a record is its fields joined by {@code delimiter}. */
    record Delimited(char delimiter) implements RecordLayout {}

    /**
     * A record is a JSON object. A field is the member's value as written, and is empty for an absent member. A question
     * mark precedes the value of a member whose name is spelled differently from its column's. In a sensitive column, an
     * array or object is only its first character.
     *
     * <p>The members of a nested object may be columns too. Its own field is then <code>{</code>, {@code [} and the length
     * for an array of objects, {@code [} for any other array, {@code null}, or {@code ?} for another value. Below an array, a
     * field has one entry for each of the parent's objects, and {@link #SEPARATOR} precedes each entry.
     */
    record JsonMembers() implements RecordLayout {
        /** It cannot occur in JSON text. It also joins the member names in the name of an original block's column. */
        public static final char SEPARATOR = '\u001F';
    }

    /** The fields do not determine what a parser reads from the record, so no mapper runs on them. */
    record Opaque() implements RecordLayout {}

    /** The byte that {@link ColumnFacts#hasDelimiter} reports, or -1 for none. */
    default int getSpecialByte() {
        return switch (this) {
            case Delimited(char delimiter) -> delimiter;
            case JsonMembers _ -> '\\';
            case Opaque _ -> -1;
        };
    }

    default Quoting getQuoting() {
        return this instanceof JsonMembers ? Quoting.JSON : Quoting.RFC_4180;
    }

    /** How a field encloses and escapes its value. */
    enum Quoting {
        RFC_4180,
        JSON
    }
}
