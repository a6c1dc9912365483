package dev.cordon.ingest.label.text;

/** A spelling of a text, or of a piece of a labeled value. */
public record Reading(String text, Origin origin) {
    /** How a reading was derived, from the most certain to the least. */
    public enum Origin {
        WHOLE,
        /** A piece beside a delimiter. It counts as a value, and as an own value only if it is ordinary text. */
        ITEM,
        /** An item before a colon or an equals sign. It enters the dictionary in lower case too. */
        KEY,
        /** A name or code within text. It is in the dictionary for scan fields, and otherwise like a {@link #PART}. */
        WORD,
        /**
         * What may be a name or a date, but more often is not, such as the value of a heading in prose. It is a {@link #WORD}
         * that job code may hold, and only a {@link #PART} if it is among the {@link dev.cordon.ingest.label.FrequentWords}.
         */
        AMBIGUOUS,
        /** What a value may stand for, but what is too often an ordinary word or date to enter the dictionary. */
        GUESS,
        /**
         * Text between punctuation marks, such as the state of an address. It is an own value in scan fields only, since a public
         * column may hold that part on purpose.
         */
        PART;

        public boolean countsInPublicFields() {
            return this != WORD && this != AMBIGUOUS && this != PART;
        }

        /** Whether a reading of this origin has the entries of {@link PersonNames} if it has their form. */
        public boolean mayBeName() {
            return compareTo(WORD) <= 0;
        }

        /** The origin of a reading that is derived from one of origin {@code parent}. */
        public Origin limitTo(Origin parent) {
            Origin weaker = compareTo(parent) < 0 ? parent : this;
            return weaker == GUESS && !(countsInPublicFields() && parent.countsInPublicFields()) ? PART : weaker;
        }
    }

    /** Whether the text stays out of the dictionary. */
    boolean isOwnValueOnly() {
        return switch (origin) {
            case WHOLE, KEY, WORD, AMBIGUOUS -> false;
            case ITEM -> Pieces.isOrdinaryText(text);
            case GUESS, PART -> true;
        };
    }
}
