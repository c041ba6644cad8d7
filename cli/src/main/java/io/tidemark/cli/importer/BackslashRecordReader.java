package io.tidemark.cli.importer;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;

/**
 * Splits the text format of mysql and PostgreSQL's COPY into cells. Commons CSV cannot: it trims a cell and compares it with
 * the null marker after unescaping it, and ends a row at a carriage return, which mysql does not escape.
 */
final class BackslashRecordReader {
    private static final String ESCAPE_LETTERS = "0bfnrtvZ\\\n\r";
    private static final String ESCAPED_CHARACTERS = "\0\b\f\n\r\t\013\032\\\n\r";

    private BackslashRecordReader() {}

    /** Passes the cells of each record, with a null as an empty cell, and the number of its first line to {@code sink}. */
    static void readRecords(
            String fileName,
            BufferedReader reader,
            char delimiter,
            long firstLineNumber,
            ObjLongConsumer<List<String>> sink)
            throws IOException {
        long lineNumber = firstLineNumber;
        long recordLineNumber = firstLineNumber;
        List<String> cells = new ArrayList<>();
        StringBuilder cell = new StringBuilder();
        boolean isEscaped = false;
        int character;
        do {
            character = reader.read();
            lineNumber += character == '\n' ? 1 : 0;
            if (isEscaped && character < 0) {
                throw new ImportException(
                        fileName + ":" + recordLineNumber,
                        "the file ends inside an escape; complete or remove the row");
            }
            boolean endsRecord = character == '\n' || character < 0;
            if (isEscaped || !(endsRecord || character == delimiter)) {
                cell.append((char) character);
                isEscaped = !isEscaped && character == '\\';
                continue;
            }
            cells.add(unescapeCell(cell.toString().stripLeading(), delimiter));
            cell.setLength(0);
            if (endsRecord) {
                sink.accept(List.copyOf(cells), recordLineNumber);
                cells.clear();
                recordLineNumber = lineNumber;
            }
        } while (character >= 0);
    }

    /** Drops trailing whitespace unless it is escaped. A backslash that starts no escape is text. */
    private static String unescapeCell(String cell, char delimiter) {
        if (cell.stripTrailing().equals("\\N")) {
            return "";
        }
        StringBuilder value = new StringBuilder();
        int endIndex = cell.stripTrailing().length();
        for (int index = 0; index < endIndex; index++) {
            char character = cell.charAt(index);
            if (character == '\\') {
                character = cell.charAt(++index);
                int escapeIndex = ESCAPE_LETTERS.indexOf(character);
                if (escapeIndex >= 0) {
                    character = ESCAPED_CHARACTERS.charAt(escapeIndex);
                } else if (character != delimiter) {
                    value.append('\\');
                }
            }
            value.append(character);
        }
        return value.toString();
    }
}
