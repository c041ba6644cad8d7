package io.tidemark.index.vector.search;

import java.util.ArrayList;
import java.util.List;

/** The scratch memory of one thread. No content is used after the stage that wrote it returns. */
final class Workspace {
    private static final ThreadLocal<Workspace> INSTANCES = ThreadLocal.withInitial(Workspace::new);

    final RowBuffer buffer = new RowBuffer();
    final LevelScanner scanner = new LevelScanner();
    final GroupScanner groupScanner = new GroupScanner();

    private final List<ScanCursor.Buffers> cursorBuffers = new ArrayList<>();

    private Workspace() {}

    static Workspace getForThread() {
        return INSTANCES.get();
    }

    /** {@code index} is at most one above the highest so far. */
    ScanCursor.Buffers getCursorBuffers(int index) {
        if (index == cursorBuffers.size()) {
            cursorBuffers.add(new ScanCursor.Buffers());
        }
        return cursorBuffers.get(index);
    }
}
