package io.tidemark.text;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.tidemark.api.proto.TextConditions;
import io.tidemark.api.proto.TextConditions.Phrase;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class PhraseMatcherSizeTest {
    /** Each search thread of a reader builds its own matcher. */
    @Test
    void unitOfALongPhraseCostsNoObject() {
        int unitCount = 500_000;
        TextConditions conditions = TextConditions.newBuilder()
                .addRequiredPhrases(
                        Phrase.newBuilder().addAllTokens(Collections.nCopies(unitCount, ByteString.copyFromUtf8("a"))))
                .build();
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

        long startBytes = threads.getCurrentThreadAllocatedBytes();
        PhraseMatcher matcher = new PhraseMatcher(conditions);
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

        assertThat(allocatedBytes).isLessThan(40L * unitCount);
        assertThat(matcher.matchesText(ByteString.copyFromUtf8("a ".repeat(unitCount))))
                .isTrue();
        assertThat(matcher.matchesText(ByteString.copyFromUtf8("a ".repeat(unitCount - 1))))
                .isFalse();
    }
}
