package io.tidemark.index.keyword.term;

import com.google.protobuf.ByteString;
import io.tidemark.api.Limits;
import io.tidemark.index.keyword.term.SimilarWords.TermPattern;
import io.tidemark.index.work.WorkMeter;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Finds the terms of a block that are similar to a word. Terms are grouped by their numbers of code points and of digits, each of which
 * an edit changes by at most one, so a word is not compared with the identifiers that fill a large vocabulary. Any number of threads may
 * search while none adds a term.
 */
public final class Vocabulary {
    private static final int MAX_TERM_LENGTH = Limits.MAX_CORRECTED_WORD_LENGTH + 2;
    static final int MAX_TERM_BYTES = 4 * MAX_TERM_LENGTH;
    /** Terms with more digits share the group of this count. */
    private static final int MAX_DIGIT_COUNT = 3;

    private static final int OVERHEAD_BYTES = 512;

    private static final int MAX_SHORT_TERM_LENGTH = 24;

    /** Codes and hashes can outnumber the words by far, and few corrections need them. */
    public enum TermKind {
        WORD,
        CODE,
        LONG
    }

    private final Set<TermKind> kinds;
    private final @Nullable TermGroup[] groups = new TermGroup[(MAX_TERM_LENGTH + 1) * (MAX_DIGIT_COUNT + 1)];
    private final BytesRef addedTerm = new BytesRef(MAX_TERM_BYTES + Long.BYTES);
    private final int[] addedCodePoints = new int[MAX_TERM_BYTES];
    private int addedCount;

    /** Keeps only the terms of {@code kinds}. */
    public Vocabulary(Set<TermKind> kinds) {
        this.kinds = kinds;
    }

    /** Returns the number of calls of {@link #addTerm}. */
    public int getAddedCount() {
        return addedCount;
    }

    /** Ignores a term that is too long to be a correction, and the tagged terms of text fields, which start with a control character. */
    public void addTerm(TermWords term) {
        addedCount++;
        if (term.getByteCount() > MAX_TERM_BYTES || (term.getWord(0) & 0xFF) < ' ') {
            return;
        }
        for (int index = 0; index < term.getWordCount(); index++) {
            BitUtil.VH_LE_LONG.set(addedTerm.bytes, Long.BYTES * index, term.getWord(index));
        }
        addedTerm.length = term.getByteCount();
        int length = EditMatcher.decodeTerm(addedTerm, addedCodePoints);
        int groupIndex = computeGroupIndex(length, countDigits(addedCodePoints, length));
        if (length <= MAX_TERM_LENGTH && kinds.contains(getKind(groupIndex))) {
            TermGroup group = Objects.requireNonNullElseGet(groups[groupIndex], TermGroup::new);
            groups[groupIndex] = group;
            group.addTerm(addedTerm, TermGroup.computeSignature(addedCodePoints, length));
        }
    }

    /** Returns the kinds of the terms that {@code patterns} can select. */
    public static Set<TermKind> listSearchedKinds(List<TermPattern> patterns) {
        Set<TermKind> searchedKinds = EnumSet.noneOf(TermKind.class);
        for (TermPattern pattern : patterns) {
            visitSearchedGroups(pattern.matcher(), groupIndex -> searchedKinds.add(getKind(groupIndex)));
        }
        return searchedKinds;
    }

    /** Returns the distinct terms that any of {@code patterns} selects. */
    public List<ByteString> findSimilarTerms(List<TermPattern> patterns) {
        Set<ByteString> terms = new TreeSet<>(ByteString.unsignedLexicographicalComparator());
        for (TermPattern pattern : patterns) {
            visitSimilarTerms(pattern.matcher(), term -> {
                WorkMeter.recordWork(WorkMeter.UNITS_PER_LOOKUP);
                if (pattern.filter().test(term)) {
                    terms.add(term);
                }
            });
        }
        return List.copyOf(terms);
    }

    void visitSimilarTerms(EditMatcher matcher, Consumer<ByteString> visitor) {
        long signature = TermGroup.computeSignature(matcher.codePoints, matcher.codePoints.length);
        visitSearchedGroups(matcher, groupIndex -> {
            TermGroup group = groups[groupIndex];
            if (group != null) {
                group.visitSimilarTerms(matcher, signature, visitor);
            }
        });
    }

    private static void visitSearchedGroups(EditMatcher matcher, IntConsumer groupIndexVisitor) {
        int wordLength = matcher.codePoints.length;
        int editCount = matcher.maxEditCount;
        int wordDigitCount = countDigits(matcher.codePoints, wordLength);
        for (int length = Math.max(1, wordLength - editCount);
                length <= Math.min(MAX_TERM_LENGTH, wordLength + editCount);
                length++) {
            for (int digitCount = Math.max(0, wordDigitCount - editCount);
                    digitCount <= Math.min(MAX_DIGIT_COUNT, wordDigitCount + editCount);
                    digitCount++) {
                groupIndexVisitor.accept(computeGroupIndex(length, digitCount));
            }
        }
    }

    public long computeSizeBytes() {
        long sizeBytes = OVERHEAD_BYTES + (long) Integer.BYTES * (addedCodePoints.length + groups.length);
        for (TermGroup group : groups) {
            if (group != null) {
                sizeBytes += group.computeSizeBytes();
            }
        }
        return sizeBytes;
    }

    private static int computeGroupIndex(int length, int digitCount) {
        return length * (MAX_DIGIT_COUNT + 1) + digitCount;
    }

    private static TermKind getKind(int groupIndex) {
        if (groupIndex / (MAX_DIGIT_COUNT + 1) > MAX_SHORT_TERM_LENGTH) {
            return TermKind.LONG;
        }
        return groupIndex % (MAX_DIGIT_COUNT + 1) == MAX_DIGIT_COUNT ? TermKind.CODE : TermKind.WORD;
    }

    /** Returns at most {@link #MAX_DIGIT_COUNT}. */
    private static int countDigits(int[] codePoints, int length) {
        int digitCount = 0;
        for (int index = 0; index < length; index++) {
            digitCount += codePoints[index] >= '0' && codePoints[index] <= '9' ? 1 : 0;
        }
        return Math.min(MAX_DIGIT_COUNT, digitCount);
    }
}
