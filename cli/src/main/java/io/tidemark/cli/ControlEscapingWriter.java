package io.tidemark.cli;

import java.io.IOException;
import java.io.Writer;
import java.util.HexFormat;

/** Escapes every control character but line feeds and tabs, because messages quote ids, names and rows of the input. */
final class ControlEscapingWriter extends Writer {
    private final Writer output;

    ControlEscapingWriter(Writer output) {
        this.output = output;
    }

    @Override
    public void write(char[] characters, int offset, int length) throws IOException {
        for (int index = offset; index < offset + length; index++) {
            char character = characters[index];
            if (Character.isISOControl(character) && character != '\n' && character != '\t') {
                output.write("\\u" + HexFormat.of().toHexDigits(character));
            } else {
                output.write(character);
            }
        }
    }

    @Override
    public void flush() throws IOException {
        output.flush();
    }

    @Override
    public void close() throws IOException {
        output.close();
    }
}
