package io.tidemark.index.keyword.block;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidemark.index.keyword.term.TermWords;
import io.tidemark.index.keyword.term.Vocabulary;

/** The process's cache of the vocabularies of immutable blocks. The first correction in a block derives its vocabulary. */
final class SegmentVocabularies {
    private static final Cache<Block, Vocabulary> VOCABULARIES = Caffeine.newBuilder()
            .weakKeys()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 8)
            .weigher(
                    (Block _, Vocabulary vocabulary) -> Math.clamp(vocabulary.computeSizeBytes(), 0, Integer.MAX_VALUE))
            .executor(Runnable::run)
            .build();

    private SegmentVocabularies() {}

    /** A timeout does not interrupt the derivation, so that the next search finds the result. */
    static Vocabulary getVocabulary(Block block) {
        return VOCABULARIES.get(block, _ -> {
            Vocabulary vocabulary = new Vocabulary();
            TermWords term = new TermWords();
            for (TermCursor cursor = block.iterateTerms(); cursor.advanceTerm(term); ) {
                vocabulary.addTerm(term);
            }
            return vocabulary;
        });
    }
}
