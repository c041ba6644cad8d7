package io.tidemark.text;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

class EmbeddingTest {
    @Test
    void equalsVectorFromIndependentImplementation() {
        assertThat(embedText("Refund policy: refund within 30 days"))
                .containsExactly(
                        -1, 1, -1, 3, -1, -3, -1, -3, 1, 5, -3, 1, -3, 1, -1, -3, 3, -3, -1, -1, -1, 1, -5, 1, -1, -1,
                        -1, 3, -3, -1, 3, 3, -1, 1, -3, -1, 3, -5, -3, 1, 3, 1, -3, 1, -1, 3, 1, -1, -1, -1, 3, -1, -1,
                        1, -3, -3, -1, 1, 1, -3, 1, 1, -3, -1);
    }

    @Test
    void textWithoutTokensIsZero() {
        assertThat(embedText("?!")).hasSize(Embedding.DIMENSION_COUNT).containsOnly(0);
    }

    @Test
    void longTextIsClampedSumOfDistinctTokens() {
        StringBuilder text = new StringBuilder();
        int[] sums = new int[Embedding.DIMENSION_COUNT];
        for (int token = 0; token < 20_000; token++) {
            text.append(" t").append(token).append(" t").append(token / 2);
            byte[] signs = embedText("t" + token);
            for (int i = 0; i < sums.length; i++) {
                sums[i] += signs[i];
            }
        }
        byte[] vector = embedText(text.toString());
        assertThat(vector).contains(127, -127);
        for (int i = 0; i < sums.length; i++) {
            assertThat((int) vector[i]).isEqualTo(Math.clamp(sums[i], -127, 127));
        }
    }

    private static byte[] embedText(String text) {
        return Embedding.embedText(ByteString.copyFromUtf8(text));
    }
}
