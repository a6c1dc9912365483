package dev.cordon.tests.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.CoordinatorCaller;
import dev.cordon.storage.CatalogClient;
import io.grpc.Status;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class JobLeaseTest {
    /** Job code may never close a stream, and a renewed lease would keep every later deletion on the disks. */
    @Test
    void leaseOfAJobsViewIsNotRenewed() throws Exception {
        CountDownLatch jobRenewal = new CountDownLatch(1);
        CountDownLatch clientRenewal = new CountDownLatch(1);
        try (var _ = createCatalog(jobRenewal).getJobView(1).openLease()) {
            Thread.sleep(1_000);
            try (var _ = createCatalog(clientRenewal).openLease()) {
                clientRenewal.await();
            }
            assertThat(jobRenewal.getCount()).isOne();
        }
    }

    private static CatalogClient createCatalog(CountDownLatch called) {
        return new CatalogClient(new CoordinatorCaller(
                List.of(new Member("coordinator-1", Role.COORDINATOR, "localhost", 1, 2, 0)), _ -> {
                    called.countDown();
                    throw Status.PERMISSION_DENIED.asRuntimeException();
                }));
    }
}
