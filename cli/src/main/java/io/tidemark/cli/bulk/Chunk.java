package io.tidemark.cli.bulk;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Describes rows of one partition, sorted by id. The content is the rows, and then the {@code int} offset of each. A row is
 * a {@code short} id length, the id, its {@code long} sequence and {@code commit_ts}, and an {@code Operation} message.
 *
 * @param checksum the CRC-32C of the content
 */
record Chunk(int inputIndex, int rowCount, int sizeBytes, int checksum) {
    static int computeChecksum(ByteBuffer content) {
        CRC32C checksum = new CRC32C();
        checksum.update(content.duplicate());
        return (int) checksum.getValue();
    }
}
