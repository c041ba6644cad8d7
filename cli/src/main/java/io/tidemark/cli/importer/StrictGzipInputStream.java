package io.tidemark.cli.importer;

import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Returns all content of a gzip file up to any damage, and then fails. The JDK's reader would take a damaged header of any
 * member but the first for the end of the file.
 */
final class StrictGzipInputStream extends GzipCompressorInputStream {
    private @Nullable IOException failure;

    @SuppressWarnings("deprecation") // The builder cannot create a subclass.
    StrictGzipInputStream(InputStream input) throws IOException {
        super(input, true);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        if (failure != null) {
            throw failure;
        }
        long startCount = getBytesRead();
        try {
            return super.read(buffer, offset, length);
        } catch (IOException exception) {
            failure = exception;
            if (getBytesRead() == startCount) {
                throw exception;
            }
            return (int) (getBytesRead() - startCount);
        }
    }
}
