package io.tidemark.index.keyword.segment;

import com.google.protobuf.ByteString;
import io.tidemark.index.keyword.block.Block;
import io.tidemark.index.keyword.block.TermCursor;
import io.tidemark.index.keyword.postings.Postings;
import io.tidemark.index.keyword.term.SimilarWords.TermPattern;
import io.tidemark.index.keyword.term.TermBatch;
import io.tidemark.index.memory.Prefetcher;
import java.util.List;
import java.util.function.Consumer;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** The terms of a {@link SegmentBlock}. Each method is as in {@link Block}. */
sealed interface SegmentTerms permits TermDictionary, FieldViewTerms {
    default int prefetchFields(int step) {
        return 0;
    }

    default void prefetchSlots(TermBatch keys, Prefetcher prefetcher) {}

    @Nullable
    Postings[] findTerms(TermBatch keys);

    int addPrefixRows(ByteString prefix, FixedBitSet bits);

    int[] listNonAsciiInitials();

    void visitSimilarTerms(List<TermPattern> patterns, Consumer<List<ByteString>> visitor);

    TermCursor iterateTerms();
}
