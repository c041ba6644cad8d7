package io.tidemark.text;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.en.PorterStemFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;

/** Applies Lucene's Porter stemmer, which is public only as a token filter, to one token at a time. Not thread-safe. */
final class EnglishStemmer {
    private static final ThreadLocal<EnglishStemmer> INSTANCES = ThreadLocal.withInitial(EnglishStemmer::new);

    private final TokenStream filter = new PorterStemFilter(new TokenStream() {
        @Override
        public boolean incrementToken() {
            return true;
        }
    });
    private final CharTermAttribute term = filter.addAttribute(CharTermAttribute.class);

    private EnglishStemmer() {}

    static EnglishStemmer getThreadInstance() {
        return INSTANCES.get();
    }

    /**
     * Overwrites a token of only ASCII letters with its stem, and returns the new length. A stem is never longer than
     * its token and has the same first letter.
     */
    int stemInPlace(byte[] buffer, int offset, int length) {
        char[] letters = term.resizeBuffer(length);
        for (int i = 0; i < length; i++) {
            byte letter = buffer[offset + i];
            if (letter < 'a' || letter > 'z') {
                return length;
            }
            letters[i] = (char) letter;
        }
        term.setLength(length);
        try {
            filter.incrementToken();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        char[] stem = term.buffer();
        for (int i = 0; i < term.length(); i++) {
            buffer[offset + i] = (byte) stem[i];
        }
        return term.length();
    }
}
