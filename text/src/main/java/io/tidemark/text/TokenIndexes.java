package io.tidemark.text;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Numbers distinct tokens in the order of their first occurrence. It is a tree, because users can make hash codes collide. */
public final class TokenIndexes {
    private final Map<ByteString, Integer> indexesByToken =
            new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    private final List<ByteString> tokens = new ArrayList<>();

    /** Returns the index of {@code token}, after adding it if it is absent. */
    public int addToken(ByteString token) {
        Integer index = indexesByToken.putIfAbsent(token, tokens.size());
        if (index != null) {
            return index;
        }
        tokens.add(token);
        return tokens.size() - 1;
    }

    public @Nullable Integer findIndex(ByteString token) {
        return indexesByToken.get(token);
    }

    public int countTokens() {
        return tokens.size();
    }

    public List<ByteString> listTokens() {
        return List.copyOf(tokens);
    }
}
