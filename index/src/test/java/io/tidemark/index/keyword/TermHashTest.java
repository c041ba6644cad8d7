package io.tidemark.index.keyword;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.index.keyword.term.TermBatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TermHashTest {
    private static final int SLOT_COUNT = 128;

    @Test
    void spreadsTermsThatShareASlotUnderAKnownSeed() {
        TermBatch terms = TermBatch.copyOf(IntStream.range(0, 1000 * SLOT_COUNT)
                .mapToObj(index -> ByteString.copyFromUtf8("term" + index))
                .toList());

        long usedSlotCount = IntStream.range(0, terms.count)
                .filter(term -> TermBatch.getFirstSlot(terms.computeHash(term, 0), SLOT_COUNT) == 0)
                .map(term -> TermBatch.getFirstSlot(terms.hashes[term], SLOT_COUNT))
                .distinct()
                .count();

        assertThat(usedSlotCount).isGreaterThan(SLOT_COUNT / 2);
    }
}
