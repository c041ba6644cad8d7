package io.tidemark.index.stored;

import static io.tidemark.index.stored.Lz4Decoder.PADDING_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteArrayDataOutput;
import org.apache.lucene.util.compress.LZ4;
import org.junit.jupiter.api.Test;

/** Checks the encoder and the decoder against Lucene's, which wrote the segments of releases 0.4.0 and 0.5.0. */
class Lz4Test {
    private static final int[] MAX_SIZES = {1, 20, 300, 3_000, 60_000};

    @Test
    void eachDecoderReadsEachEncoder() throws IOException {
        Random random = new Random(1);
        for (int round = 0; round < 2_000; round++) {
            int dictionaryBytes = drawSize(random);
            int blockBytes = 1 + drawSize(random) + (round % 100 == 0 ? 200_000 : 0);
            byte[] window = generateBytes(random, dictionaryBytes + blockBytes + PADDING_BYTES);
            byte[] expected = Arrays.copyOfRange(window, dictionaryBytes, dictionaryBytes + blockBytes);
            byte[] dictionary = Arrays.copyOf(Arrays.copyOf(window, dictionaryBytes), dictionaryBytes + PADDING_BYTES);
            byte[] compressed = new byte[Lz4Encoder.computeOutputCapacity(blockBytes)];

            int sizeBytes = new Lz4Encoder(window, dictionaryBytes)
                    .compressBlock(window, dictionaryBytes + blockBytes, compressed);
            checkDecoder(Arrays.copyOf(compressed, sizeBytes + PADDING_BYTES), dictionary, expected, random);
            byte[] output = Arrays.copyOf(dictionary, dictionaryBytes + blockBytes);
            LZ4.decompress(new ByteArrayDataInput(compressed, 0, sizeBytes), blockBytes, output, dictionaryBytes);
            assertThat(Arrays.mismatch(output, window)).isEqualTo(output.length);

            ByteArrayDataOutput block = new ByteArrayDataOutput(compressed);
            LZ4.compressWithDictionary(
                    window, 0, dictionaryBytes, blockBytes, block, new LZ4.FastCompressionHashTable());
            checkDecoder(Arrays.copyOf(compressed, block.getPosition() + PADDING_BYTES), dictionary, expected, random);
        }
    }

    @Test
    void matchWithoutADistanceIsRefused() {
        assertThatThrownBy(() -> Lz4Decoder.decompressBlock(new byte[32], 0, new byte[32], new byte[32], 4))
                .hasMessageContaining("distance 0");
    }

    private static void checkDecoder(byte[] input, byte[] dictionary, byte[] expected, Random random) {
        for (int prefixBytes : new int[] {expected.length, random.nextInt(expected.length)}) {
            byte[] output = new byte[expected.length + PADDING_BYTES];
            Lz4Decoder.decompressBlock(input, 0, dictionary, output, prefixBytes);
            assertThat(Arrays.mismatch(output, 0, prefixBytes, expected, 0, prefixBytes))
                    .isEqualTo(-1);
        }
    }

    private static int drawSize(Random random) {
        return random.nextInt(MAX_SIZES[random.nextInt(MAX_SIZES.length)]);
    }

    /** Alternates random bytes with repetitions, which can overlap their source. */
    private static byte[] generateBytes(Random random, int sizeBytes) {
        byte[] bytes = new byte[sizeBytes];
        random.nextBytes(bytes);
        int maxLiteralCount = 1 + drawSize(random);
        int maxMatchBytes = 1 + drawSize(random);
        for (int position = 1; position < sizeBytes; position += random.nextInt(maxLiteralCount)) {
            int distance = Math.min(position, 1 + drawSize(random));
            for (int end = Math.min(sizeBytes, position + 1 + random.nextInt(maxMatchBytes));
                    position < end;
                    position++) {
                bytes[position] = bytes[position - distance];
            }
        }
        return bytes;
    }
}
