package io.tidemark.text;

import com.google.protobuf.ByteString;
import com.ibm.icu.lang.UScript;
import io.tidemark.api.proto.AnalyzerKind;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.UnicodeUtil;

/**
 * Converts the tokens of one text to the <i>units</i> that a phrase compares: spaced words, and the single code points of unspaced runs.
 * The indexed pairs depend on the punctuation and the characters around an excerpt, and units do not. A unit is passed on with the role
 * {@code WORD}, and variants are passed on unchanged.
 */
public final class PhraseUnits implements RangeTokenConsumer {
    /** The unit between two runs of scripts in which a separator ends a word. */
    private static final byte[] BOUNDARY = {' '};

    private final AnalyzerKind analyzer;
    private final RangeTokenConsumer consumer;
    private int previousEnd;
    private boolean previousHasBoundaries;

    PhraseUnits(AnalyzerKind analyzer, RangeTokenConsumer consumer) {
        this.analyzer = analyzer;
        this.consumer = consumer;
    }

    /** Returns the units of {@code utf8} after stemming. */
    public static List<ByteString> listUnits(AnalyzerKind analyzer, ByteString utf8) {
        List<ByteString> units = new ArrayList<>();
        Analyzer.splitText(analyzer, utf8, new PhraseUnits(analyzer, (role, buffer, offset, length, _, _) -> {
            if (role == TokenRole.WORD) {
                units.add(Analyzer.stemToken(analyzer, ByteString.copyFrom(buffer, offset, length)));
            }
        }));
        return units;
    }

    /** Returns whether {@code unit} is a character of a script that {@code analyzer} indexes in pairs. */
    public static boolean isUnspaced(AnalyzerKind analyzer, ByteString unit) {
        return isUnspaced(analyzer, unit.toStringUtf8().codePointAt(0));
    }

    static boolean isUnspaced(AnalyzerKind analyzer, int codePoint) {
        return codePoint > Byte.MAX_VALUE
                && (UnicodeTokenizer.isUnspaced(codePoint)
                        || (Analyzer.isMultilingual(analyzer) && UScript.getScript(codePoint) == UScript.HANGUL));
    }

    /** Returns whether {@code codePoint} is unspaced, but of a script that has spaces between some of its words. */
    static boolean hasBoundaries(AnalyzerKind analyzer, int codePoint) {
        return isUnspaced(analyzer, codePoint)
                && switch (UScript.getScript(codePoint)) {
                    case UScript.HANGUL, UScript.THAI, UScript.LAO, UScript.KHMER, UScript.MYANMAR -> true;
                    default -> false;
                };
    }

    @Override
    public void acceptToken(TokenRole role, byte[] buffer, int offset, int length, int start, int end) {
        if (role == TokenRole.WORD) {
            acceptWord(buffer, offset, length, start, end);
        } else if (role != TokenRole.CHARACTER) {
            consumer.acceptToken(role, buffer, offset, length, start, end);
        }
    }

    private void acceptWord(byte[] buffer, int offset, int length, int start, int end) {
        boolean continuesRun = start < previousEnd;
        previousEnd = end;
        int first = decodeCodePoint(buffer, offset);
        if (!continuesRun && !isUnspaced(analyzer, first)) {
            previousHasBoundaries = false;
            consumer.acceptToken(TokenRole.WORD, buffer, offset, length, start, end);
            return;
        }
        int firstLength = UnicodeTokenizer.skipCodePoint(buffer, offset) - offset;
        if (!continuesRun) {
            if (previousHasBoundaries && hasBoundaries(analyzer, first)) {
                consumer.acceptToken(TokenRole.WORD, BOUNDARY, 0, BOUNDARY.length, start, start);
            }
            consumer.acceptToken(TokenRole.WORD, buffer, offset, firstLength, start, start + firstLength);
        }
        int last = first;
        if (firstLength < length) {
            last = decodeCodePoint(buffer, offset + firstLength);
            consumer.acceptToken(
                    TokenRole.WORD, buffer, offset + firstLength, length - firstLength, start + firstLength, end);
        }
        previousHasBoundaries = hasBoundaries(analyzer, last);
    }

    private static int decodeCodePoint(byte[] utf8, int offset) {
        return utf8[offset] >= 0 ? utf8[offset] : UnicodeUtil.codePointAt(utf8, offset, null).codePoint;
    }
}
