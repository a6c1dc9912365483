package dev.cordon.client.driver;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import org.jspecify.annotations.Nullable;

/** The messages between a command and the process of one of its drivers. Both run the same code as the same user. */
final class MessageStream {
    private final ObjectOutputStream output;
    private final ObjectInputStream input;

    /** A call of the command's service. The command answers with a {@link Reply}. */
    @SuppressWarnings("ArrayRecordComponent")
    record Call(Class<?> type, String methodName, Class<?>[] parameterTypes, Object @Nullable [] arguments)
            implements Serializable {}

    /** {@code result} is not a success if the call has thrown. */
    record Reply(DriverResult result, @Nullable Object value) implements Serializable {}

    /** The process is about to call the driver. */
    record Started() implements Serializable {}

    MessageStream(SocketChannel socket) throws IOException {
        output = new ObjectOutputStream(new BufferedOutputStream(Channels.newOutputStream(socket)));
        output.flush();
        input = new ObjectInputStream(new BufferedInputStream(Channels.newInputStream(socket)));
    }

    /** An interrupt of the calling thread closes the socket. */
    synchronized void writeMessage(Serializable message) throws IOException {
        output.writeObject(message);
        output.reset();
        output.flush();
    }

    /** Only one thread may call this. */
    Object readMessage() throws IOException {
        try {
            return input.readObject();
        } catch (ClassNotFoundException e) {
            throw new IOException("The command and the process of its driver are of different releases", e);
        }
    }
}
