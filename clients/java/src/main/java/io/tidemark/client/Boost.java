package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.HashSet;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** A search multiplies each score in its rank window by 1 plus the sum of each boost's {@code weight} times its factor. It divides a negative one. */
public sealed interface Boost {
    /** The factor halves with each {@code halfLife} between {@code origin} and the number in {@code field}. */
    record Decay(String field, double origin, double halfLife, double weight) implements Boost {}

    /** The factor is 1 for a document that passes {@code filter}, and otherwise 0. */
    record Conditional(Filter filter, double weight) implements Boost {}

    /** Throws {@link IllegalArgumentException} if {@code node} is not the JSON form of a boost. */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Boost parseBoost(JsonNode node) {
        Set<String> names = new HashSet<>(node.propertyNames());
        names.removeIf(name -> name.equals("weight") || node.get(name).isNull());
        double weight = node.hasNonNull("weight") ? node.get("weight").doubleValue() : 1;
        if (names.equals(Set.of("filter"))) {
            return new Conditional(Filter.parseFilter(node.get("filter")), weight);
        }
        if (names.equals(Set.of("field", "origin", "half_life"))) {
            return new Decay(
                    node.get("field").stringValue(),
                    node.get("origin").doubleValue(),
                    node.get("half_life").doubleValue(),
                    weight);
        }
        throw new IllegalArgumentException(
                "A boost must have either filter, or field, origin and half_life, but has " + names);
    }
}
