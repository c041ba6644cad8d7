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
        return compareIds(left.id(), right.id());
    }

    /** Compares unsigned bytes. Ties are common, and protobuf's comparator allocates two iterators. */
    static int compareIds(ByteString id, ByteString other) {
        for (int index = 0; index < Math.min(id.size(), other.size()); index++) {
            int order = Byte.compareUnsigned(id.byteAt(index), other.byteAt(index));
            if (order != 0) {
                return order;
            }
        }
        return id.size() - other.size();
    }
}
