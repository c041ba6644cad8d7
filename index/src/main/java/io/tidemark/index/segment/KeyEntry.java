package io.tidemark.index.segment;

import io.tidemark.index.io.Columns;

/** One key's rows and operation timestamps in one source, both in commit order. */
interface KeyEntry {
    DocumentKey getKey();

    int getRowCount();

    int getRow(int index);

    /** A head or a run has every operation; a manifest segment has only the first, or none if nothing is older. */
    int getOperationCount();

    long getOperationTs(int index);

    /** Returns the number of client versions that were recorded for the key. They never decrease. */
    int getVersionCount();

    long getVersionTs(int index);

    long getVersion(int index);

    /** Returns the index of the first operation above {@code afterTs}, or the operation count. */
    default int findOperationAfter(long afterTs) {
        return Columns.findFirst(0, getOperationCount(), index -> getOperationTs(index) > afterTs);
    }
}
