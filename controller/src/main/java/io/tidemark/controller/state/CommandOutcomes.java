package io.tidemark.controller.state;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.CommandResult;
import io.tidemark.controller.proto.CommandId;
import io.tidemark.controller.proto.IdentifiedCommand;
import io.tidemark.controller.proto.Reply;
import io.tidemark.controller.proto.StateSnapshot;
import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Makes commands at most once: an outcome is kept for as long as a retransmission of its command is accepted. */
final class CommandOutcomes {
    private static final long RETENTION_MICROS = TimeUnit.SECONDS.toMicros(30);

    private final LinkedHashMap<CommandId, StateSnapshot.Outcome> outcomes = new LinkedHashMap<>();

    CommandOutcomes(StateSnapshot snapshot) {
        snapshot.getOutcomesList().forEach(outcome -> outcomes.put(outcome.getId(), outcome));
    }

    Reply executeOnce(IdentifiedCommand command, long ts, Function<Command, CommandResult> executor) {
        StateSnapshot.Outcome outcome = outcomes.get(command.getId());
        if (outcome != null) {
            return outcome.getReply();
        }
        Reply.Builder reply = Reply.newBuilder().setRequestId(command.getId().getRequestId());
        try {
            if (command.getIssuedTs() + RETENTION_MICROS < ts) {
                throw new TidemarkException(
                        ErrorCode.UNAVAILABLE,
                        "The command was issued at " + command.getIssuedTs() + " and had expired by " + ts
                                + "; retry it");
            }
            reply.setCommandResult(executor.apply(command.getCommand()));
        } catch (TidemarkException e) {
            reply.setFailure(e.toFailure());
        }
        outcomes.put(
                command.getId(),
                StateSnapshot.Outcome.newBuilder()
                        .setId(command.getId())
                        .setTs(ts)
                        .setReply(reply)
                        .build());
        return reply.build();
    }

    void expireOutcomes(long ts) {
        while (!outcomes.isEmpty() && outcomes.firstEntry().getValue().getTs() + RETENTION_MICROS < ts) {
            outcomes.pollFirstEntry();
        }
    }

    void writeSnapshot(StateSnapshot.Builder snapshot) {
        snapshot.addAllOutcomes(outcomes.values());
    }
}
