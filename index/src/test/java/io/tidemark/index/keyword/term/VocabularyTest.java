package io.tidemark.index.keyword.term;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.index.keyword.block.FieldTerms;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VocabularyTest {
    /** Has code points of each size, and two pairs that share a signature bit. */
    private static final int[] ALPHABET = "abp0á語𐐨".codePoints().toArray();

    @ParameterizedTest
    @ValueSource(ints = {0, 58})
    void findsExactlyTheTermsWithinTheEditDistance(int prefixLength) {
        Random random = new Random(prefixLength);
        String prefix = "𐐨".repeat(prefixLength);
        List<String> terms = Stream.generate(() -> prefix + generateWord(random, 9))
                .limit(3_000)
                .distinct()
                .toList();
        Vocabulary vocabulary = new Vocabulary(EnumSet.allOf(Vocabulary.TermKind.class));
        for (String term : terms) {
            vocabulary.addTerm(TermWords.copyOf(ByteString.copyFromUtf8(term)));
            vocabulary.addTerm(TermWords.copyOf(ByteString.copyFromUtf8((char) FieldTerms.getTag(15) + term)));
        }
        int matchCount = 0;
        for (int trial = 0; trial < 300; trial++) {
            String word = generateWord(random, 6);
            int maxEditCount = 1 + trial % 2;
            List<String> found = new ArrayList<>();
            vocabulary.visitSimilarTerms(
                    new EditMatcher(prefix + word, maxEditCount), term -> found.add(term.toStringUtf8()));
            assertThat(found.stream().sorted().toList())
                    .as(word)
                    .isEqualTo(terms.stream()
                            .filter(term -> countEdits(word, term.substring(prefix.length())) <= maxEditCount)
                            .sorted()
                            .toList());
            matchCount += found.size();
        }
        assertThat(matchCount).isGreaterThan(1_000);
    }

    private static String generateWord(Random random, int maxLength) {
        int[] codePoints = random.ints(1L + random.nextInt(maxLength), 0, ALPHABET.length)
                .map(index -> ALPHABET[index])
                .toArray();
        return new String(codePoints, 0, codePoints.length);
    }

    private static int countEdits(String word, String term) {
        int[] left = word.codePoints().toArray();
        int[] right = term.codePoints().toArray();
        int[][] distances = new int[left.length + 1][right.length + 1];
        for (int i = 0; i <= left.length; i++) {
            for (int j = 0; j <= right.length; j++) {
                distances[i][j] = i == 0 || j == 0
                        ? i + j
                        : Math.min(
                                Math.min(distances[i - 1][j], distances[i][j - 1]) + 1,
                                distances[i - 1][j - 1] + (left[i - 1] == right[j - 1] ? 0 : 1));
                if (i > 1 && j > 1 && left[i - 1] == right[j - 2] && left[i - 2] == right[j - 1]) {
                    distances[i][j] = Math.min(distances[i][j], distances[i - 2][j - 2] + 1);
                }
            }
        }
        return distances[left.length][right.length];
    }
}
