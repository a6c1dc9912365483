package dev.cordon.ingest.label.dictionary;

/** Why a field outside a sensitive column is withheld. The ordinal is sent in {@code RecordLabels}. */
public enum WithholdingReason {
    LABEL,
    OWN_RECORD,
    OWN_SUBJECT,
    DICTIONARY,
    PATTERN,
    UNDECODABLE,
    OUTSIDE_DOMAIN,
    EARLIER_VERSION;

    private static final int ORDINAL_BITS = 3;

    public int encodeField(int columnIndex) {
        return columnIndex << ORDINAL_BITS | ordinal();
    }

    public static int getColumnIndex(int withheldField) {
        return withheldField >>> ORDINAL_BITS;
    }

    public static int getOrdinal(int withheldField) {
        return withheldField & ((1 << ORDINAL_BITS) - 1);
    }
}
