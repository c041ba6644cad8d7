package io.tidemark.index.io;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Supplier;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.SparseFixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * A computation that reads mapped files in place. Its result is released only after each block that it used has been verified
 * after that use, and only if none of its files was written meanwhile.
 * Whatever other reads share must be the result of a nested read, or be stored by {@link #runAfterVerification}.
 * Confined to one thread. See journal/k13-open-file-damage.md.
 */
public final class VerifiedRead {
    private static final ScopedValue<VerifiedRead> CURRENT = ScopedValue.newInstance();

    private record FileUse(SparseFixedBitSet blocks, long startNanos) {}

    private final IdentityHashMap<BlockVerifier, FileUse> usesByFile = new IdentityHashMap<>(4);
    private final List<Runnable> pendingActions = new ArrayList<>();
    private @Nullable BlockVerifier lastFile;
    private @Nullable SparseFixedBitSet lastBlocks;

    private VerifiedRead() {}

    /** @throws DamagedBlockException in place of the result of {@code read}, or of any failure that damage may have caused */
    public static <T> T runRead(Supplier<T> read) {
        VerifiedRead current = new VerifiedRead();
        try {
            return ScopedValue.where(CURRENT, current).call(read::get);
        } finally {
            current.verifyBlocks();
            current.pendingActions.forEach(Runnable::run);
        }
    }

    /** Runs {@code action} once the thread's read is verified, or at once if it has none. */
    public static void runAfterVerification(Runnable action) {
        if (CURRENT.isBound()) {
            CURRENT.get().pendingActions.add(action);
        } else {
            action.run();
        }
    }

    /** Does nothing outside a read. A merge verifies its whole inputs afterwards instead. */
    static void recordBlocks(BlockVerifier file, long firstBlock, long endBlock) {
        if (CURRENT.isBound()) {
            SparseFixedBitSet blocks = CURRENT.get().getBlocks(file);
            for (long block = firstBlock; block < endBlock; block++) {
                blocks.set((int) block);
            }
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private SparseFixedBitSet getBlocks(BlockVerifier file) {
        if (lastBlocks == null || file != lastFile) {
            lastFile = file;
            lastBlocks = usesByFile
                    .computeIfAbsent(
                            file,
                            key -> new FileUse(new SparseFixedBitSet((int) key.getBlockCount()), System.nanoTime()))
                    .blocks();
        }
        return lastBlocks;
    }

    private void verifyBlocks() {
        usesByFile.forEach((file, use) -> {
            BitSetIterator iterator = new BitSetIterator(use.blocks(), 0);
            while (iterator.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
                file.verifyBlock(iterator.docID());
            }
        });
        usesByFile.forEach((file, use) -> file.checkUnmodifiedSince(use.startNanos()));
    }
}
