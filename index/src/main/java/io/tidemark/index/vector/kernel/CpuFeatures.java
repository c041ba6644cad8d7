package io.tidemark.index.vector.kernel;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import jdk.incubator.vector.VectorShape;

/** What the kernels may use on this CPU. It never changes a result. */
final class CpuFeatures {
    /** The preferred shape, as a power of two from 128 to 512 bits. */
    static final VectorShape SHAPE = VectorShape.forBitSize(
            Math.clamp(Integer.highestOneBit(VectorShape.preferredShape().vectorBitSize()), 128, 512));

    /**
     * The widest shape with a fast byte permute. At 512 bits that takes AVX-512 VBMI. Without it, as on Skylake and Cascade Lake, the compiler
     * emulates the permute, which is slower than two 256-bit ones.
     */
    static final VectorShape PERMUTE_SHAPE =
            SHAPE == VectorShape.S_512_BIT && !hasVbmi() ? VectorShape.S_256_BIT : SHAPE;

    private CpuFeatures() {}

    /** The JVM has no public API for CPU features, so this is false except on Linux. */
    private static boolean hasVbmi() {
        try (Stream<String> lines = Files.lines(Path.of("/proc/cpuinfo"))) {
            return lines.filter(line -> line.startsWith("flags"))
                    .limit(1)
                    .anyMatch(line -> line.contains(" avx512vbmi"));
        } catch (IOException | UncheckedIOException _) {
            return false;
        }
    }
}
