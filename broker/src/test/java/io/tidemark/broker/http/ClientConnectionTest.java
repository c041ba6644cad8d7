package io.tidemark.broker.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.OutputStream;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ClientConnectionTest {
    @Test
    void responsesThatNeverBlockShareTheCarrierThreads() throws InterruptedException {
        int responseCount = 4 * Runtime.getRuntime().availableProcessors();
        CountDownLatch started = new CountDownLatch(responseCount);
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int count = 0; count < responseCount; count++) {
                var _ = threads.submit(() -> {
                    started.countDown();
                    OutputStream output = new ClientConnection(null).monitorOutput(OutputStream.nullOutputStream());
                    byte[] chunk = new byte[8 << 10];
                    while (!threads.isShutdown()) {
                        output.write(chunk);
                    }
                    return true;
                });
            }

            assertThat(started.await(30, TimeUnit.SECONDS)).isTrue();
        }
    }
}
