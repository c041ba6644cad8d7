package io.tidemark.broker.search;

import com.google.protobuf.ByteString;

/** An element of a ranking. */
interface Scored {
    ByteString id();

    float score();

    /** Orders by score descending, then by id ascending as unsigned bytes. */
    static int compareRanks(Scored left, Scored right) {
        if (left.score() != right.score()) {
            return left.score() > right.score() ? -1 : 1;
        }
        return ByteString.unsignedLexicographicalComparator().compare(left.id(), right.id());
    }
}
