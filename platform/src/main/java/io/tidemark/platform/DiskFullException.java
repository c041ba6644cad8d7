package io.tidemark.platform;

import java.io.IOException;

/** A write was refused before it began, because the disk has too little space for it. */
public final class DiskFullException extends IOException {
    private static final long serialVersionUID = 1;

    DiskFullException(long sizeBytes, long freeBytes, long keptBytes) {
        super("Cannot write " + sizeBytes + " bytes: the disk has " + freeBytes + " free bytes, and " + keptBytes
                + " must stay free");
    }

    DiskFullException(long freeInodeCount, long keptInodeCount) {
        super("Cannot create a file: the disk has " + freeInodeCount + " free inodes, and needs " + keptInodeCount);
    }
}
