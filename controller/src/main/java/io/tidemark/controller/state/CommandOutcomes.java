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

/**
 * Runs a command at most once, and only until its deadline. An outcome is kept for as long as a retransmission of its
 * command is accepted.
 */
final class CommandOutcomes {
    static final long RETENTION_MICROS = TimeUnit.SECONDS.toMicros(30);

    private final LinkedHashMap<CommandId, StateSnapshot.Outcome> outcomes = new LinkedHashMap<>();

    CommandOutcomes(StateSnapshot snapshot) {
        snapshot.getOutcomesList().forEach(outcome -> outcomes.put(outcome.getId(), outcome));
    }

    /** @param expiredTs the timestamp below which outcomes have expired at {@code ts} */
    Reply executeOnce(IdentifiedCommand command, long ts, long expiredTs, Function<Command, CommandResult> executor) {
        StateSnapshot.Outcome outcome = outcomes.get(command.getId());
        if (outcome != null) {
            return outcome.getReply();
        }
        Reply.Builder reply = Reply.newBuilder().setRequestId(command.getId().getRequestId());
        try {
            checkTimeliness(command, ts, expiredTs);
            if (command.hasRefusal()) {
                throw TidemarkException.fromFailure(command.getRefusal());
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

    private static void checkTimeliness(IdentifiedCommand command, long ts, long expiredTs) {
        long deadlineTs = command.getCommand().getCommitDeadlineTs();
        if (command.getIssuedTs() < expiredTs) {
            // An earlier transmission may have committed. Entries without a deadline were answered with a refusal.
            throw new TidemarkException(
                    deadlineTs == 0 ? ErrorCode.UNAVAILABLE : ErrorCode.COMMIT_UNKNOWN,
                    "The command was issued at " + command.getIssuedTs() + " and had expired by " + ts + "; retry it");
        }
        if (deadlineTs != 0 && ts > deadlineTs) {
            throw new TidemarkException(
                    ErrorCode.UNAVAILABLE,
                    "The command reached the controller after its deadline " + deadlineTs + "; retry it");
        }
    }

    void expireOutcomes(long expiredTs) {
        while (!outcomes.isEmpty() && outcomes.firstEntry().getValue().getTs() < expiredTs) {
            outcomes.pollFirstEntry();
        }
    }

    void writeSnapshot(StateSnapshot.Builder snapshot) {
        snapshot.addAllOutcomes(outcomes.values());
    }
}
