package dev.cordon.runtime.sample;

import static dev.cordon.runtime.sample.SampleTable.CUSTOMER;
import static dev.cordon.runtime.sample.SampleTable.ITEM;
import static dev.cordon.runtime.sample.SampleTable.ORDER;
import static dev.cordon.runtime.sample.SampleTable.STORE;

import com.google.common.collect.Iterables;
import dev.cordon.analysis.JobCode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.io.DoubleWritable;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.Remapper;

/** The code and the settings of the sample jobs. */
public final class SampleCatalog {
    /** The classes are renamed, since a class on a worker's own class path is library code. */
    public static final String MAIN_CLASS = "samples.SampleJobs";

    private static final List<String> PATTERNS = List.of(
            "(?i)\\b(good|broken|arrived late)\\b", "\\d+ ?(kg|lb)", "size (\\d{2})/(\\d{2})", "\\b[a-z]+ing\\b");

    private SampleCatalog() {}

    /** Each call returns a new instance, which no cache knows. */
    public static JobCode readCode() throws IOException {
        Remapper remapper = new Remapper(Opcodes.ASM9) {
            @Override
            public String map(String internalName) {
                return renameClass(internalName.replace('/', '.')).replace('.', '/');
            }
        };
        Map<String, byte[]> classFiles = new HashMap<>();
        for (Class<?> member : Iterables.concat(
                List.of(SampleJobs.class.getNestMembers()), List.of(DeliveryJobs.class.getNestMembers()))) {
            ClassReader reader = new ClassReader(member.getName());
            ClassWriter writer = new ClassWriter(0);
            reader.accept(new ClassRemapper(writer, remapper), 0);
            classFiles.put(remapper.map(reader.getClassName()), writer.toByteArray());
        }
        return new JobCode(classFiles, List.of());
    }

    public static List<SampleInput> listInputs() {
        return List.of(
                new SampleInput("orders.csv", SampleTable.POLICY, () -> new SampleTable().encodeCsv(), listOrderJobs()),
                new SampleInput(
                        "deliveries.csv",
                        "format: csv\n" + DeliveryTable.COLUMNS,
                        () -> new DeliveryTable().encodeCsv(),
                        listDeliveryJobs()),
                new SampleInput(
                        "deliveries.jsonl",
                        "format: jsonl\n" + DeliveryTable.COLUMNS,
                        () -> new DeliveryTable().encodeJsonLines(),
                        List.of(
                                createJob(
                                        DeliveryTable.DEPOT,
                                        DeliveryJobs.JsonTotalsMapper.class,
                                        DeliveryJobs.Totals.class,
                                        DeliveryJobs.TotalsReducer.class),
                                createJob(
                                        DeliveryTable.RECIPIENT,
                                        DeliveryJobs.JsonEventMapper.class,
                                        Text.class,
                                        DeliveryJobs.HistoryReducer.class))));
    }

    private static List<Map<String, String>> listDeliveryJobs() {
        List<Map<String, String>> jobs = new ArrayList<>();
        for (int key : List.of(DeliveryTable.SHIPPED, DeliveryTable.RECIPIENT)) {
            jobs.add(createJob(key, DeliveryJobs.FeeMapper.class, Text.class, DeliveryJobs.DecimalSumReducer.class));
            jobs.add(createJob(
                    key, DeliveryJobs.DueDayMapper.class, LongWritable.class, DeliveryJobs.MedianReducer.class));
            jobs.add(createJob(
                    key, DeliveryJobs.TotalsMapper.class, DeliveryJobs.Totals.class, DeliveryJobs.TotalsReducer.class));
            jobs.add(createJob(key, DeliveryJobs.EventMapper.class, Text.class, DeliveryJobs.LatestReducer.class));
        }
        jobs.add(createJob(
                DeliveryTable.PARCEL, DeliveryJobs.EventMapper.class, Text.class, DeliveryJobs.HistoryReducer.class));
        jobs.add(createSum(DeliveryTable.DEPOT, DeliveryJobs.DepotCountMapper.class));
        return jobs;
    }

    /** Returns the settings of each job over a {@link SampleTable}. */
    static List<Map<String, String>> listOrderJobs() {
        List<Map<String, String>> jobs = new ArrayList<>();
        for (int key : List.of(STORE, CUSTOMER, ORDER, ITEM)) {
            jobs.add(createSum(key, SampleJobs.QuantityMapper.class));
            jobs.add(createJob(key, SampleJobs.PriceMapper.class, DoubleWritable.class, SampleJobs.TrendReducer.class));
            jobs.add(createJob(key, SampleJobs.MonthMapper.class, Text.class, SampleJobs.DistinctReducer.class));
            jobs.add(createJob(
                    key, SampleJobs.RangeMapper.class, SampleJobs.Range.class, SampleJobs.SpreadReducer.class));
        }
        for (String pattern : PATTERNS) {
            jobs.add(createSum(ITEM, SampleJobs.MatchMapper.class));
            jobs.getLast().put(SampleJobs.PATTERN_SETTING, pattern);
        }
        for (int key : List.of(STORE, CUSTOMER, ITEM)) {
            jobs.add(createSum(key, SampleJobs.VocabularyMapper.class));
            jobs.add(createSum(key, SampleJobs.TokenMapper.class));
            jobs.add(createSum(key, SampleJobs.RatingMapper.class));
        }
        jobs.add(createSum(STORE, SampleJobs.MemberMapper.class));
        return jobs;
    }

    private static Map<String, String> createSum(int keyColumn, Class<?> mapper) {
        return createJob(keyColumn, mapper, LongWritable.class, SampleJobs.SumReducer.class);
    }

    private static Map<String, String> createJob(int keyColumn, Class<?> mapper, Class<?> value, Class<?> reducer) {
        return new HashMap<>(Map.ofEntries(
                Map.entry("mapred.mapper.new-api", "true"),
                Map.entry("mapred.reducer.new-api", "true"),
                Map.entry(SampleJobs.KEY_SETTING, Integer.toString(keyColumn)),
                Map.entry(MRJobConfig.MAP_CLASS_ATTR, renameClass(mapper.getName())),
                Map.entry(MRJobConfig.MAP_OUTPUT_KEY_CLASS, Text.class.getName()),
                Map.entry(MRJobConfig.MAP_OUTPUT_VALUE_CLASS, renameClass(value.getName())),
                Map.entry(MRJobConfig.REDUCE_CLASS_ATTR, renameClass(reducer.getName()))));
    }

    private static String renameClass(String className) {
        return className
                .replace(SampleJobs.class.getName(), MAIN_CLASS)
                .replace(DeliveryJobs.class.getName(), "samples.DeliveryJobs");
    }
}
