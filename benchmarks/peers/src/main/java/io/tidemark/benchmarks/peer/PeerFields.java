package io.tidemark.benchmarks.peer;

import com.google.protobuf.ByteString;
import io.tidemark.client.Document;
import io.tidemark.text.Embedding;
import io.tidemark.verifier.reference.ReferenceTokenizer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The values that the client derives for a peer's index, so that the peer's servers do not pay for them. */
final class PeerFields {
    /** A pseudo-attribute; no real attribute name is empty. */
    static final String COLLECTION_FIELD = "";

    private PeerFields() {}

    /** Returns one term for each attribute value: every equality filter becomes a posting list. */
    static List<String> listTerms(String collection, Document document) {
        List<String> terms = new ArrayList<>(List.of(formatTerm(COLLECTION_FIELD, collection)));
        document.attributes().forEach((field, value) -> {
            for (Object element : value instanceof List<?> elements ? elements : List.of(value)) {
                terms.add(formatTerm(field, element));
            }
        });
        return terms;
    }

    static String formatTerm(String field, Object value) {
        return field + (value instanceof String ? "=" : "#") + value;
    }

    static List<String> listDistinctTokens(String text) {
        return ReferenceTokenizer.tokenizeText(text).stream().distinct().toList();
    }

    /** Returns the embedding, or an empty list for the zero vector, which matches nothing. */
    static List<Integer> embedText(String text) {
        byte[] vector = Embedding.embedText(ByteString.copyFromUtf8(text));
        List<Integer> components =
                IntStream.range(0, vector.length).mapToObj(i -> (int) vector[i]).toList();
        return components.stream().allMatch(component -> component == 0) ? List.of() : components;
    }

    static List<Float> normalizeVector(List<Integer> vector) {
        double norm = Math.sqrt(vector.stream().mapToInt(x -> x * x).sum());
        return vector.stream().map(x -> (float) (x / norm)).toList();
    }
}
