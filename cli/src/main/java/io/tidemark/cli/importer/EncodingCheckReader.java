package io.tidemark.cli.importer;

import java.io.IOException;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;

/**
 * Returns all text before the first invalid byte, and then throws an {@link ImportException} with its line. A decoder that
 * reports errors would fail while it fills a buffer, and discard the valid rows in it.
 */
final class EncodingCheckReader extends Reader {
    /** Valid text has this low surrogate only after a high one. */
    private static final char INVALID_MARKER = '\udfff';

    private final String fileName;
    private final Reader source;
    private long lineNumber = 1;
    private char previous;
    private boolean isAtInvalidByte;

    /** @param source text from a decoder of {@link #createDecoder} */
    EncodingCheckReader(String fileName, Reader source) {
        this.fileName = fileName;
        this.source = source;
    }

    static CharsetDecoder createDecoder(Charset charset) {
        return charset.newDecoder()
                .onMalformedInput(CodingErrorAction.REPLACE)
                .onUnmappableCharacter(CodingErrorAction.REPLACE)
                .replaceWith(String.valueOf(INVALID_MARKER));
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
        if (isAtInvalidByte) {
            throw new ImportException(
                    fileName + ":" + lineNumber,
                    "the line has bytes of another encoding; correct it, or pass the encoding of the whole file, such as"
                            + " --encoding windows-1252");
        }
        int count = source.read(buffer, offset, length);
        for (int index = 0; index < count; index++) {
            char character = buffer[offset + index];
            if (character == INVALID_MARKER && !Character.isHighSurrogate(previous)) {
                isAtInvalidByte = true;
                return index > 0 ? index : read(buffer, offset, length);
            }
            if (character == '\r' || (character == '\n' && previous != '\r')) {
                lineNumber++;
            }
            previous = character;
        }
        return count;
    }

    @Override
    public void close() throws IOException {
        source.close();
    }
}
