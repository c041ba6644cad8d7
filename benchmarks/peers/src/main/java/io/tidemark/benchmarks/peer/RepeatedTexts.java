package io.tidemark.benchmarks.peer;

import com.google.common.primitives.Floats;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.VectorUtil;
import org.jspecify.annotations.Nullable;

/**
 * The texts that many documents share, such as canned replies. Equal vectors form dead ends in Lucene's HNSW graph, and
 * no effort reaches the recall gate (journal/peers.md). So these documents get a term instead of a vector, and the
 * client scores each text once.
 */
final class RepeatedTexts {
    static final RepeatedTexts NONE = new RepeatedTexts(Stream.of(), 1);

    private static final int MAX_TEXT_COUNT = 2000;

    record ScoredTerm(String term, float cosine) {}

    private final Map<String, String> termsByText = new HashMap<>();
    private final List<float[]> vectors = new ArrayList<>();

    RepeatedTexts(Stream<String> texts, int minRepeatCount) {
        texts.collect(Collectors.groupingBy(text -> text, Collectors.counting())).entrySet().stream()
                .filter(entry -> entry.getValue() >= minRepeatCount
                        && !PeerFields.embedText(entry.getKey()).isEmpty())
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed().thenComparing(Map.Entry::getKey))
                .limit(MAX_TEXT_COUNT)
                .forEachOrdered(entry -> {
                    termsByText.put(entry.getKey(), formatTerm(vectors.size()));
                    vectors.add(embedText(entry.getKey()));
                });
    }

    private static float[] embedText(String text) {
        return Floats.toArray(PeerFields.normalizeVector(PeerFields.embedText(text)));
    }

    /** An attribute's term always contains {@code =} or {@code #}, so it cannot collide. */
    private static String formatTerm(int index) {
        return "repeated-" + index;
    }

    @Nullable
    String findTerm(String text) {
        return termsByText.get(text);
    }

    /** @param query a text whose embedding is not zero */
    List<ScoredTerm> listNearestTerms(String query, int count) {
        float[] queryVector = embedText(query);
        float[] cosines = new float[vectors.size()];
        for (int index = 0; index < cosines.length; index++) {
            cosines[index] = VectorUtil.dotProduct(queryVector, vectors.get(index));
        }
        return IntStream.range(0, cosines.length)
                .boxed()
                .sorted(Comparator.comparingDouble(index -> -cosines[index]))
                .limit(count)
                .map(index -> new ScoredTerm(formatTerm(index), cosines[index]))
                .toList();
    }
}
