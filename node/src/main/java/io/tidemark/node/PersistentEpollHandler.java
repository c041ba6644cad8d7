package io.tidemark.node;

import io.grpc.netty.shaded.io.netty.channel.IoHandle;
import io.grpc.netty.shaded.io.netty.channel.IoHandler;
import io.grpc.netty.shaded.io.netty.channel.IoHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.IoOps;
import io.grpc.netty.shaded.io.netty.channel.IoRegistration;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollIoOps;

/**
 * Keeps a socket in the epoll set while it waits for no event, as after a client has closed its side. Netty 4.2.17 removes such a
 * socket and does not add it again, so its next read or blocked write fails with ENOENT. See {@code journal/request-path.md}.
 */
record PersistentEpollHandler(IoHandler delegate) implements IoHandler {
    private record Registration(IoRegistration delegate) implements IoRegistration {
        /** Edge triggering reports an error or a hang-up only once. */
        @Override
        public long submit(IoOps operations) {
            return delegate.submit(EpollIoOps.NONE.equals(operations) ? EpollIoOps.EPOLLET : operations);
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
