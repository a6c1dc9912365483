package org.lanford.finance;

import com.opencsv.ICSVParser;
import com.opencsv.RFC4180ParserBuilder;
import java.io.BufferedReader;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Paths;
import java.text.ParseException;
import java.text.SimpleDateFormat;
import java.util.Calendar;
import java.util.Date;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TimeZone;
import org.apache.commons.lang3.StringUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.TaskAttemptContext;

/** Parsing and formatting shared by the finance reports. Instances are not thread-safe. */
public final class FinanceUtil {
    public static final String CSV_SPLIT = ",(?=(?:[^\"]*\"[^\"]*\")*[^\"]*$)";
    public static final String ISO_DATE = "yyyy-MM-dd";
    public static final String CLAIM_DATE = "MM/dd/yyyy";
    public static final String TIMESTAMP = "yyyy-MM-dd HH:mm:ss";
    public static final String AS_OF_DATE = "finance.asof.date";
    public static final String GROUP_BY = "finance.group.by";
    public static final TimeZone UTC = TimeZone.getTimeZone("UTC");
    public static final long MILLIS_PER_DAY = 86400000L;

    private final ICSVParser parser = new RFC4180ParserBuilder().build();

    /** Parses line with opencsv. Returns null for a header or a malformed row. */
    public String[] parseRow(Text line, int fieldCount) {
        String row = line.toString();
        if (StringUtils.countMatches(row, '"') % 2 != 0) {
            return null;
        }
        try {
            return validateRow(parser.parseLine(row), fieldCount);
        } catch (IOException e) {
            return null;
        }
    }

    /** Splits line with CSV_SPLIT. Returns null for a header or a malformed row. */
    public static String[] splitRow(Text line, int fieldCount) {
        String[] fields = line.toString().split(CSV_SPLIT, -1);
        for (int i = 0; i < fields.length; i++) {
            fields[i] = StringUtils.strip(fields[i].trim(), "\"");
        }
        return validateRow(fields, fieldCount);
    }

    private static String[] validateRow(String[] fields, int fieldCount) {
        return fields == null || fields.length != fieldCount || fields[0].endsWith("_id") ? null : fields;
    }

    /** Parses amount; a blank amount is zero. */
    public static BigDecimal parseMoney(String amount) {
        return StringUtils.isBlank(amount) ? BigDecimal.ZERO : new BigDecimal(amount.trim());
    }

    public static String formatMoney(BigDecimal amount) {
        return amount.setScale(2, RoundingMode.HALF_UP).toPlainString();
    }

    public static String formatRatio(BigDecimal numerator, BigDecimal denominator) {
        return denominator.signum() == 0
                ? "n/a"
                : numerator.divide(denominator, 4, RoundingMode.HALF_UP).toPlainString();
    }

    public static BigDecimal toIndicator(boolean condition) {
        return condition ? BigDecimal.ONE : BigDecimal.ZERO;
    }

    public static SimpleDateFormat createDateFormat(String pattern) {
        SimpleDateFormat format = new SimpleDateFormat(pattern, Locale.US);
        format.setTimeZone(UTC);
        format.setLenient(false);
        return format;
    }

    public static Date getAsOfDate(Configuration conf) {
        String value = conf.get(AS_OF_DATE, "");
        try {
            return createDateFormat(ISO_DATE).parse(value);
        } catch (ParseException e) {
            throw new IllegalArgumentException(AS_OF_DATE + " must be yyyy-MM-dd, got: " + value, e);
        }
    }

    public static Date addToDate(Date date, int calendarField, int amount) {
        Calendar calendar = Calendar.getInstance(UTC, Locale.US);
        calendar.setTime(date);
        calendar.add(calendarField, amount);
        return calendar.getTime();
    }

    /** Returns the number of calendar days from start to end. */
    public static int countDays(Date start, Date end) {
        return (int) (Math.floorDiv(end.getTime(), MILLIS_PER_DAY) - Math.floorDiv(start.getTime(), MILLIS_PER_DAY));
    }

    /** Loads the localized cache file linkName, keyed by its first column. */
    public static Map<String, String[]> loadLookup(String linkName) throws IOException {
        Map<String, String[]> rows = new HashMap<>();
        ICSVParser lookupParser = new RFC4180ParserBuilder().build();
        try (BufferedReader reader = Files.newBufferedReader(Paths.get(linkName), StandardCharsets.UTF_8)) {
            reader.readLine();
            String line;
            while ((line = reader.readLine()) != null) {
                String[] fields = lookupParser.parseLine(line);
                rows.put(fields[0], fields);
            }
        }
        return rows;
    }

    public static void countMalformed(TaskAttemptContext context) {
        context.getCounter("Finance", "MALFORMED_OR_HEADER_ROWS").increment(1);
    }
}
