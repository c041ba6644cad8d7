package io.tidemark.broker.search;

import com.google.common.hash.Hasher;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The options that change a ranking by the attributes of its hits. */
public record Reranking(List<Boost> boosts, @Nullable String collapseField) {
    public static final Reranking NONE = new Reranking(List.of(), null);

    boolean isEmpty() {
        return boosts.isEmpty() && collapseField == null;
    }

    /** Adds a tag and the value of each option to a cursor's digest. */
    void putOptions(Hasher hasher) {
        for (Boost boost : boosts) {
            switch (boost) {
                case Boost.Decay decay ->
                    hasher.putChar('d')
                            .putInt(decay.field().length())
                            .putUnencodedChars(decay.field())
                            .putDouble(decay.origin())
                            .putDouble(decay.halfLife())
                            .putDouble(decay.weight());
                case Boost.Conditional conditional ->
                    hasher.putChar('b')
                            .putInt(conditional.filter().getSerializedSize())
                            .putBytes(conditional.filter().toByteArray())
                            .putDouble(conditional.weight());
            }
        }
        if (collapseField != null) {
            hasher.putChar('c').putInt(collapseField.length()).putUnencodedChars(collapseField);
        }
    }
}
