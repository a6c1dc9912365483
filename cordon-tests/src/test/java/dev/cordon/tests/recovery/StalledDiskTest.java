package dev.cordon.tests.recovery;

class StalledDiskTest extends LastingDiskFaults {
    StalledDiskTest() {
        super(DiskFaultAgent.Fault.STALLED);
    }
}
