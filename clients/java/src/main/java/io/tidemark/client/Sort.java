package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Orders keyword matches by an attribute: numbers, then strings by UTF-8 bytes, then booleans, then missing values. Ties go by
 * {@code next}, and finally by id.
 */
public record Sort(String field, Order order, @Nullable Sort next) {
    public enum Order {
        @JsonProperty("desc")
        DESCENDING,
        @JsonProperty("asc")
        ASCENDING
    }

    private record Key(String field, Order order) {}

    public Sort(String field, Order order) {
        this(field, order, null);
    }

    public static Sort descending(String field) {
        return new Sort(field, Order.DESCENDING);
    }

    public static Sort ascending(String field) {
        return new Sort(field, Order.ASCENDING);
    }

    /** Returns a sort that orders the ties of this one by {@code tieBreaker}. A search takes up to three keys. */
    public Sort thenBy(Sort tieBreaker) {
        return new Sort(field, order, next == null ? tieBreaker : next.thenBy(tieBreaker));
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Sort parseSort(JsonNode node) {
        return (node.isArray() ? node.valueStream() : Stream.of(node))
                .map(element -> Json.MAPPER.treeToValue(element, Key.class))
                .map(key -> new Sort(key.field(), key.order()))
                .reduce(Sort::thenBy)
                .orElseThrow(() -> new IllegalArgumentException("sort must have a key"));
    }

    @JsonValue
    Object toJson() {
        List<Key> keys = new ArrayList<>();
        for (Sort sort = this; sort != null; sort = sort.next) {
            keys.add(new Key(sort.field, sort.order));
        }
        return next == null ? keys.getFirst() : keys;
    }
}
