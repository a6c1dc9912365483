package org.lanford.quality;

/** Data quality counters shared by all reports. */
public enum RowCounter {
    HEADER,
    MALFORMED,
    OUTSIDE_WINDOW,
    MISSING_VALUE,
    UNMATCHED
}
