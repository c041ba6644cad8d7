package io.tidemark.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.BindableService;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.tidemark.raft.proto.RaftServiceGrpc;
import io.tidemark.raft.proto.RatisMessage;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CallStreamsTest {
    private final AtomicInteger streamCount = new AtomicInteger();
    private final CompletableFuture<RatisMessage> delayedReply = new CompletableFuture<>();
    private Server server;
    private ManagedChannel channel;
    private CallStreams<RatisMessage, RatisMessage> streams;

    private void startServer(BindableService service) throws IOException {
        server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(service)
                .build()
                .start();
        channel = NettyChannelBuilder.forAddress(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), server.getPort()))
                .usePlaintext()
                .build();
        streams = new CallStreams<>(RaftServiceGrpc.getStreamAppendsMethod(), _ -> channel);
    }

    private void startStreamingServer() throws IOException {
        startServer(new RaftServiceGrpc.RaftServiceImplBase() {
            @Override
            public StreamObserver<RatisMessage> streamAppends(StreamObserver<RatisMessage> replies) {
                streamCount.incrementAndGet();
                return CallStreams.serveStream(replies, request -> switch (request.getGroupName()) {
                    case "delayed" -> delayedReply;
                    case "failing" -> CompletableFuture.failedFuture(new IOException("refused"));
                    default -> CompletableFuture.completedFuture(request);
                });
            }
        });
    }

    @AfterEach
    void stopServer() {
        channel.shutdownNow();
        server.shutdownNow();
    }

    private CompletableFuture<RatisMessage> sendRequest(String name) {
        return streams.sendRequest(
                "peer", RatisMessage.newBuilder().setGroupName(name).build());
    }

    private void checkEcho(String name) {
        assertThat(sendRequest(name).join().getGroupName()).isEqualTo(name);
    }

    @Test
    void reusesAStreamUntilItFails() throws IOException {
        startStreamingServer();
        checkEcho("first");
        checkEcho("second");
        assertThat(streamCount).hasValue(1);

        assertThatThrownBy(sendRequest("failing")::join).hasMessageContaining("refused");

        checkEcho("third");
        assertThat(streamCount).hasValue(2);
    }

    @Test
    void lateReplyOfACancelledCallAnswersNoOtherCall() throws IOException {
        startStreamingServer();
        checkEcho("first");
        sendRequest("delayed").cancel(false);

        delayedReply.complete(RatisMessage.getDefaultInstance());

        checkEcho("second");
        assertThat(streamCount).hasValue(2);
    }
}
