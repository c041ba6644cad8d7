package io.tidemark.broker.query;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.SpellingRequest;
import java.util.List;

/**
 * The distinct words that {@code typos} may replace, in query order.
 *
 * @param spellings what the words' term indexes refer to: the query's terms, and the variants that are not terms
 */
public record CorrectableWords(List<SpellingRequest.Word> words, List<ByteString> spellings) {}
