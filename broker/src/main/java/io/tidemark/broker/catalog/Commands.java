package io.tidemark.broker.catalog;

import io.tidemark.api.CommitUnknownException;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.proto.ClusterStatus;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.CommandResult;
import io.tidemark.query.Deadline;
import java.util.concurrent.TimeUnit;

/**
 * Commits controller commands for clients. Any failure but {@code commit_unknown} means that the command never commits. A
 * {@code clientDeadlineTs} is the request's {@code commit_deadline_ts}, or {@link Long#MAX_VALUE}.
 */
public final class Commands {
    private Commands() {}

    /** Waits for a fresh cut first, so a broker that cannot reach the controller sends nothing, and can refuse. */
    public static CommandResult commitCommand(
            ControllerClient controller, Command command, long clientDeadlineTs, Deadline deadline) {
        checkClientDeadline(controller.getView(), clientDeadlineTs);
        Futures.awaitController(controller.requestFreshCut(), deadline);
        long commitDeadlineTs = computeCommitDeadline(controller.getView(), clientDeadlineTs, deadline);
        return submitCommand(controller, command, commitDeadlineTs, clientDeadlineTs, deadline);
    }

    /** For a later command of a request that has no {@code commit_deadline_ts}, and whose view is recent. */
    public static CommandResult commitNextCommand(ControllerClient controller, Command command, Deadline deadline) {
        long commitDeadlineTs = computeCommitDeadline(controller.getView(), Long.MAX_VALUE, deadline);
        return submitCommand(controller, command, commitDeadlineTs, Long.MAX_VALUE, deadline);
    }

    /** @param commitDeadlineTs from {@link #computeCommitDeadline} */
    static CommandResult submitCommand(
            ControllerClient controller,
            Command command,
            long commitDeadlineTs,
            long clientDeadlineTs,
            Deadline deadline) {
        Command bounded =
                command.toBuilder().setCommitDeadlineTs(commitDeadlineTs).build();
        try {
            return Futures.awaitController(controller.submitCommand(bounded), deadline, ErrorCode.COMMIT_UNKNOWN);
        } catch (TidemarkException e) {
            if (e.getCode() == ErrorCode.COMMIT_UNKNOWN) {
                throw new CommitUnknownException(
                        "The controller did not confirm the request. It commits at or before commit_deadline_ts, or never;"
                                + " check that a majority of the controller nodes is running, and send it again",
                        commitDeadlineTs);
            }
            if (e.getCode() == ErrorCode.UNAVAILABLE) {
                checkClientDeadline(controller.getView(), clientDeadlineTs);
            }
            throw e;
        }
    }

    /** Throws {@code commit_unknown} instead of a refusal, which would deny the command that committed at {@code committedTs}. */
    public static ClusterStatus getStatusAfterCommit(ControllerClient controller, long committedTs, Deadline deadline) {
        try {
            return Futures.awaitController(controller.getStatus(), deadline);
        } catch (TidemarkException e) {
            throw new CommitUnknownException(
                    "The change has committed, but its result is not known. " + e.getMessage(), committedTs);
        }
    }

    /** The view should have a fresh cut, because the time since its latest one is lost. */
    static long computeCommitDeadline(ClusterView view, long clientDeadlineTs, Deadline deadline) {
        checkClientDeadline(view, clientDeadlineTs);
        long remainingMicros = TimeUnit.NANOSECONDS.toMicros(deadline.getRemainingNanos());
        if (remainingMicros <= 0) {
            throw new TidemarkException(
                    ErrorCode.UNAVAILABLE,
                    deadline.timeoutMs() + " ms passed before the request was sent to the controller; retry it");
        }
        return Math.min(clientDeadlineTs, view.getLatestCut().getTs() + remainingMicros);
    }

    /** Throws {@code commit_deadline_passed} if the view has reached {@code clientDeadlineTs}. */
    public static void checkClientDeadline(ClusterView view, long clientDeadlineTs) {
        long latestTs = view.getLatestCut().getTs();
        if (clientDeadlineTs <= latestTs) {
            throw new TidemarkException(
                    ErrorCode.COMMIT_DEADLINE_PASSED,
                    "The request did not commit by its commit_deadline_ts " + clientDeadlineTs
                            + "; send it again with one above the latest timestamp " + latestTs);
        }
    }
}
