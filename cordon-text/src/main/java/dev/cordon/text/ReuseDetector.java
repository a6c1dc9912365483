package dev.cordon.text;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Decides whether one operation's results are stored in one block. Storing costs more than it saves unless another job
 * needs the same argument, so it starts when a sample shows that, or showed it for this job in its previous block.
 */
final class ReuseDetector {
    private static final int SAMPLES_PER_RUN = 256;
    private static final int MAX_HASHED_CHARACTERS = 256;
    private static final int MAX_PRODUCERS = 4096;
    /** The jobs whose arguments a later job repeated in their latest block on this thread. It affects only speed. */
    private static final ThreadLocal<Set<Producer>> PRODUCERS = ThreadLocal.withInitial(HashSet::new);

    private final Object operation;
    private final Map<Integer, Run> runsByArgumentHash = new HashMap<>();
    private Run run = new Run(0, 0);
    private int sampleCount;
    private boolean isConfirmed;
    private boolean isExpected;

    /** One job's pass over a block. {@code jobKey} is the same in the job's other blocks. */
    record Run(int index, int jobKey) {}

    private record Producer(int jobKey, Object operation) {}

    ReuseDetector(Object operation) {
        this.operation = operation;
    }

    /** Records a call, and returns whether results are stored. */
    boolean observeCall(Run currentRun, String argument) {
        return isConfirmed || sampleCall(currentRun, argument);
    }

    private boolean sampleCall(Run currentRun, String argument) {
        if (currentRun.index != run.index) {
            run = currentRun;
            sampleCount = 0;
            isExpected |= PRODUCERS.get().remove(new Producer(run.jobKey, operation));
        }
        if (sampleCount < SAMPLES_PER_RUN) {
            sampleCount++;
            if (runsByArgumentHash.putIfAbsent(hashArgument(argument), run) instanceof Run first
                    && first.index != run.index) {
                isConfirmed = true;
                Set<Producer> producers = PRODUCERS.get();
                if (producers.size() == MAX_PRODUCERS) {
                    producers.clear();
                }
                producers.add(new Producer(first.jobKey, operation));
            }
        }
        return isConfirmed || isExpected;
    }

    /** Reads a bounded number of characters, since a job that runs alone never needs a long text's hash code. */
    private static int hashArgument(String argument) {
        int hash = argument.length();
        for (int index = 0; index < argument.length(); index += 1 + argument.length() / MAX_HASHED_CHARACTERS) {
            hash = 31 * hash + argument.charAt(index);
        }
        return hash;
    }
}
