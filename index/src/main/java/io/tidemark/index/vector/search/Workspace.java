package io.tidemark.index.vector.search;

import io.tidemark.index.vector.code.ListScores;

/** The scratch memory of one thread. No content is used after the stage that wrote it returns. */
final class Workspace {
    private static final ThreadLocal<Workspace> INSTANCES = ThreadLocal.withInitial(Workspace::new);

    final RowBuffer buffer = new RowBuffer();
    final LevelScanner scanner = new LevelScanner();
    final int[] lists = new int[ListScores.LIST_COUNT + 1];

    private Workspace() {}

    static Workspace getForThread() {
        return INSTANCES.get();
    }
}
