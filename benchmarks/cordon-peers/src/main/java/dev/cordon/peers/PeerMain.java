package dev.cordon.peers;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Serves one engine to {@code cordon bench peers}. Arguments: engine, data directory, work directory, thread count,
 * and whether jobs may overlap. It prints {@code ready}, then answers each {@link JobRequest} line
 * with the output path, or with {@code unsupported}, when the job ends.
 */
public final class PeerMain {
    private PeerMain() {}

    public static void main(String[] args) throws Exception {
        Path data = Path.of(args[1]);
        Path work = Path.of(args[2]);
        int threadCount = Integer.parseInt(args[3]);
        Peer peer = switch (args[0]) {
            case "hadoop" -> new HadoopPeer(work, threadCount);
            case "spark" -> new SparkPeer(data, work, threadCount);
            case "duckdb" -> new DuckDbPeer(data, work, threadCount);
            case "loop" -> new LoopPeer(new ColumnFiles(data, work));
            default -> throw new IllegalArgumentException("unknown engine " + args[0]);
        };
        // With two jobs for each thread, no core waits while a job is planned or committed.
        boolean overlapsJobs = Boolean.parseBoolean(args[4]) && peer instanceof SparkPeer;
        ExecutorService jobs = Executors.newFixedThreadPool(overlapsJobs ? 2 * threadCount : 1);
        System.out.println("ready");
        BufferedReader requests = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String line = requests.readLine(); line != null; line = requests.readLine()) {
            JobRequest request = JobRequest.parseLine(line);
            jobs.execute(() -> answerRequest(peer, request));
        }
        System.exit(0);
    }

    private static void answerRequest(Peer peer, JobRequest request) {
        try {
            System.out.println(peer.runJob(request) ? request.output() : "unsupported");
        } catch (Throwable e) {
            e.printStackTrace(System.err);
            Runtime.getRuntime().halt(1);
        }
    }
}
