package io.tidemark.text;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.TextConditions;
import io.tidemark.api.proto.TextConditions.Phrase;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Checks a text against the required and excluded phrases of a query, in one pass over its tokens. It runs the
 * shift-and algorithm on the concatenation of all phrases, with one bit for each phrase token.
 */
public final class PhraseMatcher {
    private final AnalyzerKind analyzer;
    private final int wordCount;
    private final TokenTable table;
    /** For each token of {@code table}, the positions that hold it. */
    private final long[][] tokenPositions;

    private final long[] startPositions;
    private final long[] requiredEndPositions;
    private final long[] excludedEndPositions;

    /** Uses the analyzer and the phrases of {@code conditions}. Every phrase must have a token. */
    public PhraseMatcher(TextConditions conditions) {
        analyzer = conditions.getAnalyzer();
        List<Phrase> phrases = Stream.concat(
                        conditions.getRequiredPhrasesList().stream(), conditions.getExcludedPhrasesList().stream())
                .toList();
        wordCount =
                Math.ceilDiv(phrases.stream().mapToInt(Phrase::getTokensCount).sum(), Long.SIZE);
        startPositions = new long[wordCount];
        requiredEndPositions = new long[wordCount];
        excludedEndPositions = new long[wordCount];
        Map<ByteString, long[]> positionsByToken = new LinkedHashMap<>();
        int position = 0;
        for (int index = 0; index < phrases.size(); index++) {
            setBit(startPositions, position);
            for (ByteString token : phrases.get(index).getTokensList()) {
                setBit(positionsByToken.computeIfAbsent(token, _ -> new long[wordCount]), position++);
            }
            setBit(
                    index < conditions.getRequiredPhrasesCount() ? requiredEndPositions : excludedEndPositions,
                    position - 1);
        }
        table = new TokenTable(List.copyOf(positionsByToken.keySet()));
        tokenPositions = positionsByToken.values().toArray(long[][]::new);
    }

    /** Returns whether {@code utf8} contains every required phrase and no excluded phrase. */
    public boolean matchesText(ByteString utf8) {
        if (wordCount == 0) {
            return true;
        }
        Scan scan = new Scan();
        Analyzer.tokenizeText(utf8, scan);
        for (int word = 0; word < wordCount; word++) {
            long reached = scan.reachedPositions[word];
            if ((requiredEndPositions[word] & ~reached) != 0 || (excludedEndPositions[word] & reached) != 0) {
                return false;
            }
        }
        return true;
    }

    private static void setBit(long[] words, int position) {
        words[position / Long.SIZE] |= 1L << position;
    }

    private final class Scan implements TokenConsumer {
        /** The positions at which a phrase's prefix ends with the latest token. */
        private final long[] activePositions = new long[wordCount];

        private final long[] reachedPositions = new long[wordCount];

        @Override
        public void acceptToken(byte[] buffer, int offset, int length) {
            int token = table.findStem(analyzer, buffer, offset, length);
            if (token < 0) {
                Arrays.fill(activePositions, 0);
                return;
            }
            long carry = 0;
            for (int word = 0; word < wordCount; word++) {
                long previous = activePositions[word];
                activePositions[word] = (previous << 1 | carry | startPositions[word]) & tokenPositions[token][word];
                reachedPositions[word] |= activePositions[word];
                carry = previous >>> (Long.SIZE - 1);
            }
        }
    }
}
