package io.tidemark.index.keyword.condition;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.tidemark.index.keyword.block.Block;
import io.tidemark.index.keyword.block.BlockTerms;
import io.tidemark.index.keyword.segment.SegmentBlock;
import io.tidemark.index.keyword.term.TermBatch;
import org.apache.lucene.util.FixedBitSet;

/** Finds the rows with a character of a script that is indexed only in pairs. */
final class PairExpansion {
    private static final int ENTRY_OVERHEAD_BYTES = 128;

    /** By block id, shared by the process. Entries of closed segments age out. */
    private static final Cache<Long, int[]> INITIALS = Caffeine.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 128)
            .weigher((Long _, int[] initials) -> Integer.BYTES * initials.length + ENTRY_OVERHEAD_BYTES)
            .executor(Runnable::run)
            .build();

    private PairExpansion() {}

    /** Sets the bits of the rows with a term that starts with {@code character}, or a pair that ends with it. */
    static void addRows(BlockTerms terms, ByteString character, FixedBitSet bits) {
        Block block = terms.getBlock();
        PrefixExpansion.addRows(block, character, bits);
        // The dictionary is sorted by first character, and has far fewer of those than pairs.
        int[] initials = block instanceof SegmentBlock segmentBlock
                ? INITIALS.get(segmentBlock.blockId, _ -> block.listNonAsciiInitials())
                : block.listNonAsciiInitials();
        String suffix = character.toStringUtf8();
        TermBatch keys = new TermBatch(initials.length);
        for (int initial : initials) {
            byte[] pair = (Character.toString(initial) + suffix).getBytes(UTF_8);
            keys.addTerm(pair, 0, pair.length);
        }
        BlockTerms pairs = terms.findOtherTerms(keys);
        for (int pair = 0; pair < keys.count; pair++) {
            pairs.addTermRows(pair, bits);
        }
    }
}
