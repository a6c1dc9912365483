package dev.cordon.ingest.label;

/** A spelling of a text, or of an item of a labeled value. */
record Reading(String text, Origin origin) {
    /** How a reading was derived, from the most certain to the least. */
    enum Origin {
        WHOLE,
        /** An element of a collection in brackets. */
        ELEMENT,
        /** An item of a list without brackets. */
        ITEM,
        /** The key of an object. {@link ObjectKeys} decides whether it enters the dictionary. */
        KEY,
        /** As {@link #KEY}, in a map without brackets. It may be a prefix instead, as in {@code SNOMED:44054006}. */
        UNBRACKETED_KEY,
        /** What a value may stand for, but what is too often an ordinary word or date to enter the dictionary. */
        GUESS,
        /**
         * A piece that may be an item, or only a part of one, such as the state of an address. It is an own value in
         * scan fields only, since a public column may hold that part on purpose.
         */
        PART;

        boolean isKey() {
            return this == KEY || this == UNBRACKETED_KEY;
        }

        Origin limitTo(Origin limit) {
            return compareTo(limit) < 0 ? limit : this;
        }
    }

    /** Whether the text stays out of the dictionary. */
    boolean isOwnValueOnly() {
        return switch (origin) {
            case WHOLE, KEY, UNBRACKETED_KEY -> false;
            case ELEMENT, ITEM -> ListItems.isOrdinaryText(text);
            case GUESS, PART -> true;
        };
    }
}
