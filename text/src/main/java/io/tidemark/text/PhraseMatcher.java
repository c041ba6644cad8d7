package io.tidemark.text;

import com.google.protobuf.ByteString;
import io.tidemark.api.TextFields;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.TextConditions;
import io.tidemark.api.proto.TextConditions.Phrase;
import io.tidemark.api.proto.Texts;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * Checks a text against the required and excluded phrases of a query. It runs the Aho-Corasick algorithm over the
 * {@link PhraseUnits}, so its time is linear in the text plus the phrases.
 */
public final class PhraseMatcher {
    private final AnalyzerKind analyzer;
    private final TokenTable table;
    private final Node root = new Node(0);
    private final BitSet requiredNodes = new BitSet();
    private final BitSet excludedNodes = new BitSet();
    private int nodeCount = 1;

    /** A prefix of a phrase. */
    private static final class Node {
        final int id;
        final Map<Integer, Node> childrenByToken = HashMap.newHashMap(1);
        /** The longest proper suffix that is also a node; the root's is itself. */
        Node suffix = this;

        Node(int id) {
            this.id = id;
        }
    }

    /** Uses the analyzer and the phrases of {@code conditions}. Every phrase must have a token. */
    public PhraseMatcher(TextConditions conditions) {
        analyzer = conditions.getAnalyzer();
        TokenIndexes tokenIndexes = new TokenIndexes();
        conditions.getRequiredPhrasesList().forEach(phrase -> requiredNodes.set(insertPhrase(phrase, tokenIndexes)));
        conditions.getExcludedPhrasesList().forEach(phrase -> excludedNodes.set(insertPhrase(phrase, tokenIndexes)));
        table = new TokenTable(tokenIndexes.listTokens());
        linkSuffixes();
    }

    /** Returns whether {@code storedText} contains every required phrase and no excluded phrase. None spans two fields. */
    public boolean matchesText(ByteString storedText) {
        if (nodeCount == 1) {
            return true;
        }
        Scan scan = new Scan();
        for (Texts.Entry field : TextFields.listFields(storedText)) {
            scan.current = root;
            Analyzer.splitText(analyzer, field.getText(), new PhraseUnits(analyzer, scan));
        }
        return !scan.reachedNodes.intersects(excludedNodes)
                && requiredNodes.stream().allMatch(scan.reachedNodes::get);
    }

    /** Returns the id of the phrase's last node. */
    private int insertPhrase(Phrase phrase, TokenIndexes tokenIndexes) {
        Node node = root;
        for (ByteString token : phrase.getTokensList()) {
            int tokenIndex = tokenIndexes.addToken(token);
            node = node.childrenByToken.computeIfAbsent(tokenIndex, _ -> new Node(nodeCount++));
        }
        return node.id;
    }

    private void linkSuffixes() {
        Queue<Node> parents = new ArrayDeque<>(List.of(root));
        while (!parents.isEmpty()) {
            Node parent = parents.remove();
            parent.childrenByToken.forEach((token, child) -> {
                child.suffix = parent.id == root.id ? root : followToken(parent.suffix, token);
                parents.add(child);
            });
        }
    }

    private Node followToken(Node start, int token) {
        Node node = start;
        while (node.id != root.id && !node.childrenByToken.containsKey(token)) {
            node = node.suffix;
        }
        return node.childrenByToken.getOrDefault(token, root);
    }

    private final class Scan implements RangeTokenConsumer {
        private final BitSet reachedNodes = new BitSet();
        private Node current = root;

        @Override
        public void acceptToken(TokenRole role, byte[] buffer, int offset, int length, int start, int end) {
            int token = role == TokenRole.CONTRACTION ? -1 : table.findStem(analyzer, buffer, offset, length);
            // A variant has no position, so it can only be a whole phrase.
            boolean hasPosition = role == TokenRole.WORD;
            Node next = token < 0 ? root : followToken(hasPosition ? current : root, token);
            current = hasPosition ? next : current;
            for (Node node = next; !reachedNodes.get(node.id); node = node.suffix) {
                reachedNodes.set(node.id);
            }
        }
    }
}
