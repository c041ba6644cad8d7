package io.tidemark.client;

import org.jspecify.annotations.Nullable;

/**
 * A collection's size, and the totals of its requests since each broker and reader started.
 *
 * @param documentCount null in a list if the collection could not be read, as is {@code storedBytes}
 * @param storedBytes an estimate of the live documents' uncompressed size
 * @param searchSeconds the sum of the successful searches' latencies
 * @param readerSeconds the time that the readers' workers have spent on the collection's reads
 * @param readCount gets, scans and pages of changes
 * @param missingNodeCount the brokers and readers that did not answer, whose counts the totals lack
 */
public record CollectionUsage(
        String name,
        @Nullable Long documentCount,
        @Nullable Long storedBytes,
        long searchCount,
        double searchSeconds,
        double readerSeconds,
        long readCount,
        long writeCount,
        long writeBytes,
        long errorCount,
        int missingNodeCount) {}
