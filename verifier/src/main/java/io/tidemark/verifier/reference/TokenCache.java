package io.tidemark.verifier.reference;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Keeps the tokens of texts that many searches analyze again. It is emptied when it is full. Thread-safe. */
final class TokenCache {
    private static final int MAX_TOKEN_COUNT = 500_000;
    private static final int CHARACTERS_PER_TOKEN = 32;
    private static final Map<Key, List<ReferenceToken>> TOKENS = new ConcurrentHashMap<>();
    private static final AtomicLong TOKEN_COUNT = new AtomicLong();

    private record Key(ReferenceAnalyzer analyzer, String text) {}

    private TokenCache() {}

    /** As {@link ReferenceTokenizer#analyzeText}. */
    static List<ReferenceToken> analyzeText(ReferenceAnalyzer analyzer, String text) {
        Key key = new Key(analyzer, text);
        List<ReferenceToken> tokens = TOKENS.get(key);
        if (tokens == null) {
            tokens = List.copyOf(ReferenceTokenizer.analyzeText(analyzer, text));
            if (TOKEN_COUNT.addAndGet(1L + tokens.size() + text.length() / CHARACTERS_PER_TOKEN) > MAX_TOKEN_COUNT) {
                TOKENS.clear();
                TOKEN_COUNT.set(0);
            }
            TOKENS.put(key, tokens);
        }
        return tokens;
    }
}
