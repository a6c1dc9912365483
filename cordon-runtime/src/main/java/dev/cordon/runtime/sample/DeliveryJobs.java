package dev.cordon.runtime.sample;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.text.ParseException;
import java.text.SimpleDateFormat;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.Writable;
import org.apache.hadoop.io.WritableUtils;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Reducer;

/**
 * Job code over a {@link DeliveryTable}, with parsers, filters, dates and decimals. It runs only as the renamed copy that
 * {@link SampleCatalog} makes.
 */
@SuppressWarnings({"NullAway.Init", "JavaUtilDate"})
final class DeliveryJobs {
    private DeliveryJobs() {}

    record Delivery(
            String recipient,
            String parcel,
            String depot,
            String carrier,
            String shipped,
            String due,
            String fee,
            String grams,
            String state) {
        static Delivery of(String[] fields) {
            if (fields.length != DeliveryTable.COLUMN_COUNT) {
                throw new IllegalArgumentException("fields: " + fields.length);
            }
            return new Delivery(
                    fields[DeliveryTable.RECIPIENT].trim(),
                    fields[DeliveryTable.PARCEL],
                    fields[DeliveryTable.DEPOT].trim(),
                    fields[DeliveryTable.CARRIER],
                    fields[DeliveryTable.SHIPPED],
                    fields[DeliveryTable.DUE],
                    fields[DeliveryTable.FEE],
                    fields[DeliveryTable.GRAMS],
                    fields[DeliveryTable.STATE]);
        }

        LocalDate getShippingDate() {
            return LocalDate.parse(shipped.substring(0, 10));
        }
    }

    /** One for each way in which jobs read a line. */
    static final class Parsers {
        private static final ObjectMapper JSON = new ObjectMapper();

        private Parsers() {}

        static Delivery parseByRegex(String line) {
            return Delivery.of(line.split(",(?=(?:[^\"]*\"[^\"]*\")*[^\"]*$)", -1));
        }

        static Delivery parseByCharacter(String line) {
            return Delivery.of(splitLine(line));
        }

        static Delivery parseCsvRecord(String line) throws IOException {
            try (CSVParser parser = CSVParser.parse(line, CSVFormat.DEFAULT)) {
                CSVRecord record = parser.getRecords().get(0);
                if (record.size() != DeliveryTable.COLUMN_COUNT) {
                    throw new IllegalArgumentException("fields: " + record.size());
                }
                return new Delivery(
                        record.get(DeliveryTable.RECIPIENT),
                        record.get(DeliveryTable.PARCEL),
                        record.get(DeliveryTable.DEPOT),
                        record.get(DeliveryTable.CARRIER),
                        record.get(DeliveryTable.SHIPPED),
                        record.get(DeliveryTable.DUE),
                        record.get(DeliveryTable.FEE),
                        record.get(DeliveryTable.GRAMS),
                        record.get(DeliveryTable.STATE));
            }
        }

        static Delivery parseJson(String line) throws IOException {
            JsonNode node = JSON.readTree(line);
            return new Delivery(
                    node.path("recipient").asText(),
                    node.path("parcel").asText(),
                    node.path("depot").asText(),
                    node.path("carrier").asText(),
                    node.path("shipped").asText(),
                    node.path("due").asText(),
                    node.path("fee").asText(),
                    node.path("grams").asText(),
                    node.path("state").asText());
        }

        private static String[] splitLine(String line) {
            List<String> fields = new ArrayList<>();
            StringBuilder field = new StringBuilder();
            boolean isQuoted = false;
            for (int index = 0; index < line.length(); index++) {
                char next = line.charAt(index);
                if (next == '"') {
                    isQuoted = !isQuoted;
                } else if (next == ',' && !isQuoted) {
                    fields.add(field.toString());
                    field.setLength(0);
                } else {
                    field.append(next);
                }
            }
            fields.add(field.toString());
            return fields.toArray(new String[0]);
        }
    }

    abstract static class DeliveryMapper<V> extends Mapper<LongWritable, Text, Text, V> {
        private final Text key = new Text();
        private int keyColumn;
        private LocalDate firstDate;

        @Override
        protected void setup(Context context) {
            keyColumn = context.getConfiguration().getInt(SampleJobs.KEY_SETTING, 0);
            firstDate = LocalDate.parse(context.getConfiguration().get("sample.from", "2020-03-01"));
        }

        @Override
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            Delivery delivery;
            V value;
            try {
                delivery = parseLine(line.toString());
                if (delivery.recipient().isEmpty()
                        || delivery.recipient().equals("recipient")
                        || delivery.due().isEmpty()
                        || delivery.state().equalsIgnoreCase("LOST")
                        || delivery.getShippingDate().isBefore(firstDate)) {
                    context.getCounter("sample", "skipped").increment(1);
                    return;
                }
                value = computeValue(delivery);
            } catch (IllegalArgumentException | DateTimeException | ParseException | UncheckedIOException e) {
                context.getCounter("sample", "malformed").increment(1);
                return;
            }
            key.set(
                    switch (keyColumn) {
                        case DeliveryTable.RECIPIENT -> delivery.recipient();
                        case DeliveryTable.PARCEL -> delivery.depot() + "|" + delivery.parcel();
                        case DeliveryTable.DEPOT -> delivery.depot();
                        default ->
                            String.join(
                                    "\t",
                                    delivery.shipped().substring(0, 7),
                                    delivery.carrier().replace("\"", "").toUpperCase(Locale.ROOT));
                    });
            context.write(key, value);
        }

        abstract Delivery parseLine(String line) throws IOException;

        abstract V computeValue(Delivery delivery) throws ParseException;
    }

    static final class FeeMapper extends DeliveryMapper<Text> {
        @Override
        Delivery parseLine(String line) {
            return Parsers.parseByCharacter(line);
        }

        @Override
        Text computeValue(Delivery delivery) {
            return new Text(new BigDecimal(delivery.fee())
                    .multiply(new BigDecimal("1.19"))
                    .setScale(2, RoundingMode.HALF_UP)
                    .toPlainString());
        }
    }

    static final class DueDayMapper extends DeliveryMapper<LongWritable> {
        private final SimpleDateFormat format = new SimpleDateFormat("dd.MM.yyyy", Locale.ROOT);

        @Override
        Delivery parseLine(String line) {
            return Parsers.parseByRegex(line);
        }

        @Override
        LongWritable computeValue(Delivery delivery) throws ParseException {
            return new LongWritable(format.parse(delivery.due()).getTime() / 86_400_000
                    - delivery.getShippingDate().toEpochDay());
        }
    }

    static class TotalsMapper extends DeliveryMapper<Totals> {
        @Override
        Delivery parseLine(String line) throws IOException {
            return Parsers.parseCsvRecord(line);
        }

        @Override
        Totals computeValue(Delivery delivery) {
            Totals totals = new Totals();
            LocalDateTime shipped = LocalDateTime.parse(delivery.shipped());
            totals.sums[0] = Math.round(100 * Double.parseDouble(delivery.fee()));
            totals.sums[1] = Integer.parseInt(delivery.grams());
            totals.sums[2] = ChronoUnit.MINUTES.between(shipped.toLocalDate().atStartOfDay(), shipped);
            totals.sums[3] = delivery.state().startsWith("RETURN") ? 1 : 0;
            return totals;
        }
    }

    static final class JsonTotalsMapper extends TotalsMapper {
        @Override
        Delivery parseLine(String line) throws IOException {
            return Parsers.parseJson(line);
        }
    }

    static class EventMapper extends DeliveryMapper<Text> {
        @Override
        Delivery parseLine(String line) throws IOException {
            return Parsers.parseCsvRecord(line);
        }

        @Override
        Text computeValue(Delivery delivery) {
            return new Text(String.format("%s,%s,%s", delivery.shipped(), delivery.state(), delivery.parcel()));
        }
    }

    static final class JsonEventMapper extends EventMapper {
        @Override
        Delivery parseLine(String line) throws IOException {
            return Parsers.parseJson(line);
        }
    }

    /** Keeps state, so its prefix is planned for a replay. */
    static final class DepotCountMapper extends Mapper<LongWritable, Text, Text, LongWritable> {
        private final Map<String, Long> counts = new HashMap<>();

        @Override
        protected void map(LongWritable offset, Text line, Context context) {
            String[] fields = Parsers.splitLine(line.toString());
            if (fields.length == DeliveryTable.COLUMN_COUNT && fields[DeliveryTable.STATE].equals("ARRIVED")) {
                counts.merge(fields[DeliveryTable.DEPOT], Long.parseLong(fields[DeliveryTable.GRAMS]), Long::sum);
            }
        }

        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            for (Map.Entry<String, Long> count : counts.entrySet()) {
                context.write(new Text(count.getKey()), new LongWritable(count.getValue()));
            }
        }
    }

    static final class DecimalSumReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context)
                throws IOException, InterruptedException {
            BigDecimal sum = BigDecimal.ZERO;
            long count = 0;
            for (Text value : values) {
                sum = sum.add(new BigDecimal(value.toString()));
                count++;
            }
            context.write(key, new Text(sum + "\t" + sum.divide(BigDecimal.valueOf(count), 2, RoundingMode.HALF_EVEN)));
        }
    }

    static final class MedianReducer extends Reducer<Text, LongWritable, Text, LongWritable> {
        @Override
        protected void reduce(Text key, Iterable<LongWritable> values, Context context)
                throws IOException, InterruptedException {
            List<Long> sorted = new ArrayList<>();
            for (LongWritable value : values) {
                sorted.add(value.get());
            }
            Collections.sort(sorted);
            context.write(key, new LongWritable(sorted.get(sorted.size() / 2)));
        }
    }

    static final class TotalsReducer extends Reducer<Text, Totals, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<Totals> values, Context context)
                throws IOException, InterruptedException {
            long[] sums = new long[Totals.LENGTH];
            long count = 0;
            for (Totals value : values) {
                for (int index = 0; index < Totals.LENGTH; index++) {
                    sums[index] += value.sums[index];
                }
                count++;
            }
            context.write(key, new Text(String.format(Locale.ROOT, "%d\t%.2f", sums[1], sums[0] / (100.0 * count))));
        }
    }

    static final class LatestReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context)
                throws IOException, InterruptedException {
            String latest = "";
            for (Text value : values) {
                String event = value.toString();
                if (event.compareTo(latest) > 0) {
                    latest = event;
                }
            }
            context.write(key, new Text(latest));
        }
    }

    /** Depends on the order of its values, so it has no combiner. */
    static final class HistoryReducer extends Reducer<Text, Text, Text, Text> {
        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context)
                throws IOException, InterruptedException {
            Map<String, Integer> changes = new TreeMap<>();
            String previous = "";
            for (Text value : values) {
                String state = value.toString().split(",", -1)[1];
                changes.merge(previous + ">" + state, 1, Integer::sum);
                previous = state;
            }
            context.write(
                    key,
                    new Text(changes.entrySet().stream()
                            .map(change -> change.getKey() + "=" + change.getValue())
                            .collect(Collectors.joining(";"))));
        }
    }

    static final class Totals implements Writable {
        static final int LENGTH = 4;

        final long[] sums = new long[LENGTH];

        @Override
        public void write(DataOutput output) throws IOException {
            for (int index = 0; index < LENGTH; index++) {
                WritableUtils.writeVLong(output, sums[index]);
            }
        }

        @Override
        public void readFields(DataInput input) throws IOException {
            for (int index = 0; index < LENGTH; index++) {
                sums[index] = WritableUtils.readVLong(input);
            }
        }
    }
}
