package dev.cordon.tests.recovery;

class FullDiskTest extends LastingDiskFaults {
    FullDiskTest() {
        super(DiskFaultAgent.Fault.FULL);
    }
}
