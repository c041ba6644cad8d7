package io.tidemark.index.keyword.segment;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.tidemark.index.keyword.block.TermCursor;
import io.tidemark.index.keyword.term.SimilarWords.TermPattern;
import io.tidemark.index.keyword.term.TermWords;
import io.tidemark.index.keyword.term.Vocabulary;
import io.tidemark.index.keyword.term.Vocabulary.TermKind;
import io.tidemark.index.work.WorkMeter;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * The vocabularies of one dictionary: one for each kind of term in each <i>slice</i> of its records. A search derives only the kinds
 * that its word needs, and holds one slice at a time, so the process's cache bounds the heap for a dictionary of any size. A search
 * that times out leaves its slices to the next one. Thread-safe.
 */
final class SegmentVocabularies {
    /** A slice then has 32,768 terms, which take at most 10 MB. */
    private static final int SAMPLES_PER_SLICE = 1024;

    private static final Cache<Object, Vocabulary> VOCABULARIES = Caffeine.newBuilder()
            .weakKeys()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 8)
            .weigher((Object _, Vocabulary vocabulary) -> Math.toIntExact(vocabulary.computeSizeBytes()))
            .executor(Runnable::run)
            .build();

    private final TermDictionary dictionary;
    /** By slice and then by kind. */
    private final Object[][] cacheKeys;

    SegmentVocabularies(TermDictionary dictionary) {
        this.dictionary = dictionary;
        cacheKeys = new Object[Math.ceilDiv(dictionary.countSamples(), SAMPLES_PER_SLICE)][TermKind.values().length];
        for (Object[] sliceKeys : cacheKeys) {
            Arrays.setAll(sliceKeys, _ -> new Object());
        }
    }

    /** As {@link SegmentBlock#visitSimilarTerms}. */
    @SuppressWarnings("EnumOrdinal")
    void visitSimilarTerms(List<TermPattern> patterns, Consumer<List<ByteString>> visitor) {
        for (TermKind kind : Vocabulary.listSearchedKinds(patterns)) {
            for (int slice = 0; slice < cacheKeys.length; slice++) {
                int firstSample = slice * SAMPLES_PER_SLICE;
                Vocabulary vocabulary =
                        VOCABULARIES.get(cacheKeys[slice][kind.ordinal()], _ -> deriveVocabulary(firstSample, kind));
                WorkMeter.recordWork(WorkMeter.UNITS_PER_LOOKUP * vocabulary.getAddedCount());
                visitor.accept(vocabulary.findSimilarTerms(patterns));
            }
        }
    }

    private Vocabulary deriveVocabulary(int firstSample, TermKind kind) {
        Vocabulary vocabulary = new Vocabulary(EnumSet.of(kind));
        TermWords term = new TermWords();
        TermCursor cursor = dictionary.iterateFromSample(firstSample);
        while (vocabulary.getAddedCount() < SAMPLES_PER_SLICE * TermDictionary.SAMPLE_INTERVAL
                && cursor.advanceTerm(term)) {
            vocabulary.addTerm(term);
        }
        return vocabulary;
    }
}
