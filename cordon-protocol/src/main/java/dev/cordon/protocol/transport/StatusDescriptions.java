package dev.cordon.protocol.transport;

import com.google.common.base.Strings;
import io.grpc.Status;

/** gRPC sends a status description in a trailer, and a trailer over 8 KiB fails every call on its connection. */
final class StatusDescriptions {
    private static final int MAX_ENCODED_BYTES = 6000;
    /** Percent-encoding takes three bytes for each of up to three UTF-8 bytes of a char. */
    private static final int MAX_BYTES_PER_CHAR = 9;

    private StatusDescriptions() {}

    /** Omits the middle of a long description, whose start and end usually name the subject and the cause. */
    static Status shorten(Status status) {
        String description = Strings.nullToEmpty(status.getDescription());
        int headLength = 0;
        int tailStart = description.length();
        for (int byteCount = 0; headLength < tailStart && byteCount < MAX_ENCODED_BYTES; ) {
            char next = description.charAt(headLength <= description.length() - tailStart ? headLength++ : --tailStart);
            byteCount += next >= ' ' && next < '~' && next != '%' ? 1 : MAX_BYTES_PER_CHAR;
        }
        return headLength == tailStart
                ? status
                : status.withDescription(
                        description.substring(0, headLength) + " ... " + description.substring(tailStart));
    }
}
