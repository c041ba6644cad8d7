package io.tidemark.index.spi;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.IntFunction;

/**
 * The heads and segments of one partition that can hold a row visible at one snapshot, largest first. Each live
 * document is visible in exactly one of them.
 *
 * @param accessCheck throws unless the calling thread holds the sources open; the lanes read them without checks
 */
public record PartitionSources<I>(List<Source<I>> sources, Runnable accessCheck) {
    /** For sources whose memory the garbage collector frees. */
    public PartitionSources(List<Source<I>> sources) {
        this(sources, () -> {});
    }

    @Override
    public List<Source<I>> sources() {
        accessCheck.run();
        return sources;
    }

    /** @param textReader returns a row's UTF-8 text; it throws in a lane that loads no stored text */
    public record Source<I>(Rows rows, I index, IntFunction<ByteString> textReader) {
        public Source(Rows rows, I index) {
            this(rows, index, row -> {
                throw new IllegalStateException("The source of row " + row + " has no stored text");
            });
        }
    }
}
