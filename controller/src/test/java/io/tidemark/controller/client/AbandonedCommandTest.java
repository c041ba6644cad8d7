package io.tidemark.controller.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.CommitUnknownException;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.controller.ControllerFixtures;
import io.tidemark.controller.proto.ClientMessage;
import io.tidemark.controller.proto.Entry;
import io.tidemark.controller.proto.Genesis;
import io.tidemark.controller.proto.IdentifiedCommand;
import io.tidemark.controller.proto.Reply;
import io.tidemark.controller.proto.Request;
import io.tidemark.controller.proto.ServerMessage;
import io.tidemark.controller.state.ControllerState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AbandonedCommandTest {
    private static final long START_TS = 1_800_000_000_000_000L;

    private final ControllerState state = ControllerState.createCluster(
            Genesis.newBuilder().setPartitionCount(1).build());
    private final List<ClientMessage> sentMessages = new ArrayList<>();
    private long nowMicros;
    private final ClientProtocol client = new ClientProtocol(1, () -> nowMicros, _ -> {}, 1);

    @Test
    void theNextCommandWaitsUntilTheAbandonedOneCannotCommit() {
        long deadlineTs = START_TS + ClientProtocol.REQUEST_TIMEOUT_MICROS;
        deliverView(START_TS);
        assertThat(submitAndExpireCommand())
                .isInstanceOfSatisfying(
                        CommitUnknownException.class,
                        unknown -> assertThat(unknown.getCommitDeadlineTs()).isEqualTo(deadlineTs));
        sentMessages.clear();

        assertThat(submitAndExpireCommand().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        var _ = submitCommand();
        deliverView(deadlineTs - 1);
        assertThat(sentMessages).isEmpty();

        deliverView(deadlineTs);
        assertThat(sentMessages)
                .extracting(message ->
                        message.getRequest().getCommand().getCommand().getCommitDeadlineTs())
                .containsExactly(deadlineTs + ClientProtocol.REQUEST_TIMEOUT_MICROS);
    }

    private TidemarkException submitAndExpireCommand() {
        CompletableFuture<Reply> reply = submitCommand();
        nowMicros += ClientProtocol.REQUEST_TIMEOUT_MICROS;
        client.expireRequests();
        return (TidemarkException) reply.exceptionNow();
    }

    private CompletableFuture<Reply> submitCommand() {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        client.submitRequest(
                Request.newBuilder()
                        .setCommand(
                                IdentifiedCommand.newBuilder().setCommand(ControllerFixtures.beginAttempt("indexer"))),
                reply);
        return reply;
    }

    private void deliverView(long ts) {
        state.applyEntry(1, Entry.newBuilder().setClockTs(ts).build());
        client.handleMessage(
                sentMessages::add,
                ServerMessage.newBuilder().addUpdates(state.buildFullView(0)).build());
    }
}
