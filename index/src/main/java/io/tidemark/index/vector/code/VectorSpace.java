package io.tidemark.index.vector.code;

import static io.tidemark.index.vector.kernel.CodeScanKernels.SUBSPACE_COUNT;

import com.google.protobuf.ByteString;
import io.tidemark.text.Embedding;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The kind of a collection's vectors. A vector is stored as a <em>record</em>: an embedding's 64 bytes, or a client vector's float64
 * squared norm and float32 components.
 *
 * @param clientDimensionCount 0 for the built-in embedding
 */
public record VectorSpace(int clientDimensionCount) {
    public static final VectorSpace EMBEDDING = new VectorSpace(0);

    /** A <em>chunk</em> of this many rotated components has 16 codes. */
    static final int CHUNK_COMPONENT_COUNT = Long.SIZE;

    static final int MAX_COMPONENT_COUNT = 2048;

    /** Shorter client vectors are padded, which makes their estimates as precise as those of this length. */
    private static final int MIN_CLIENT_CHUNK_COUNT = 4;

    public VectorSpace {
        if (clientDimensionCount < 0 || clientDimensionCount > MAX_COMPONENT_COUNT) {
            throw new IllegalArgumentException(
                    "clientDimensionCount is " + clientDimensionCount + "; expected 0 to " + MAX_COMPONENT_COUNT);
        }
    }

    public static byte[] createClientRecord(ByteString littleEndianFloats) {
        if (littleEndianFloats.size() % Float.BYTES != 0) {
            throw new IllegalArgumentException(
                    "vector has " + littleEndianFloats.size() + " bytes; expected a multiple of " + Float.BYTES);
        }
        byte[] record = new byte[Double.BYTES + littleEndianFloats.size()];
        littleEndianFloats.copyTo(record, Double.BYTES);
        ByteBuffer buffer = ByteBuffer.wrap(record).order(ByteOrder.LITTLE_ENDIAN);
        double squaredNorm = 0;
        for (int offset = Double.BYTES; offset < record.length; offset += Float.BYTES) {
            double component = buffer.getFloat(offset);
            squaredNorm += component * component;
        }
        buffer.putDouble(0, squaredNorm);
        return record;
    }

    /** Sums in component order, as the score is defined. */
    public static double computeSquaredNorm(double[] components) {
        double sum = 0;
        for (double component : components) {
            sum += component * component;
        }
        return sum;
    }

    public boolean isEmbedding() {
        return clientDimensionCount == 0;
    }

    public int getRecordBytes() {
        return isEmbedding() ? Embedding.DIMENSION_COUNT : Double.BYTES + clientDimensionCount * Float.BYTES;
    }

    public int getChunkCount() {
        return isEmbedding()
                ? 1
                : Math.max(MIN_CLIENT_CHUNK_COUNT, Math.ceilDiv(clientDimensionCount, CHUNK_COMPONENT_COUNT));
    }

    /** Returns the length of a rotated vector. */
    public int getComponentCount() {
        return getChunkCount() * CHUNK_COMPONENT_COUNT;
    }

    public int getCodeCount() {
        return SUBSPACE_COUNT * getChunkCount();
    }

    public double[] readComponents(byte[] record) {
        double[] components = new double[isEmbedding() ? Embedding.DIMENSION_COUNT : clientDimensionCount];
        if (record.length != getRecordBytes()) {
            int actualCount = isEmbedding() ? record.length : (record.length - Double.BYTES) / Float.BYTES;
            throw new IllegalArgumentException(
                    "vector has " + actualCount + " components; expected " + components.length);
        }
        ByteBuffer buffer = ByteBuffer.wrap(record).order(ByteOrder.LITTLE_ENDIAN);
        for (int i = 0; i < components.length; i++) {
            components[i] = isEmbedding() ? record[i] : buffer.getFloat(Double.BYTES + i * Float.BYTES);
        }
        return components;
    }

    /** Returns the rotated unit vector, or zeros for a zero vector. */
    public float[] computeDirection(byte[] record) {
        double[] components = readComponents(record);
        double squaredNorm = computeSquaredNorm(components);
        double scale = squaredNorm == 0 ? 0 : 1 / Math.sqrt(squaredNorm);
        float[] direction = new float[getComponentCount()];
        for (int i = 0; i < components.length; i++) {
            direction[i] = (float) (components[i] * scale);
        }
        Rotation.rotateVector(direction);
        return direction;
    }
}
