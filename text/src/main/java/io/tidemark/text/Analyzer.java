package io.tidemark.text;

import com.google.protobuf.ByteString;
import io.tidemark.api.AnalyzerRevisions;
import io.tidemark.api.proto.AnalyzerKind;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import org.apache.lucene.util.BitUtil;

/** Splits text into normalized tokens. A malformed byte sequence separates tokens. ASCII text does not load ICU. */
public final class Analyzer {
    private static final int REUSED_BUFFER_BYTES = 4096;
    private static final ThreadLocal<byte[]> BUFFERS = ThreadLocal.withInitial(() -> new byte[REUSED_BUFFER_BYTES]);

    private Analyzer() {}

    /** Passes the tokens that a document with the text {@code utf8} indexes to {@code consumer}. */
    public static void tokenizeText(AnalyzerKind analyzer, ByteString utf8, TokenConsumer consumer) {
        TokenConsumer target =
                hasStemming(analyzer) ? EnglishStemmer.getThreadInstance().wrapConsumer(consumer) : consumer;
        if (isMultilingual(analyzer)) {
            tokenizeMultilingual(
                    analyzer, utf8, (_, buffer, offset, length, _, _) -> target.acceptToken(buffer, offset, length));
        } else {
            tokenizeStandard(utf8, target);
        }
    }

    /** Passes the tokens before stemming to {@code consumer}. Their ranges count bytes of the normalized text. */
    public static void splitText(AnalyzerKind analyzer, ByteString utf8, RangeTokenConsumer consumer) {
        if (isMultilingual(analyzer)) {
            tokenizeMultilingual(analyzer, utf8, consumer);
        } else {
            tokenizeStandard(utf8, adaptToWords(consumer));
        }
    }

    /** Like {@link #splitText} but slower; the ranges count code points of the original text. */
    static void locateTokens(
            AnalyzerKind analyzer, ByteString utf8, Runnable cancellationCheck, RangeTokenConsumer consumer) {
        if (AsciiTokenizer.isAscii(copyToBuffer(utf8), utf8.size())) {
            splitText(analyzer, utf8, consumer);
        } else if (isMultilingual(analyzer)) {
            MultilingualTokenizer.locateTokens(
                    AnalyzerRevisions.getRevision(analyzer), utf8.toStringUtf8(), cancellationCheck, consumer);
        } else {
            UnicodeTokenizer.locateTokens(utf8.toStringUtf8(), cancellationCheck, consumer);
        }
    }

    /** Returns the indexed tokens of {@code utf8}, with repeats. */
    public static List<ByteString> listTokens(AnalyzerKind analyzer, ByteString utf8) {
        List<ByteString> tokens = new ArrayList<>();
        tokenizeText(
                analyzer, utf8, (buffer, offset, length) -> tokens.add(ByteString.copyFrom(buffer, offset, length)));
        return tokens;
    }

    /** Returns the distinct standard tokens of {@code utf8} in the order of their first occurrence. */
    public static List<ByteString> listDistinctTokens(ByteString utf8) {
        return List.copyOf(new LinkedHashSet<>(listTokens(AnalyzerKind.STANDARD, utf8)));
    }

    /** Returns an upper bound of the bytes that normalization adds to {@code utf8}. One character can stand for a whole phrase. */
    public static long estimateExpansionBytes(ByteString utf8) {
        String text = utf8.toStringUtf8();
        return text.length() == utf8.size()
                ? 0
                : text.codePoints()
                        .mapToLong(CharacterExpansion::countAddedBytes)
                        .sum();
    }

    /** Converts a token of {@link #splitText} to the token that {@code analyzer} indexes. */
    public static ByteString stemToken(AnalyzerKind analyzer, ByteString token) {
        if (!hasStemming(analyzer)) {
            return token;
        }
        byte[] bytes = token.toByteArray();
        return ByteString.copyFrom(bytes, 0, EnglishStemmer.getThreadInstance().stemInPlace(bytes, bytes.length));
    }

    public static boolean hasStemming(AnalyzerKind analyzer) {
        return analyzer == AnalyzerKind.ENGLISH
                || analyzer == AnalyzerKind.MULTILINGUAL_ENGLISH
                || analyzer == AnalyzerKind.MULTILINGUAL_ENGLISH_REVISION_1;
    }

    /** All tokens are slices of one buffer, and stay valid until the calling thread tokenizes another text. */
    static void tokenizeStandard(ByteString utf8, TokenConsumer consumer) {
        byte[] buffer = copyToBuffer(utf8);
        if (AsciiTokenizer.isAscii(buffer, utf8.size())) {
            AsciiTokenizer.tokenizeText(buffer, utf8.size(), consumer);
        } else {
            UnicodeTokenizer.tokenizeText(utf8.toStringUtf8(), consumer);
        }
    }

    static TokenConsumer adaptToWords(RangeTokenConsumer consumer) {
        return (buffer, offset, length) ->
                consumer.acceptToken(TokenRole.WORD, buffer, offset, length, offset, offset + length);
    }

    private static void tokenizeMultilingual(AnalyzerKind analyzer, ByteString utf8, RangeTokenConsumer consumer) {
        int revision = AnalyzerRevisions.getRevision(analyzer);
        byte[] buffer = copyToBuffer(utf8);
        if (AsciiTokenizer.isAscii(buffer, utf8.size())) {
            CompoundScanner scanner = new CompoundScanner(revision, buffer, utf8.size(), consumer);
            AsciiTokenizer.tokenizeText(
                    buffer, utf8.size(), (_, offset, length) -> scanner.addRun(offset, offset + length));
            scanner.finishText();
        } else {
            MultilingualTokenizer.tokenizeText(revision, utf8.toStringUtf8(), consumer);
        }
    }

    public static boolean isMultilingual(AnalyzerKind analyzer) {
        return switch (analyzer) {
            case MULTILINGUAL, MULTILINGUAL_ENGLISH, MULTILINGUAL_REVISION_1, MULTILINGUAL_ENGLISH_REVISION_1 -> true;
            case STANDARD, ENGLISH -> false;
            case UNRECOGNIZED ->
                throw new IllegalStateException("A collection has an analyzer of a later release; upgrade this node");
        };
    }

    private static byte[] copyToBuffer(ByteString utf8) {
        int paddedSize = utf8.size() + Long.BYTES;
        // A virtual thread ends with its request, so it would not reuse a buffer.
        byte[] buffer =
                paddedSize <= REUSED_BUFFER_BYTES && !Thread.currentThread().isVirtual()
                        ? BUFFERS.get()
                        : new byte[paddedSize];
        utf8.copyTo(buffer, 0);
        BitUtil.VH_LE_LONG.set(buffer, utf8.size(), 0L);
        return buffer;
    }
}
