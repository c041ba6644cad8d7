package io.tidemark.index.keyword;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.index.io.Columns;
import io.tidemark.index.spi.FakeRows;
import io.tidemark.text.UnicodeVersion;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.ByteBuffersIndexOutput;
import org.junit.jupiter.api.Test;

class UnicodeVersionTest {
    @Test
    void refusesTokensOfAnotherUnicodeVersion() throws IOException {
        FakeRows rows = new FakeRows(List.of(), false);
        ByteBuffersDataOutput bytes = new ByteBuffersDataOutput();
        try (ByteBuffersIndexOutput output = new ByteBuffersIndexOutput(bytes, "test", "test")) {
            KeywordComponent.INSTANCE.writeSegment(rows, List.of(), output);
        }
        MemorySegment body = MemorySegment.ofArray(bytes.toArrayCopy());
        assertThat(new SegmentIndex(rows, body).listBlocks(1)).isEmpty();

        body.set(Columns.INT, Integer.BYTES, 99);

        assertThatThrownBy(() -> new SegmentIndex(rows, body))
                .hasMessageContainingAll("tokens of Unicode 99.", "has Unicode " + UnicodeVersion.CURRENT);
    }
}
