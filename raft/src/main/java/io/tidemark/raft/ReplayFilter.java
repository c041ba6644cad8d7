package io.tidemark.raft;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** Lets a state machine outlive a Ratis server: the next server replays committed entries that it has already applied. */
final class ReplayFilter implements ReplicatedStateMachine {
    private final ReplicatedStateMachine delegate;
    private volatile long appliedIndex = -1;

    ReplayFilter(ReplicatedStateMachine delegate) {
        this.delegate = delegate;
    }

    @Override
    public ByteString applyEntry(long term, long index, ByteString command) {
        if (index <= appliedIndex) {
            return ByteString.EMPTY;
        }
        appliedIndex = index;
        return delegate.applyEntry(term, index, command);
    }

    @Override
    public void handleLeadership() {
        delegate.handleLeadership();
    }

    @Override
    public @Nullable CommittedEntry findKnownCommittedEntry() {
        return delegate.findKnownCommittedEntry();
    }

    @Override
    public void restoreState(long term, long index, ByteString state) {
        if (index > appliedIndex) {
            appliedIndex = index;
            delegate.restoreState(term, index, state);
        }
    }
}
