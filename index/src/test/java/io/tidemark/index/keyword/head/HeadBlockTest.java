package io.tidemark.index.keyword.head;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.index.keyword.term.EditMatcher;
import io.tidemark.index.keyword.term.SimilarWords.TermPattern;
import io.tidemark.index.segment.HeadSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class HeadBlockTest {
    private final HeadBlock block = new HeadBlock(new HeadSource("head", 0, List.of()).getRows());

    /** The thread that appends applies the log of all collections. */
    @Test
    void searchForSimilarTermsDoesNotBlockAnAppend() {
        appendRow(0, "kettle");

        List<String> firstTerms = findSimilarTerms(_ -> {
            assertThat(CompletableFuture.runAsync(() -> appendRow(1, "kettles"), Thread.ofPlatform()::start))
                    .succeedsWithin(Duration.ofSeconds(20));
            return true;
        });

        assertThat(firstTerms).containsExactly("kettle");
        assertThat(findSimilarTerms(_ -> true)).containsExactly("kettle", "kettles");
    }

    private void appendRow(int row, String text) {
        block.appendRow(row, AnalyzerKind.STANDARD, ByteString.copyFromUtf8(text));
    }

    private List<String> findSimilarTerms(Predicate<ByteString> filter) {
        List<String> found = new ArrayList<>();
        block.visitSimilarTerms(
                List.of(new TermPattern(new EditMatcher("kettlex", 1), filter)),
                terms -> terms.forEach(term -> found.add(term.toStringUtf8())));
        return found;
    }
}
