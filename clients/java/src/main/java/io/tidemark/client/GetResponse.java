package io.tidemark.client;

import java.util.List;

/** The requested documents that are live at {@code snapshotTs}. */
public record GetResponse(long snapshotTs, List<StoredDocument> documents) {}
