package dev.cordon.local.link;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;

/** Carries one direction of one connection. One thread reads at the link's rate, and another writes after its delay. */
final class Relay {
    private static final int MIN_PACKET_BYTES = 1_500;
    private static final int MAX_PACKET_BYTES = 64 << 10;
    private static final int MAX_QUEUED_PACKETS = 2_048;
    /** A packet holds the link for at most about 2 ms, so that connections share it finely. */
    private static final int PACKETS_PER_SECOND = 500;

    private static final Duration DOWN_POLL_INTERVAL = Duration.ofMillis(10);

    /** An empty packet ends the stream. */
    private static final class Packet {
        final byte[] data;
        final long arrivalNanos;

        Packet(byte[] data, long arrivalNanos) {
            this.data = data;
            this.arrivalNanos = arrivalNanos;
        }
    }

    private final LinkState state;
    private final LinkState.Direction direction;
    private final TokenBucket bucket;
    private final BlockingQueue<Packet> packets = new LinkedBlockingQueue<>(MAX_QUEUED_PACKETS);

    Relay(LinkState state, LinkState.Direction direction, TokenBucket bucket) {
        this.state = state;
        this.direction = direction;
        this.bucket = bucket;
    }

    /** Returns when {@code source} has ended or either socket has failed, with both sockets closed. */
    void run(Socket source, Socket target) {
        Thread reader = Thread.ofPlatform().daemon().start(() -> readPackets(source));
        try (source;
                target) {
            writePackets(target.getOutputStream());
        } catch (IOException | InterruptedException _) {
            // Closing both sockets reports the failure to both peers.
        } finally {
            reader.interrupt();
        }
    }

    private void readPackets(Socket source) {
        byte[] buffer = new byte[MAX_PACKET_BYTES];
        try {
            int length;
            do {
                long rate = state.getBitsPerSecond();
                length = readOrEnd(source, buffer, getPacketBytes(rate));
                state.addAcceptedBytes(length);
                long departureNanos = bucket.reserve(length, rate, System.nanoTime());
                long arrivalNanos = departureNanos + state.getRoundTripTime().toNanos() / 2;
                packets.put(new Packet(Arrays.copyOf(buffer, length), arrivalNanos));
                sleepUntil(departureNanos);
            } while (length > 0);
        } catch (InterruptedException _) {
            // The writer has ended.
        }
    }

    private void writePackets(OutputStream output) throws IOException, InterruptedException {
        Packet packet;
        do {
            packet = packets.take();
            sleepUntil(packet.arrivalNanos);
            while (state.isDown(direction)) {
                Thread.sleep(DOWN_POLL_INTERVAL);
            }
            state.addBytes(direction, packet.data.length);
            output.write(packet.data);
        } while (packet.data.length > 0);
    }

    /** Returns zero at the end of the stream and after a reset. */
    private static int readOrEnd(Socket source, byte[] buffer, int maxLength) {
        try {
            InputStream input = source.getInputStream();
            return Math.max(0, input.read(buffer, 0, maxLength));
        } catch (IOException e) {
            return 0;
        }
    }

    private static int getPacketBytes(long bitsPerSecond) {
        return bitsPerSecond == LinkState.UNLIMITED_RATE
                ? MAX_PACKET_BYTES
                : Math.clamp(bitsPerSecond / Byte.SIZE / PACKETS_PER_SECOND, MIN_PACKET_BYTES, MAX_PACKET_BYTES);
    }

    private static void sleepUntil(long deadlineNanos) throws InterruptedException {
        for (long now = System.nanoTime(); now < deadlineNanos; now = System.nanoTime()) {
            LockSupport.parkNanos(deadlineNanos - now);
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
        }
    }
}
