package dev.cordon.reference;

import java.util.List;
import org.apache.hadoop.mapreduce.Counters;

/** The result of one map task. {@code runs} are in emission order, and are absent when the job has no reducer. */
record MapOutput(List<SortedRun> runs, Counters counters) {}
