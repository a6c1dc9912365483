package dev.cordon.local;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.Reader;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How a local cluster's processes are launched.
 *
 * @param workerHeap the maximum heap of each worker, in the notation of {@code -Xmx}
 * @param cores a list such as {@code 0-7,12}: each worker is pinned to the next core, trusted workers first, and the
 *     other processes share the rest; empty for no pinning
 * @param javaOptions further JVM options for every process
 */
public record LaunchOptions(String workerHeap, String cores, List<String> javaOptions) {
    private static final Pattern HEAP = Pattern.compile("[1-9]\\d*[mMgG]");
    private static final Pattern CORE_RANGE = Pattern.compile("(\\d{1,4})(?:-(\\d{1,4}))?");

    public static final LaunchOptions DEFAULT = new LaunchOptions("2g", "", List.of());

    public LaunchOptions {
        if (!HEAP.matcher(workerHeap).matches()) {
            throw new IllegalArgumentException("The worker heap '" + workerHeap + "' is not a size such as 512m or 2g");
        }
        parseCores(cores);
        javaOptions = List.copyOf(javaOptions);
    }

    long getWorkerHeapBytes() {
        int unitIndex = workerHeap.length() - 1;
        return Long.parseLong(workerHeap.substring(0, unitIndex))
                * (Character.toLowerCase(workerHeap.charAt(unitIndex)) == 'g' ? 1 << 30 : 1 << 20);
    }

    List<Integer> listCores() {
        return parseCores(cores);
    }

    void checkCoreCount(int workerCount) {
        int coreCount = listCores().size();
        if (coreCount > 0 && coreCount <= workerCount) {
            throw new IllegalArgumentException("Pinning " + workerCount + " workers needs " + (workerCount + 1)
                    + " cores, but " + cores + " lists " + coreCount);
        }
    }

    static LaunchOptions read(Path file) throws IOException {
        Properties properties = new Properties();
        try (Reader reader = Files.newBufferedReader(file)) {
            properties.load(reader);
        }
        return new LaunchOptions(
                properties.getProperty("worker_heap", DEFAULT.workerHeap),
                properties.getProperty("cores", DEFAULT.cores),
                properties.getProperty("java_options", "").lines().toList());
    }

    void write(Path file) throws IOException {
        Properties properties = new Properties();
        properties.setProperty("worker_heap", workerHeap);
        properties.setProperty("cores", cores);
        properties.setProperty("java_options", String.join("\n", javaOptions));
        try (Writer writer = Files.newBufferedWriter(file)) {
            properties.store(writer, null);
        }
    }

    private static List<Integer> parseCores(String text) {
        List<Integer> cores = new ArrayList<>();
        for (String range : Splitter.on(',').omitEmptyStrings().split(text)) {
            Matcher matcher = CORE_RANGE.matcher(range);
            if (!matcher.matches()) {
                throw new IllegalArgumentException("'" + text + "' is not a list of cores such as 0-7,12");
            }
            int first = Integer.parseInt(matcher.group(1));
            int last = matcher.group(2) == null ? first : Integer.parseInt(matcher.group(2));
            if (last < first) {
                throw new IllegalArgumentException("The core range " + range + " ends before it starts");
            }
            for (int core = first; core <= last; core++) {
                cores.add(core);
            }
        }
        return cores;
    }
}
