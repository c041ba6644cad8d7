package io.tidemark.verifier.reference;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Append-only rows of document versions. What a query scans is kept in flat arrays, because following a pointer a
 * document makes a scan several times slower. The caller synchronizes; a {@link Snapshot} needs no lock.
 */
final class VersionTable {
    /** The rows that are live at one timestamp. Row r has the tokens from tokenOffsets[r] to tokenOffsets[r + 1]. */
    @SuppressWarnings("ArrayRecordComponent") // The arrays are shared on purpose, and their used prefixes never change.
    record Snapshot(
            int[] liveRows,
            DocumentVersion[] versions,
            int[] tokenOffsets,
            int[] tokenIds,
            int[] positionCounts,
            byte[] vectors,
            int[] squaredNorms) {
        DocumentVersion getLiveVersion(int index) {
            return versions[liveRows[index]];
        }

        double computeAverageLength() {
            return (double) Arrays.stream(liveRows)
                            .mapToLong(row -> tokenOffsets[row + 1] - tokenOffsets[row])
                            .sum()
                    / liveRows.length;
        }

        int getTokenStart(int index) {
            return tokenOffsets[liveRows[index]];
        }

        /** Returns the end of the tokens that have a position. The variants follow them. */
        int getPositionEnd(int index) {
            return getTokenStart(index) + positionCounts[liveRows[index]];
        }

        int getTokenEnd(int index) {
            return tokenOffsets[liveRows[index] + 1];
        }
    }

    private int rowCount;
    private DocumentVersion[] versions = new DocumentVersion[0];
    private long[] commitTimestamps = new long[0];
    private long[] endTimestamps = new long[0];
    private int[] tokenOffsets = new int[1];
    private int[] tokenIds = new int[0];
    private int[] positionCounts = new int[0];
    private byte[] vectors = new byte[0];
    private int[] squaredNorms = new int[0];

    /** Returns the new row, which is live until {@link #setEndTs} says otherwise. */
    int appendVersion(DocumentVersion version, int[] versionTokenIds, int positionCount, byte[] vector) {
        if (rowCount == versions.length) {
            int capacity = rowCount + rowCount / 2 + 4;
            versions = Arrays.copyOf(versions, capacity);
            commitTimestamps = Arrays.copyOf(commitTimestamps, capacity);
            endTimestamps = Arrays.copyOf(endTimestamps, capacity);
            tokenOffsets = Arrays.copyOf(tokenOffsets, capacity + 1);
            positionCounts = Arrays.copyOf(positionCounts, capacity);
            vectors = Arrays.copyOf(vectors, Math.multiplyExact(capacity, vector.length));
            squaredNorms = Arrays.copyOf(squaredNorms, capacity);
        }
        int tokenEnd = Math.addExact(tokenOffsets[rowCount], versionTokenIds.length);
        if (tokenEnd > tokenIds.length) {
            tokenIds = Arrays.copyOf(tokenIds, Math.addExact(tokenEnd, tokenEnd / 2));
        }
        versions[rowCount] = version;
        commitTimestamps[rowCount] = version.commitTs();
        endTimestamps[rowCount] = Long.MAX_VALUE;
        System.arraycopy(versionTokenIds, 0, tokenIds, tokenOffsets[rowCount], versionTokenIds.length);
        tokenOffsets[rowCount + 1] = tokenEnd;
        positionCounts[rowCount] = positionCount;
        System.arraycopy(vector, 0, vectors, rowCount * vector.length, vector.length);
        squaredNorms[rowCount] = ReferenceEmbedding.computeDotProduct(vector, vector, 0);
        return rowCount++;
    }

    /** Appends the rows that end after {@code horizonTs} to {@code target}, and returns each row's number there, or -1. */
    int[] copyRows(long horizonTs, VersionTable target) {
        int[] targetRows = new int[rowCount];
        Arrays.fill(targetRows, -1);
        for (int row = 0; row < rowCount; row++) {
            if (endTimestamps[row] > horizonTs) {
                int vectorLength = vectors.length / versions.length;
                targetRows[row] = target.appendVersion(
                        versions[row],
                        Arrays.copyOfRange(tokenIds, tokenOffsets[row], tokenOffsets[row + 1]),
                        positionCounts[row],
                        Arrays.copyOfRange(vectors, row * vectorLength, (row + 1) * vectorLength));
                target.setEndTs(targetRows[row], endTimestamps[row]);
            }
        }
        return targetRows;
    }

    int getRowCount() {
        return rowCount;
    }

    DocumentVersion getVersion(int row) {
        return versions[row];
    }

    void setEndTs(int row, long endTs) {
        endTimestamps[row] = endTs;
    }

    Snapshot takeSnapshot(long snapshotTs) {
        int[] liveRows = IntStream.range(0, rowCount)
                .filter(row -> commitTimestamps[row] <= snapshotTs && snapshotTs < endTimestamps[row])
                .toArray();
        return selectRows(liveRows);
    }

    Snapshot selectRows(int[] liveRows) {
        return new Snapshot(liveRows, versions, tokenOffsets, tokenIds, positionCounts, vectors, squaredNorms);
    }
}
