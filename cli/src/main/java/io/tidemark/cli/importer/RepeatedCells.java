package io.tidemark.cli.importer;

import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** The cells of the CSV columns that share a name. Unlike the elements of a JSON array, each may hold a list. */
final class RepeatedCells extends ArrayNode {
    private static final long serialVersionUID = 1;

    RepeatedCells() {
        super(JsonNodeFactory.instance);
    }
}
