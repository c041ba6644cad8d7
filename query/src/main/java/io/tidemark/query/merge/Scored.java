package io.tidemark.query.merge;

import com.google.protobuf.ByteString;

/** An element of a ranking. */
public interface Scored {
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
