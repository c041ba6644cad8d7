package io.tidemark.cli.importer;

/** The meaning of a double quote at the start of a cell. */
public enum Quoting {
    /** As {@link #RFC4180}, but refuses a quoted cell whose lines could be the rows of an unquoted file. */
    CHECKED,
    RFC4180,
    /** It is text, as in the output of database clients. */
    NONE
}
