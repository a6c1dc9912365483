package dev.cordon.tests.recovery;

class ReadOnlyDiskTest extends LastingDiskFaults {
    ReadOnlyDiskTest() {
        super(DiskFaultAgent.Fault.READ_ONLY);
    }
}
