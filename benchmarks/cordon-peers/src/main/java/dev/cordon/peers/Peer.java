package dev.cordon.peers;

/** An engine that has loaded the benchmark's data. */
interface Peer {
    /** Writes the job's output lines to files under the request's output; returns false when the job has no port. */
    boolean runJob(JobRequest request) throws Exception;
}
