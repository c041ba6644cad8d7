package io.tidemark.text;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.en.PorterStemFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/** Applies Lucene's Porter stemmer, which is public only as a token filter, to one token at a time. Not thread-safe. */
final class EnglishStemmer {
    private static final ThreadLocal<EnglishStemmer> INSTANCES = ThreadLocal.withInitial(EnglishStemmer::new);

    /**
     * Lucene classifies a "y" by recursion over the preceding ones, which is quadratic and overflows the stack. They
     * alternate between vowel and consonant, and no rule counts beyond two alternations, so a longer run is passed
     * without some of its pairs.
     */
    private static final int MAX_Y_RUN_LENGTH = 16;

    private final TokenStream filter = new PorterStemFilter(new TokenStream() {
        @Override
        public boolean incrementToken() {
            return true;
        }
    });
    private final CharTermAttribute term = filter.addAttribute(CharTermAttribute.class);
    private final BytesRefBuilder output = new BytesRefBuilder();

    private EnglishStemmer() {}

    static EnglishStemmer getThreadInstance() {
        return INSTANCES.get();
    }

    /** Returns a consumer that passes the stem of each token to {@code consumer}. */
    TokenConsumer wrapConsumer(TokenConsumer consumer) {
        return (buffer, offset, length) -> {
            BytesRef stem = stemToken(buffer, offset, length);
            consumer.acceptToken(stem.bytes, 0, stem.length);
        };
    }

    /** The result starts at offset 0, and is valid until the next call. */
    BytesRef stemToken(byte[] buffer, int offset, int length) {
        output.copyBytes(buffer, offset, length);
        output.setLength(stemInPlace(output.bytes(), length));
        return output.get();
    }

    /**
     * Overwrites a token of only ASCII letters with its stem, and returns the new length. A stem is never longer than
     * its token and has the same first letter.
     */
    int stemInPlace(byte[] buffer, int length) {
        char[] letters = term.resizeBuffer(length);
        int letterCount = 0;
        int unchangedCount = 0;
        for (int i = 0, runLength = 0; i < length; i++) {
            byte letter = buffer[i];
            if (letter < 'a' || letter > 'z') {
                return length;
            }
            letters[letterCount++] = (char) letter;
            runLength = letter == 'y' ? runLength + 1 : 0;
            if (runLength > MAX_Y_RUN_LENGTH) {
                runLength -= 2;
                letterCount -= 2;
                unchangedCount = letterCount - runLength;
            }
        }
        term.setLength(letterCount);
        try {
            filter.incrementToken();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        char[] stem = term.buffer();
        int omittedCount = length - letterCount;
        for (int i = unchangedCount; i < term.length(); i++) {
            buffer[omittedCount + i] = (byte) stem[i];
        }
        return omittedCount + term.length();
    }
}
