package io.tidemark.controller.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.controller.proto.Genesis;
import io.tidemark.controller.proto.Reply;
import io.tidemark.controller.proto.Request;
import io.tidemark.controller.proto.ServerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Large replies share a stream with the cuts and freshness proofs, so a client must not request many at once. */
class LargeReplyTest {
    private final List<Request> sentRequests = new ArrayList<>();
    private final MemberStream leader = message -> sentRequests.add(message.getRequest());
    private long nowMicros;
    private final ClientProtocol protocol = new ClientProtocol(1, () -> nowMicros, _ -> {}, 32);

    @BeforeEach
    void receiveFullView() {
        ServerMessage.Builder message = ServerMessage.newBuilder();
        message.addUpdatesBuilder()
                .setGenesis(Genesis.getDefaultInstance())
                .getCutBuilder()
                .setTs(1);
        protocol.handleMessage(leader, message.build());
    }

    @Test
    void sendsOneRequestOfEachLargeKindAtATime() {
        List<CompletableFuture<Reply>> pages =
                IntStream.range(0, 300).mapToObj(this::requestCuts).toList();
        protocol.submitRequest(
                Request.newBuilder().setGetStatus(Request.GetStatus.getDefaultInstance()), new CompletableFuture<>());
        protocol.submitRequest(
                Request.newBuilder().setFreshCut(Request.FreshCut.getDefaultInstance()), new CompletableFuture<>());
        assertThat(sentRequests).extracting(Request::getId).containsExactly(0L, 300L, 301L);

        sentRequests.clear();
        receiveFullView();
        assertThat(sentRequests)
                .as("after a reconnection")
                .extracting(Request::getId)
                .containsExactly(0L, 300L, 301L);

        for (int index = 0; index < pages.size(); index++) {
            assertThat(sentRequests).hasSize(3 + index);
            ServerMessage reply = ServerMessage.newBuilder()
                    .addReplies(Reply.newBuilder().setRequestId(index))
                    .build();
            protocol.handleMessage(leader, reply);
            // A retransmitted request is answered twice.
            protocol.handleMessage(leader, reply);
        }
        assertThat(pages).allMatch(CompletableFuture::isDone);
    }

    @Test
    void timeoutReleasesTheFirstRequestThatHasNotExpired() {
        List<CompletableFuture<Reply>> expired = List.of(requestCuts(0), requestCuts(1));
        nowMicros = ClientProtocol.REQUEST_TIMEOUT_MICROS;
        CompletableFuture<Reply> recent = requestCuts(2);

        protocol.expireRequests();

        assertThat(expired).allMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(recent).isNotDone();
        assertThat(sentRequests).extracting(Request::getId).containsExactly(0L, 2L);
    }

    private CompletableFuture<Reply> requestCuts(long afterTs) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        protocol.submitRequest(
                Request.newBuilder().setReadCuts(Request.ReadCuts.newBuilder().setAfterTs(afterTs)), reply);
        return reply;
    }
}
