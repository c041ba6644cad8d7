package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonProperty;

/** Orders keyword matches by an attribute: integers, then strings by UTF-8 bytes, then booleans, then missing values. Ties go by id. */
public record Sort(String field, Order order) {
    public enum Order {
        @JsonProperty("desc")
        DESCENDING,
        @JsonProperty("asc")
        ASCENDING
    }

    public static Sort descending(String field) {
        return new Sort(field, Order.DESCENDING);
    }

    public static Sort ascending(String field) {
        return new Sort(field, Order.ASCENDING);
    }
}
