package dev.cordon.runtime.sample;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * A sample table, and the jobs that read it.
 *
 * @param jobs the settings of each job
 */
public record SampleInput(String name, String policy, Supplier<byte[]> content, List<Map<String, String>> jobs) {}
