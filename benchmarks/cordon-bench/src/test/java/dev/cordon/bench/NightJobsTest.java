package dev.cordon.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.bench.data.DataSpec;
import dev.cordon.bench.data.Dataset;
import dev.cordon.bench.data.Profile;
import dev.cordon.bench.jobs.JobRun;
import dev.cordon.bench.jobs.NightJobs;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.util.Tool;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NightJobsTest {
    /** Their reducers see the order of values, which stock Hadoop does not fix. */
    private static final Pattern ORDER_DEPENDENT = Pattern.compile(
            ".*\\.(CostliestProcedure|RichestVocabulary|PatientLatest|CopayTotal|MovingAverage|LabValueTotal|OutlookStreak|TopCategories)");

    private record Outcome(Map<String, String> files, Map<String, Long> counters) {}

    @TempDir
    Path directory;

    @Test
    void runsHaveTheDefinedMix() throws Exception {
        List<JobRun> runs = NightJobs.listRuns();
        Map<String, Long> counts = runs.stream()
                .collect(Collectors.groupingBy(
                        run -> run.category() + (run.work() == JobRun.Work.CHEAP ? "" : " text"),
                        TreeMap::new,
                        Collectors.counting()));
        assertThat(counts)
                .hasToString("{BY_DIAGNOSIS=10, BY_DIAGNOSIS text=5, COHORT text=5, OTHER=10, PER_ACCOUNT=15, "
                        + "PER_ACCOUNT text=5, PER_PATIENT=15, PER_PATIENT text=10, ROLLUP=50, ROLLUP text=35, "
                        + "UNSPLITTABLE=15, UNSPLITTABLE text=5}");
        assertThat(runs).filteredOn(run -> run.work() == JobRun.Work.REGEX).hasSize(33);
        assertThat(runs).extracting(run -> run.className() + run.parameters()).doesNotHaveDuplicates();
        assertThat(runs.stream().map(JobRun::className).distinct()).hasSizeGreaterThanOrEqualTo(30);
    }

    @Test
    void referenceAgreesWithStockHadoopOnEveryOrderIndependentClass() throws Exception {
        Dataset dataset = Dataset.generate(new DataSpec(Profile.WIDE, 400, 1), directory);
        URL[] jar = {NightJobs.writeJar(directory).toUri().toURL()};
        Set<String> classNames = new HashSet<>();
        List<Callable<Void>> checks = new ArrayList<>();
        for (JobRun run : NightJobs.listRuns()) {
            if (classNames.add(run.className())) {
                checks.add(() -> {
                    Outcome actual = runDriver(run, jar, dataset, "cordon-reference");
                    assertThat(String.join("", actual.files().values()))
                            .as(run.name())
                            .isNotEmpty();
                    if (!ORDER_DEPENDENT.matcher(run.className()).matches()) {
                        assertThat(actual).as(run.name()).isEqualTo(runDriver(run, jar, dataset, "local"));
                    }
                    return null;
                });
            }
        }
        try (var executor = Executors.newFixedThreadPool(4)) {
            for (Future<Void> check : executor.invokeAll(checks)) {
                check.get();
            }
        }
    }

    /** Counters are compared for the drivers that expose their job. */
    private Outcome runDriver(JobRun run, URL[] jar, Dataset dataset, String framework) throws Exception {
        String[] arguments = run.resolveArguments(
                        dataset.getEncountersDirectory().toString(),
                        dataset.getFacilitiesDirectory().toString(),
                        directory.resolve(framework).toString())
                .toArray(String[]::new);
        Map<String, Long> counters = new TreeMap<>();
        try (URLClassLoader loader = new URLClassLoader(jar)) {
            Thread.currentThread().setContextClassLoader(loader);
            Configuration configuration = new Configuration();
            configuration.set("mapreduce.framework.name", framework);
            configuration.set("hadoop.tmp.dir", directory.resolve("tmp").toString());
            configuration.set(
                    "mapreduce.jobtracker.staging.root.dir",
                    directory.resolve("staging").toString());
            configuration.setInt(Job.PROGRESS_MONITOR_POLL_INTERVAL_KEY, 20);
            configuration.setInt(MRJobConfig.IO_SORT_MB, 1);
            Class<?> driver = loader.loadClass(run.className());
            if (driver.getConstructor().newInstance() instanceof Tool tool) {
                tool.setConf(configuration);
                assertThat(tool.run(arguments)).as(run.name()).isZero();
            } else {
                Job job = (Job) driver.getMethod("createJob", Configuration.class, String[].class)
                        .invoke(null, configuration, arguments);
                assertThat(job.waitForCompletion(true)).as(run.name()).isTrue();
                String compared = "UNPARSED_LINES|MAP_(IN|OUT)PUT_RECORDS|REDUCE_(INPUT_GROUPS|OUTPUT_RECORDS)"
                        + (job.getCombinerClass() == null ? "|REDUCE_INPUT_RECORDS" : "");
                job.getCounters()
                        .forEach(group -> group.forEach(counter -> {
                            if (counter.getName().matches(compared)) {
                                counters.put(counter.getName(), counter.getValue());
                            }
                        }));
            }
        }
        Path output = Path.of(arguments[1]);
        Map<String, String> files = new TreeMap<>();
        try (Stream<Path> paths = Files.walk(output)) {
            for (Path file : paths.filter(path ->
                            Files.isRegularFile(path) && !path.toString().endsWith(".crc"))
                    .toList()) {
                files.put(output.relativize(file).toString(), Files.readString(file));
            }
        }
        return new Outcome(files, counters);
    }
}
