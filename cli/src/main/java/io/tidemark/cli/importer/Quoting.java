package io.tidemark.cli.importer;

import org.apache.commons.csv.CSVFormat;

/** The meaning of a double quote at the start of a cell. */
public enum Quoting {
    /** As {@link #RFC4180}, but refuses a file that could also be unquoted rows, or have backslash escapes. */
    CHECKED,
    RFC4180,
    /** It is text, as in the output of sqlite3 and psql. */
    NONE,
    /** It is text, and a backslash starts an escape, as in the output of mysql and PostgreSQL's COPY. */
    BACKSLASH;

    CSVFormat.Builder createFormatBuilder() {
        CSVFormat.Builder format = CSVFormat.RFC4180.builder();
        return switch (this) {
            case CHECKED, RFC4180 -> format;
            case NONE -> format.setQuote(null);
            case BACKSLASH -> format.setQuote(null).setEscape('\\').setNullString("\\N");
        };
    }
}
