package io.tidemark.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
class AcceptQueueTest {
    private static final int CLIENT_COUNT = 5;

    @ParameterizedTest
    @ValueSource(strings = {"127.0.0.1", "0.0.0.0"})
    void everyConnectionIsAcceptedOrRefused(String host) throws Exception {
        AtomicInteger acceptedCount = new AtomicInteger();
        try (ExecutorService acceptor = Executors.newSingleThreadExecutor();
                SocketChannel lateClient = SocketChannel.open()) {
            try (ServerSocket listener = new ServerSocket(0, 2 * CLIENT_COUNT, InetAddress.ofLiteral(host))) {
                InetSocketAddress address =
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), listener.getLocalPort());
                for (int count = 0; count < CLIENT_COUNT; count++) {
                    SocketChannel.open(address).close();
                }
                var _ = acceptor.submit(() -> {
                    while (true) {
                        Thread.sleep(20);
                        try (Socket _ = listener.accept()) {
                            acceptedCount.incrementAndGet();
                        }
                    }
                });

                AcceptQueue.drainListener((InetSocketAddress) listener.getLocalSocketAddress());

                assertThat(acceptedCount).hasValueGreaterThanOrEqualTo(CLIENT_COUNT);
                lateClient.configureBlocking(false);
                assertThat(lateClient.connect(address)).isFalse();
            }
            lateClient.configureBlocking(true);
            assertThatThrownBy(lateClient::finishConnect).isInstanceOf(ConnectException.class);
        }
    }
}
