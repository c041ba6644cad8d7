package io.tidemark.index.spi;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.IntFunction;

/**
 * The heads and segments of one partition that can hold a row visible at one snapshot, largest first. Each live
 * document is visible in exactly one of them.
 */
public record PartitionSources<I>(List<Source<I>> sources) {
    /** @param textReader returns a row's UTF-8 text; it throws in a lane that loads no stored text */
    public record Source<I>(Rows rows, I index, IntFunction<ByteString> textReader) {
        public Source(Rows rows, I index) {
            this(rows, index, row -> {
                throw new IllegalStateException("The source of row " + row + " has no stored text");
            });
        }
    }
}
