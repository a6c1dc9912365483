package dev.cordon.protocol;

/** The version that nodes compare before they share work, since a node ignores the fields that it does not know. */
public final class ProtocolVersion {
    /** Raise it in each release that changes what a task, a plan or a result means. Releases without it send zero. */
    public static final int CURRENT = 5;

    private ProtocolVersion() {}

    public static String describeMismatch(String nodeId, int version) {
        return nodeId + " runs another release (protocol version " + version + ", expected " + CURRENT + ")";
    }
}
