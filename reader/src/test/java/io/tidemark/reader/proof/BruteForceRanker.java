package io.tidemark.reader.proof;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.tidemark.api.SortKey;
import io.tidemark.api.proto.Statistics;
import io.tidemark.query.merge.LaneHit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** BM25 as docs/scoring.md defines it, over a replay of the writes. It calls no scoring or ordering code of the product. */
final class BruteForceRanker {
    private record Document(Write write, Multiset<String> tokens) {}

    private final Map<String, Document> documentsById = new TreeMap<>();

    BruteForceRanker(List<Write> writes, long snapshotTs) {
        for (Write write : writes) {
            if (write.commitTs() > snapshotTs) {
                break;
            }
            String text = write.text();
            if (text == null) {
                documentsById.remove(write.id());
            } else {
                Iterable<String> tokens = Splitter.on(' ').omitEmptyStrings().split(text);
                documentsById.put(write.id(), new Document(write, ImmutableMultiset.copyOf(tokens)));
            }
        }
    }

    Statistics computeStatistics(List<String> terms) {
        Statistics.Builder statistics = Statistics.newBuilder()
                .setDocumentCount(documentsById.size())
                .setTotalLength(documentsById.values().stream()
                        .mapToLong(document -> document.tokens.size())
                        .sum());
        for (String term : terms) {
            statistics.addDocumentFrequencies(documentsById.values().stream()
                    .filter(document -> document.tokens.contains(term))
                    .count());
        }
        return statistics.build();
    }

    /** Returns every match with a priority of at most {@code maxPriority}. The sort is stable, so ties stay in id order. */
    List<LaneHit> rankDocuments(List<String> terms, int maxPriority, Statistics statistics) {
        double documentCount = (double) statistics.getDocumentCount();
        double averageLength = (double) statistics.getTotalLength() / documentCount;
        double[] idfs = statistics.getDocumentFrequenciesList().stream()
                .mapToDouble(Long::doubleValue)
                .map(matchCount -> StrictMath.log(1 + (documentCount - matchCount + 0.5) / (matchCount + 0.5)))
                .toArray();
        List<LaneHit> hits = new ArrayList<>();
        documentsById.forEach((id, document) -> {
            double lengthNorm = 1.2 * (0.25 + 0.75 * document.tokens.size() / averageLength);
            double score = 0;
            for (int term = 0; term < idfs.length; term++) {
                int frequency = document.tokens.count(terms.get(term));
                score += idfs[term] * frequency / (frequency + lengthNorm);
            }
            if (score > 0 && document.write.priority() <= maxPriority) {
                hits.add(new LaneHit(
                        ByteString.copyFromUtf8(id), (float) score, document.write.commitTs(), SortKey.MISSING));
            }
        });
        hits.sort((left, right) -> Float.compare(right.score(), left.score()));
        return hits;
    }
}
