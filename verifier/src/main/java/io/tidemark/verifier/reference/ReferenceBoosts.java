package io.tidemark.verifier.reference;

import io.tidemark.client.Boost;
import java.util.List;
import java.util.Map;

/** The factor by which {@code boosts} multiplies a document's score. */
final class ReferenceBoosts {
    private ReferenceBoosts() {}

    static double computeMultiplier(List<Boost> boosts, Map<String, Object> attributes) {
        double sum = 0;
        for (Boost boost : boosts) {
            sum += switch (boost) {
                case Boost.Conditional conditional ->
                    ReferenceFilter.matchesFilter(conditional.filter(), attributes) ? conditional.weight() : 0;
                case Boost.Decay decay ->
                    decay.weight()
                            * ReferenceValues.streamScalars(attributes.get(decay.field()))
                                    .mapToDouble(value -> value instanceof Number number
                                            ? StrictMath.pow(
                                                    0.5,
                                                    Math.abs(number.doubleValue() - decay.origin()) / decay.halfLife())
                                            : 0)
                                    .max()
                                    .orElse(0);
            };
        }
        return 1 + sum;
    }
}
