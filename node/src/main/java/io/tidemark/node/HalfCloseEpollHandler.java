package io.tidemark.node;

import io.grpc.netty.shaded.io.netty.channel.IoHandle;
import io.grpc.netty.shaded.io.netty.channel.IoHandler;
import io.grpc.netty.shaded.io.netty.channel.IoHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.IoOps;
import io.grpc.netty.shaded.io.netty.channel.IoRegistration;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollIoOps;

/**
 * Corrects how Netty 4.2.17 treats a socket whose peer has closed its side. See {@code journal/request-path.md}.
 *
 * <ul>
 *   <li>On EPOLLRDHUP, Netty reads the whole socket buffer although reads are paused. Without that event, a read finds the end.
 *   <li>Netty removes a socket that waits for no event from the epoll set, and its next read or blocked write fails with ENOENT.
 * </ul>
 */
record HalfCloseEpollHandler(IoHandler delegate) implements IoHandler {
    private record Registration(IoRegistration delegate) implements IoRegistration {
        /** Edge triggering reports an error or a hang-up only once. */
        @Override
        public long submit(IoOps operations) {
            EpollIoOps events = ((EpollIoOps) operations).without(EpollIoOps.EPOLLRDHUP);
            return delegate.submit(events.equals(EpollIoOps.NONE) ? EpollIoOps.EPOLLET : events);
        }

        @Override
        @SuppressWarnings("TypeParameterUnusedInFormals") // The interface fixes the signature.
        public <T> T attachment() {
            return delegate.attachment();
        }

        @Override
        public boolean isValid() {
            return delegate.isValid();
        }

        @Override
        public boolean cancel() {
            return delegate.cancel();
        }
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return new Registration(delegate.register(handle));
    }

    @Override
    public void initialize() {
        delegate.initialize();
    }

    @Override
    public int run(IoHandlerContext context) {
        return delegate.run(context);
    }

    @Override
    public void prepareToDestroy() {
        delegate.prepareToDestroy();
    }

    @Override
    public void destroy() {
        delegate.destroy();
    }

    @Override
    public void wakeup() {
        delegate.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return delegate.isCompatible(handleType);
    }
}
