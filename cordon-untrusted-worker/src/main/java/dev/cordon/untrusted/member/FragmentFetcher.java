package dev.cordon.untrusted.member;

import dev.cordon.protocol.group.FetchFragmentsRequest;
import dev.cordon.protocol.group.Fragment;
import dev.cordon.protocol.group.MemberServiceGrpc;
import io.grpc.Channel;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the fragments of one key range. Hundreds of new connections take seconds on one core, so the timeout of a holder's
 * first answer starts again whenever another holder answers for the first time. Thread-safe.
 */
final class FragmentFetcher {
    private final long timeoutNanos;
    private final AtomicLong lastFirstAnswerNanos = new AtomicLong(System.nanoTime());

    FragmentFetcher(Duration timeout) {
        timeoutNanos = timeout.toNanos();
    }

    List<Fragment> fetchFragments(Channel holder, FetchFragmentsRequest request)
            throws InterruptedException, StatusException, TimeoutException {
        BlockingClientCall<?, Fragment> call =
                MemberServiceGrpc.newBlockingV2Stub(holder).fetchFragments(request);
        try {
            List<Fragment> fragments = new ArrayList<>();
            for (Fragment next = readFirstAnswer(call);
                    next != null;
                    next = call.read(timeoutNanos, TimeUnit.NANOSECONDS)) {
                fragments.add(next);
            }
            return fragments;
        } finally {
            call.cancel("The fetch has ended", null);
        }
    }

    private @Nullable Fragment readFirstAnswer(BlockingClientCall<?, Fragment> call)
            throws InterruptedException, StatusException, TimeoutException {
        for (long remainingNanos = timeoutNanos; ; ) {
            try {
                Fragment first = call.read(remainingNanos, TimeUnit.NANOSECONDS);
                lastFirstAnswerNanos.set(System.nanoTime());
                return first;
            } catch (TimeoutException e) {
                remainingNanos = lastFirstAnswerNanos.get() + timeoutNanos - System.nanoTime();
                if (remainingNanos <= 0) {
                    throw e;
                }
            }
        }
    }
}
