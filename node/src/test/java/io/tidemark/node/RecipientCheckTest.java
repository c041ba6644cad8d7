package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.IdentityGrpc;
import io.tidemark.api.proto.IdentityRequest;
import io.tidemark.api.proto.NodeIdentity;
import io.tidemark.testsupport.ReservedPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecipientCheckTest {
    private static final String MOVED_ADDRESS = "moved.test:7600";
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @TempDir
    Path directory;

    private final AtomicInteger handledCallCount = new AtomicInteger();

    @Test
    void aNodeAnswersItsOwnCalls() throws IOException {
        try (NodeContext node = startNode(true)) {
            callNode(node.getChannel(node.getConfig().getAddress()));

            assertThat(handledCallCount).hasValue(1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCallThatReachesAnotherNodeIsRefusedAndEndsTheConnection(boolean hasService) throws IOException {
        try (NodeContext node = startNode(hasService)) {
            node.redirectChannel(MOVED_ADDRESS, node.getConfig().getAddress());
            ManagedChannel channel = node.getChannel(MOVED_ADDRESS);

            assertThatThrownBy(() -> callNode(channel))
                    .hasMessageContainingAll(MOVED_ADDRESS, node.getConfig().getAddress())
                    .extracting(failure -> Status.fromThrowable(failure).getCode())
                    .isEqualTo(Status.Code.UNAVAILABLE);
            assertThat(handledCallCount).hasValue(0);
            await().atMost(TIMEOUT).until(() -> channel.getState(false) == ConnectivityState.IDLE);
        }
    }

    private NodeContext startNode(boolean hasService) throws IOException {
        NodeContext node = new NodeContext(new NodeConfig(
                "node",
                Set.of(Role.LOG),
                "",
                "127.0.0.1",
                ReservedPorts.reservePort(),
                0,
                directory,
                List.of(),
                "",
                1,
                Settings.parseOverrides(Map.of())));
        if (hasService) {
            node.addService(new IdentityGrpc.IdentityImplBase() {
                @Override
                public void getIdentity(IdentityRequest request, StreamObserver<NodeIdentity> observer) {
                    handledCallCount.incrementAndGet();
                    observer.onNext(NodeIdentity.getDefaultInstance());
                    observer.onCompleted();
                }
            });
        }
        return node;
    }

    private static NodeIdentity callNode(ManagedChannel channel) {
        return IdentityGrpc.newBlockingStub(channel)
                .withDeadlineAfter(TIMEOUT)
                .getIdentity(IdentityRequest.getDefaultInstance());
    }
}
