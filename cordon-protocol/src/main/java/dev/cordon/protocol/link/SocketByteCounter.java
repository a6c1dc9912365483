package dev.cordon.protocol.link;

import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.channel.ChannelDuplexHandler;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelPromise;
import java.util.function.LongConsumer;

/** Reports the bytes that a socket has read and written. As the first handler of a pipeline, it is below TLS. */
public final class SocketByteCounter extends ChannelDuplexHandler {
    private final LongConsumer onRead;
    private final LongConsumer onWritten;

    public SocketByteCounter(LongConsumer onRead, LongConsumer onWritten) {
        this.onRead = onRead;
        this.onWritten = onWritten;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        onRead.accept(((ByteBuf) message).readableBytes());
        context.fireChannelRead(message);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        int byteCount = ((ByteBuf) message).readableBytes();
        context.write(message, promise.unvoid().addListener(written -> {
            if (written.isSuccess()) {
                onWritten.accept(byteCount);
            }
        }));
    }
}
