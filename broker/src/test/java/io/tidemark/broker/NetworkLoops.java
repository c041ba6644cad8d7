package io.tidemark.broker;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.node.NetworkLoop;
import java.util.concurrent.CountDownLatch;

public final class NetworkLoops {
    private NetworkLoops() {}

    /** Keeps all input in the sockets until the caller counts the result down. */
    public static CountDownLatch blockLoops() {
        CountDownLatch resumption = new CountDownLatch(1);
        NetworkLoop.getGroup().forEach(loop -> {
            CountDownLatch start = new CountDownLatch(1);
            loop.execute(() -> {
                start.countDown();
                Uninterruptibles.awaitUninterruptibly(resumption);
            });
            Uninterruptibles.awaitUninterruptibly(start);
        });
        return resumption;
    }
}
