package io.tidemark.index.vector.store;

import static io.tidemark.index.vector.kernel.CodeScanKernels.BLOCK_SLOT_COUNT;

import io.tidemark.index.vector.code.VectorSpace;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** The codes of a table, indexed [block][code][slot in block], so that one cache line has one subspace of 64 slots. */
public record CodeMatrix(MemorySegment memory, int codeCount) {
    static CodeMatrix wrapMemory(MemorySegment memory, VectorSpace space, int slotCount) {
        return new CodeMatrix(memory.asSlice(0, computeSizeBytes(space, slotCount)), space.getCodeCount());
    }

    static long computeSizeBytes(VectorSpace space, int slotCount) {
        return (long) Math.ceilDiv(slotCount, BLOCK_SLOT_COUNT) * BLOCK_SLOT_COUNT * space.getCodeCount();
    }

    public int getBlockBytes() {
        return codeCount * BLOCK_SLOT_COUNT;
    }

    void setCodes(int slot, byte[] codes) {
        long offset = computeOffset(slot);
        for (int i = 0; i < codeCount; i++) {
            memory.set(ValueLayout.JAVA_BYTE, offset + (long) i * BLOCK_SLOT_COUNT, codes[i]);
        }
    }

    /** Copies the codes of {@code slot} to slot {@code targetSlot} of {@code block}. */
    void copyCodes(int slot, byte[] block, int targetSlot) {
        long offset = computeOffset(slot);
        for (int i = 0; i < getBlockBytes(); i += BLOCK_SLOT_COUNT) {
            block[targetSlot + i] = memory.get(ValueLayout.JAVA_BYTE, offset + i);
        }
    }

    private long computeOffset(int slot) {
        return (long) (slot / BLOCK_SLOT_COUNT) * getBlockBytes() + slot % BLOCK_SLOT_COUNT;
    }
}
