package dev.cordon.client.driver;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cordon.jvm.access.HaltListener;
import dev.cordon.protocol.transport.ClusterUnavailableException;
import dev.cordon.protocol.transport.Failures;
import java.io.IOException;
import java.io.Serializable;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * The connection of a driver's process to its command, without which the process halts. Only threads of its own use the
 * socket, since the driver may interrupt any other. Thread-safe.
 */
public final class CommandChannel {
    private final BlockingQueue<Serializable> requests = new LinkedBlockingQueue<>();
    private final BlockingQueue<Object> replies = new LinkedBlockingQueue<>();

    private interface Transfer {
        void transferMessage() throws IOException, InterruptedException;
    }

    CommandChannel(String socketPath) throws IOException {
        MessageStream stream = new MessageStream(SocketChannel.open(UnixDomainSocketAddress.of(socketPath)));
        startThread("command-writer", () -> stream.writeMessage(requests.take()));
        startThread("command-reader", () -> replies.add(stream.readMessage()));
    }

    /** Returns a view of the service that {@link DriverProcess#runDriver} was given. Each method must declare IOException. */
    public <T> T createProxy(Class<T> type) {
        return Reflection.newProxy(
                type,
                (_, method, arguments) -> unwrapReply((MessageStream.Reply) exchangeMessage(
                        new MessageStream.Call(type, method.getName(), method.getParameterTypes(), arguments))));
    }

    /** Returns the command's answer. */
    synchronized Object exchangeMessage(Serializable request) {
        requests.add(request);
        return readMessage();
    }

    Object readMessage() {
        return Uninterruptibles.takeUninterruptibly(replies);
    }

    private static @Nullable Object unwrapReply(MessageStream.Reply reply) throws IOException {
        return switch (reply.result().exitStatus()) {
            case 0 -> reply.value();
            case Failures.EXIT_UNAVAILABLE ->
                throw new ClusterUnavailableException(reply.result().failure());
            default -> throw new IOException(reply.result().failure());
        };
    }

    private static void startThread(String name, Transfer transfer) {
        Thread.ofPlatform().daemon().name(name).start(() -> {
            try {
                while (true) {
                    transfer.transferMessage();
                }
            } catch (IOException | InterruptedException e) {
                // The command has died, and so must its drivers.
            } finally {
                HaltListener.replaceListener(_ -> {});
                Runtime.getRuntime().halt(Failures.EXIT_FAILURE);
            }
        });
    }
}
