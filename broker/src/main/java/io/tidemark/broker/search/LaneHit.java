package io.tidemark.broker.search;

import com.google.protobuf.ByteString;

/** A hit as a reader returns it. */
record LaneHit(ByteString id, float score, long commitTs) implements Scored {}
