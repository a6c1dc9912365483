package dev.cordon.trusted.plan;

import java.io.IOException;
import java.text.ParseException;
import java.text.SimpleDateFormat;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Mapper;

/** Mappers of lines that hold one ISO date, each with another way to use the setting {@code date}. */
@SuppressWarnings({
    "NullAway",
    "JavaUtilDate",
    "ReferenceEquality",
    "NonFinalStaticField",
    "StaticAssignmentInConstructor"
})
final class DateMappers {
    private DateMappers() {}

    public abstract static class Base extends Mapper<LongWritable, Text, Text, Text> {
        abstract void setDate(String text) throws ParseException;

        abstract String classifyDate(String text) throws ParseException;

        @Override
        protected void setup(Context context) throws IOException {
            try {
                setDate(context.getConfiguration().get("date"));
            } catch (ParseException e) {
                throw new IOException(e);
            }
        }

        @Override
        protected void map(LongWritable key, Text line, Context context) throws IOException, InterruptedException {
            try {
                context.write(line, new Text(classifyDate(line.toString())));
            } catch (ParseException e) {
                throw new IOException(e);
            }
        }
    }

    public abstract static class LocalBase extends Base {
        LocalDate today;

        abstract String classifyDate(LocalDate date);

        @Override
        void setDate(String text) {
            today = LocalDate.parse(text);
        }

        @Override
        String classifyDate(String text) {
            return classifyDate(LocalDate.parse(text));
        }
    }

    public record Period(LocalDate first, LocalDate last) {}

    public static class Accessors extends Base {
        final DateTimeFormatter format = DateTimeFormatter.ofPattern("yyyy-MM-dd");
        Period period;

        @Override
        void setDate(String text) {
            LocalDate last = LocalDate.parse(text, format);
            period = new Period(last.minusDays(9), last);
        }

        @Override
        String classifyDate(String text) {
            return "" + isBetween(LocalDate.parse(text, format), period.first(), period.last());
        }

        static boolean isBetween(LocalDate date, LocalDate first, LocalDate last) {
            return first.compareTo(date) <= 0 && !date.isAfter(last);
        }
    }

    public static class RecordText extends Accessors {
        @Override
        String classifyDate(String text) {
            return text.endsWith("01") ? period.toString() : "";
        }
    }

    public static class Calendars extends Base {
        final SimpleDateFormat format = new SimpleDateFormat("yyyy-MM-dd");
        final Text scratch = new Text();
        Date end;
        Date monthStart;

        @Override
        void setDate(String text) throws ParseException {
            end = format.parse(text);
            Calendar calendar = Calendar.getInstance();
            calendar.setTime(end);
            calendar.set(Calendar.DAY_OF_MONTH, 1);
            monthStart = calendar.getTime();
        }

        @Override
        String classifyDate(String text) throws ParseException {
            Date date = format.parse(text);
            return date.before(monthStart) ? "old" : date.getTime() >= end.getTime() ? "new" : "current";
        }
    }

    public static class Strings extends Base {
        String today;
        String month;

        @Override
        void setDate(String text) {
            today = text;
            month = text.substring(0, 7);
        }

        @Override
        String classifyDate(String text) {
            return text.equals(today) ? "today" : text.startsWith(month) ? "month" : "" + (text.compareTo(today) > 0);
        }
    }

    public static class Numbers extends Base {
        static long firstDay;
        int lastNumber;

        @Override
        void setDate(String text) {
            firstDay = LocalDate.parse(text).toEpochDay() - 7;
            lastNumber = Integer.parseInt(text.replace("-", ""));
        }

        @Override
        String classifyDate(String text) {
            return (firstDay < LocalDate.parse(text).toEpochDay()) + " "
                    + (Integer.parseInt(text.replace("-", "")) <= lastNumber);
        }
    }

    public static class Times extends Base {
        LocalDateTime midnight;
        YearMonth month;

        @Override
        void setDate(String text) {
            midnight = LocalDate.parse(text).atStartOfDay();
            month = YearMonth.from(midnight);
        }

        @Override
        String classifyDate(String text) {
            LocalDateTime time = LocalDate.parse(text).atStartOfDay();
            return midnight.isAfter(time) + " " + month.equals(YearMonth.from(time));
        }
    }

    public static class AgeInWindow extends LocalBase {
        @Override
        String classifyDate(LocalDate date) {
            return date.isAfter(today) ? "" + ChronoUnit.DAYS.between(today, date) : "";
        }
    }

    public static class Difference extends LocalBase {
        @Override
        String classifyDate(LocalDate date) {
            return "" + (today.toEpochDay() - date.toEpochDay() > 10);
        }
    }

    public static class Lag extends LocalBase {
        @Override
        String classifyDate(LocalDate date) {
            long lag = ChronoUnit.DAYS.between(date, today);
            return lag < 0 || lag > 4 ? "" + date.isBefore(today.minusDays(20)) : "" + lag;
        }
    }

    public static class Millis extends Calendars {
        @Override
        String classifyDate(String text) throws ParseException {
            Date date = format.parse(text);
            int age = countDays(date, end);
            long difference = date.getTime() + 5_000 - end.getTime();
            return (age >= 0 && age < 6) + " " + (difference / 86_400_000 == 0) + " "
                    + (TimeUnit.MILLISECONDS.toDays(difference) > 2);
        }

        static int countDays(Date start, Date end) {
            return (int) (Math.floorDiv(end.getTime(), 86_400_000L) - Math.floorDiv(start.getTime(), 86_400_000L));
        }
    }

    public static class Overflow extends LocalBase {
        @Override
        String classifyDate(LocalDate date) {
            return "" + ((int) (today.toEpochDay() - date.toEpochDay()) + Integer.MAX_VALUE > 0);
        }
    }

    public static class Doubled extends LocalBase {
        @Override
        String classifyDate(LocalDate date) {
            long age = today.toEpochDay() - date.toEpochDay();
            return "" + (age + age > 9);
        }
    }

    public static class Magnitude extends LocalBase {
        @Override
        String classifyDate(LocalDate date) {
            return "" + date.compareTo(today);
        }
    }

    public static class Stored extends LocalBase {
        @Override
        String classifyDate(LocalDate date) {
            LocalDate[] dates = {today};
            return "" + date.isBefore(new Period(dates[0], date).first());
        }
    }

    public static class Supplied extends LocalBase {
        final Supplier<LocalDate> supplier = () -> today;

        @Override
        String classifyDate(LocalDate date) {
            return "" + date.isBefore(supplier.get());
        }
    }

    public static class Weekday extends LocalBase {
        int weekday;

        @Override
        void setDate(String text) {
            super.setDate(text);
            weekday = today.getDayOfMonth() % 2;
        }

        @Override
        String classifyDate(LocalDate date) {
            return weekday + " " + date.isBefore(today);
        }
    }

    public static class Lazy extends LocalBase {
        LocalDate start;

        @Override
        protected void map(LongWritable key, Text line, Context context) throws IOException, InterruptedException {
            if (start == null) {
                start = today.minusDays(3);
            }
            context.write(line, new Text(classifyDate(line.toString())));
        }

        @Override
        String classifyDate(LocalDate date) {
            return "" + date.isBefore(start);
        }
    }

    public static class Captured extends LocalBase {
        Predicate<LocalDate> isOld;

        @Override
        void setDate(String text) {
            LocalDate date = LocalDate.parse(text);
            isOld = other -> other.isBefore(date);
        }

        @Override
        String classifyDate(LocalDate date) {
            return "" + isOld.test(date);
        }
    }

    public static class StaticList extends LocalBase {
        static final List<LocalDate> DAYS = new ArrayList<>();

        @Override
        void setDate(String text) {
            DAYS.add(LocalDate.parse(text));
        }

        @Override
        String classifyDate(LocalDate date) {
            return "" + DAYS.contains(date);
        }
    }

    public static class Matched extends Base {
        Matcher matcher;

        @Override
        void setDate(String text) {
            matcher = Pattern.compile(text).matcher("");
        }

        @Override
        String classifyDate(String text) {
            return "" + matcher.reset(text).matches();
        }
    }

    public static class Zoned extends LocalBase {
        DateTimeFormatter format;

        @Override
        void setDate(String text) {
            format = DateTimeFormatter.ISO_LOCAL_TIME.withZone(
                    ZoneOffset.ofHours(LocalDate.parse(text).getDayOfMonth() % 3));
        }

        @Override
        String classifyDate(LocalDate date) {
            return format.format(date.atStartOfDay().toInstant(ZoneOffset.UTC));
        }
    }

    public static class TextTable extends Zoned {
        @Override
        void setDate(String text) {
            format = new DateTimeFormatterBuilder()
                    .appendText(ChronoField.NANO_OF_SECOND, Map.of(0L, text))
                    .toFormatter();
        }
    }

    public static class SetupOutput extends Accessors {
        @Override
        protected void setup(Context context) throws IOException {
            super.setup(context);
            context.getCounter("dates", context.getConfiguration().get("date")).increment(1);
        }
    }

    public static class RecordSetting extends Accessors {
        @Override
        protected void map(LongWritable key, Text line, Context context) throws IOException, InterruptedException {
            context.write(line, new Text(context.getConfiguration().get("date")));
        }
    }
}
