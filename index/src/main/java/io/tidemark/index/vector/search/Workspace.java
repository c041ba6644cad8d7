package io.tidemark.index.vector.search;

/** The scratch memory of one thread. No content is used after the stage that wrote it returns. */
final class Workspace {
    private static final ThreadLocal<Workspace> INSTANCES = ThreadLocal.withInitial(Workspace::new);

    final RowBuffer buffer = new RowBuffer();
    final LevelScanner scanner = new LevelScanner();

    private Workspace() {}

    static Workspace getForThread() {
        return INSTANCES.get();
    }
}
