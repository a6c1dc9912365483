package dev.cordon.ingest.label.record;

/** Why a record is left out of the sanitized block. The ordinal is sent in {@code RecordLabels}. */
public enum Exclusion {
    HEADER("header or title"),
    BLANK("blank"),
    MALFORMED("malformed"),
    UNCLOSED_QUOTE("with a quote that is never closed"),
    AFTER_MALFORMED("possibly the rest of a malformed record"),
    UNDECODABLE("not valid in the policy's encoding"),
    WHOLLY_LABELED("labeled '*' or with an unknown column"),
    UNUSUAL_SHAPE("with an unusually quoted withheld field"),
    IRREGULAR_JSON("with whitespace around the object, or half a surrogate pair"),
    TOTAL("a total row"),
    EARLIER_VERSION("left out of the replaced version");

    private final String description;

    Exclusion(String description) {
        this.description = description;
    }

    public String getDescription() {
        return description;
    }
}
