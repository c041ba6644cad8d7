package io.tidemark.index.spi;

import java.util.List;

/**
 * The heads and segments of one partition that can hold a row visible at one snapshot, largest first. Each live
 * document is visible in exactly one of them.
 */
public record PartitionSources<I>(List<Source<I>> sources) {
    public record Source<I>(Rows rows, I index) {}
}
