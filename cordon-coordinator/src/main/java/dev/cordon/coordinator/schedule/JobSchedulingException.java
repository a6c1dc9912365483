package dev.cordon.coordinator.schedule;

/** An error of the scheduler that one job has caused. */
final class JobSchedulingException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    final long jobId;

    private JobSchedulingException(long jobId, Throwable cause) {
        super(cause);
        this.jobId = jobId;
    }

    /** Runs {@code step}, and attributes any error to {@code job}. */
    static void runForJob(ScheduledJob job, Runnable step) {
        try {
            step.run();
        } catch (JobSchedulingException e) {
            throw e;
        } catch (RuntimeException | OutOfMemoryError | StackOverflowError e) {
            throw new JobSchedulingException(job.id, e);
        }
    }
}
