package io.tidemark.text;

import com.google.protobuf.ByteString;
import io.tidemark.api.TextFields;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.TextConditions;
import io.tidemark.api.proto.TextConditions.Phrase;
import io.tidemark.api.proto.Texts;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks a text against the required and excluded phrases of a query. It runs the Aho-Corasick algorithm over the
 * {@link PhraseUnits}, so its time is linear in the text plus the phrases.
 *
 * <p>A node is a prefix of a phrase. It is an index into arrays, because a query can have half a million, and each search thread
 * has its own matcher.
 */
public final class PhraseMatcher {
    private static final int ROOT = 0;
    private static final int NO_NODE = -1;

    private final AnalyzerKind analyzer;
    private final TokenTable table;
    private final BitSet requiredNodes = new BitSet();
    private final BitSet excludedNodes = new BitSet();
    private final int[] parents;
    private final int[] lastTokens;

    /** The longest proper suffix that is also a node; the root's is itself. */
    private final int[] suffixes;

    /** The nodes whose index is not their parent's plus 1, by {@link #encodeEdge}. A phrase adds at most one. */
    private final Map<Long, Integer> branchNodes = new HashMap<>();

    private int nodeCount = 1;

    /** Uses the analyzer and the phrases of {@code conditions}. Every phrase must have a token. */
    public PhraseMatcher(TextConditions conditions) {
        analyzer = conditions.getAnalyzer();
        int maxNodeCount =
                1 + countTokens(conditions.getRequiredPhrasesList()) + countTokens(conditions.getExcludedPhrasesList());
        parents = new int[maxNodeCount];
        lastTokens = new int[maxNodeCount];
        suffixes = new int[maxNodeCount];
        TokenIndexes tokenIndexes = new TokenIndexes();
        conditions.getRequiredPhrasesList().forEach(phrase -> requiredNodes.set(insertPhrase(phrase, tokenIndexes)));
        conditions.getExcludedPhrasesList().forEach(phrase -> excludedNodes.set(insertPhrase(phrase, tokenIndexes)));
        table = new TokenTable(tokenIndexes.listTokens());
        linkSuffixes();
    }

    private static int countTokens(List<Phrase> phrases) {
        return phrases.stream().mapToInt(Phrase::getTokensCount).sum();
    }

    /** Returns whether {@code storedText} contains every required phrase and no excluded phrase. None spans two fields. */
    public boolean matchesText(ByteString storedText) {
        if (nodeCount == 1) {
            return true;
        }
        Scan scan = new Scan();
        for (Texts.Entry field : TextFields.listFields(storedText)) {
            scan.current = ROOT;
            Analyzer.splitText(analyzer, field.getText(), new PhraseUnits(analyzer, scan));
        }
        return !scan.reachedNodes.intersects(excludedNodes)
                && requiredNodes.stream().allMatch(scan.reachedNodes::get);
    }

    /** Returns the phrase's last node. */
    private int insertPhrase(Phrase phrase, TokenIndexes tokenIndexes) {
        int node = ROOT;
        for (ByteString text : phrase.getTokensList()) {
            int token = tokenIndexes.addToken(text);
            int child = findChild(node, token);
            if (child == NO_NODE) {
                child = nodeCount++;
                parents[child] = node;
                lastTokens[child] = token;
                if (child != node + 1) {
                    branchNodes.put(encodeEdge(node, token), child);
                }
            }
            node = child;
        }
        return node;
    }

    private int findChild(int node, int token) {
        int next = node + 1;
        if (next < nodeCount && parents[next] == node && lastTokens[next] == token) {
            return next;
        }
        return branchNodes.isEmpty() ? NO_NODE : branchNodes.getOrDefault(encodeEdge(node, token), NO_NODE);
    }

    private static long encodeEdge(int node, int token) {
        return ((long) node << Integer.SIZE) | token;
    }

    /** A node's suffix depends only on those of shorter nodes. */
    private void linkSuffixes() {
        // The high half is the node's length. A parent has a lower index than its children.
        long[] nodesByLength = new long[nodeCount];
        for (int node = 1; node < nodeCount; node++) {
            nodesByLength[node] = (((nodesByLength[parents[node]] >> Integer.SIZE) + 1) << Integer.SIZE) | node;
        }
        Arrays.sort(nodesByLength);
        for (long entry : nodesByLength) {
            int node = (int) entry;
            suffixes[node] = parents[node] == ROOT ? ROOT : followToken(suffixes[parents[node]], lastTokens[node]);
        }
    }

    private int followToken(int start, int token) {
        for (int node = start; ; node = suffixes[node]) {
            int child = findChild(node, token);
            if (child != NO_NODE) {
                return child;
            }
            if (node == ROOT) {
                return ROOT;
            }
        }
    }

    private final class Scan implements RangeTokenConsumer {
        private final BitSet reachedNodes = new BitSet();
        private int current = ROOT;

        @Override
        public void acceptToken(TokenRole role, byte[] buffer, int offset, int length, int start, int end) {
            int token = role == TokenRole.CONTRACTION ? -1 : table.findStem(analyzer, buffer, offset, length);
            // A variant has no position, so it can only be a whole phrase.
            boolean hasPosition = role == TokenRole.WORD;
            int next = token < 0 ? ROOT : followToken(hasPosition ? current : ROOT, token);
            current = hasPosition ? next : current;
            for (int node = next; !reachedNodes.get(node); node = suffixes[node]) {
                reachedNodes.set(node);
            }
        }
    }
}
