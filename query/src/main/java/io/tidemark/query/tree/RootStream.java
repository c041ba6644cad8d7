package io.tidemark.query.tree;

import io.tidemark.api.proto.ExchangeRequest;
import io.tidemark.api.proto.ExchangeResponse;
import io.tidemark.api.proto.MergerState;
import io.tidemark.query.stream.InboundBatch;
import io.tidemark.query.stream.InboundStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A merger's side of another broker's stream. */
final class RootStream extends InboundStream {
    private final Merger merger;

    // Guarded by this.
    private @Nullable MergerState unsentState;

    RootStream(Output output, Merger merger) {
        super(output);
        this.merger = merger;
    }

    void publishState(MergerState state) {
        synchronized (this) {
            unsentState = state;
        }
        sendState();
    }

    @Override
    protected void acceptBatches(List<InboundBatch> batches, ExchangeRequest message) {
        merger.acceptBatches(batches);
    }

    @Override
    protected void fillMessage(ExchangeResponse.Builder message) {
        if (unsentState != null) {
            message.setMergerState(unsentState);
            unsentState = null;
        }
    }
}
