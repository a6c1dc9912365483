package dev.cordon.ingest.table;

import dev.cordon.ingest.InvalidInputException;
import dev.cordon.ingest.policy.Policy;
import dev.cordon.ingest.table.FileHead.Line;
import dev.cordon.protocol.files.ColumnClass;
import java.util.Comparator;
import java.util.List;

/** Finds the delimiter of a file without a header from the field counts of its first records, unless two fit. */
final class DelimiterSearch {
    private static final int SAMPLE_RECORDS = 1_000;

    /**
     * @param fitCount the records that have the policy's column count
     * @param commonWidth the field count of all records, or 0 if they differ
     */
    private record Reading(char delimiter, int recordCount, long fitCount, boolean fitsFirst, int commonWidth) {}

    private DelimiterSearch() {}

    static char findDelimiter(Policy policy, FileHead head) throws InvalidInputException {
        int columnCount = policy.columns().size();
        List<Reading> readings = policy.listDelimiters().stream()
                .map(delimiter -> readSample(head, delimiter, columnCount))
                .toList();
        Reading best = readings.stream()
                .max(Comparator.comparingLong(Reading::fitCount))
                .orElseThrow();
        boolean mayLeave =
                policy.columns().values().stream().anyMatch(kind -> kind != ColumnClass.COLUMN_CLASS_SENSITIVE);
        if (2 * best.fitCount() < best.recordCount() && !(policy.delimiter() != null && best.fitsFirst())) {
            throw new InvalidInputException("most of the first records do not have the policy's " + columnCount
                    + " columns; check its keys columns and delimiter");
        }
        for (Reading other : readings) {
            if (!other.equals(best)
                    && (columnCount == 1 ? mayLeave && other.commonWidth() > 1 : isRival(other, best, columnCount))) {
                throw createAmbiguityError("the first records", best.delimiter(), other.delimiter());
            }
        }
        return best.delimiter();
    }

    static InvalidInputException createAmbiguityError(String subject, char first, char second) {
        return new InvalidInputException(subject + " can be split at " + FileHead.formatDelimiter(first) + " or at "
                + FileHead.formatDelimiter(second) + "; set the policy's key 'delimiter'");
    }

    private static Reading readSample(FileHead head, char delimiter, int columnCount) {
        List<Integer> widths = head.readRecords(head.start(), delimiter, SAMPLE_RECORDS).stream()
                .map(Line::getWidth)
                .toList();
        return new Reading(
                delimiter,
                widths.size(),
                widths.stream().filter(width -> width == columnCount).count(),
                widths.indexOf(columnCount) == 0,
                widths.stream().distinct().count() == 1 ? widths.getFirst() : 0);
    }

    /**
     * Commas and semicolons are also text. They do not prove a layout if another delimiter gives every record the same
     * field count, since the file may have gained or lost a column.
     */
    private static boolean isRival(Reading other, Reading best, int columnCount) {
        boolean fitsToo = best.fitCount() == best.recordCount()
                ? other.fitCount() == best.fitCount()
                : 2 * other.fitCount() >= best.fitCount();
        boolean isBestText = best.delimiter() == ',' || best.delimiter() == ';';
        return (fitsToo && other.fitCount() > 0)
                || (isBestText
                        && other.delimiter() != ','
                        && other.commonWidth()
                                >= (other.delimiter() == ';' ? columnCount : Math.max(2, columnCount - 1)));
    }
}
