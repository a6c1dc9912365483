package dev.cordon.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.catalog.RenewLeaseRequest;
import dev.cordon.protocol.cataloglog.LogRecord;
import dev.cordon.storage.Lease;
import org.junit.jupiter.api.Test;

class LeaseTableTest {
    @Test
    void leaseHoldsTheHorizonBackUntilItExpires() {
        CatalogDriver driver = new CatalogDriver();
        long ageMillis = 50 * Lease.GRACE_MILLIS;
        driver.apply(LogRecord.newBuilder()
                .setRenewLease(
                        RenewLeaseRequest.newBuilder().setClientId("client").setAgeMillis(ageMillis)));
        Catalog restored =
                Catalog.restoreSnapshot(driver.catalog.createSnapshot().iterator());

        long nowMillis = driver.timeMillis;
        long openedMillis = nowMillis - ageMillis;
        assertThat(restored.computeHorizonMillis(nowMillis))
                .as("before lease holders can have renewed")
                .isZero();
        nowMillis += Lease.GRACE_MILLIS;
        assertThat(restored.computeHorizonMillis(nowMillis)).isEqualTo(openedMillis - Lease.GRACE_MILLIS);
        nowMillis++;
        assertThat(restored.computeHorizonMillis(nowMillis)).isEqualTo(nowMillis - Lease.GRACE_MILLIS);
    }
}
