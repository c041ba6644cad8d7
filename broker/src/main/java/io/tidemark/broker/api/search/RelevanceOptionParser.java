package io.tidemark.broker.api.search;

import io.tidemark.api.Numbers;
import io.tidemark.api.proto.Filter;
import io.tidemark.api.proto.Value;
import io.tidemark.broker.json.FilterParser;
import io.tidemark.broker.json.JsonInput;
import io.tidemark.broker.search.Boost;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Reads the values of {@code synonyms} and {@code boosts}. */
final class RelevanceOptionParser {
    private static final int MAX_GROUP_COUNT = 1_000;
    private static final int MAX_GROUP_SIZE = 32;
    private static final int MAX_SYNONYM_BYTES = 256;
    private static final int MAX_BOOST_COUNT = 16;
    private static final int MAX_WEIGHT = 1_000;

    private RelevanceOptionParser() {}

    static List<List<String>> readSynonyms(JsonInput input) {
        return readElements(
                input,
                MAX_GROUP_COUNT,
                () -> readElements(input, MAX_GROUP_SIZE, () -> input.readString(MAX_SYNONYM_BYTES)));
    }

    static List<Boost> readBoosts(JsonInput input) {
        FilterParser filters = new FilterParser(input);
        return readElements(input, MAX_BOOST_COUNT, () -> readBoost(input, filters));
    }

    private static <T> List<T> readElements(JsonInput input, int maxCount, Supplier<T> elementReader) {
        input.requireArray();
        List<T> elements = new ArrayList<>();
        while (input.advanceElement()) {
            if (elements.size() == maxCount) {
                throw input.refuseValue("exceeds the limit of " + maxCount + " elements; remove some");
            }
            elements.add(elementReader.get());
        }
        return elements;
    }

    private static Boost readBoost(JsonInput input, FilterParser filters) {
        input.requireObject();
        String field = null;
        Double origin = null;
        Double halfLife = null;
        Filter filter = null;
        double weight = 1;
        for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
            boolean isNull = input.isNull();
            switch (name) {
                case "field" -> field = isNull ? null : input.readAttributeName();
                case "origin" -> origin = isNull ? null : readNumberAbove(input, Double.NEGATIVE_INFINITY, "a number");
                case "half_life" -> halfLife = isNull ? null : readNumberAbove(input, 0, "a number above 0");
                case "filter" -> filter = isNull ? null : filters.readFilter();
                case "weight" -> weight = isNull ? weight : input.readNonNegativeNumber(MAX_WEIGHT);
                default -> throw input.refuseField("field, origin, half_life, filter or weight");
            }
        }
        if (filter != null && field == null && origin == null && halfLife == null) {
            return new Boost.Conditional(filter, weight);
        }
        if (filter == null && field != null && origin != null && halfLife != null) {
            return new Boost.Decay(field, origin, halfLife, weight);
        }
        throw input.refuseValue("must have either 'filter', or all of 'field', 'origin' and 'half_life'");
    }

    private static double readNumberAbove(JsonInput input, double bound, String expected) {
        Value value = FilterParser.readScalar(input, expected);
        double number = value.hasIntegerValue() ? (double) value.getIntegerValue() : value.getDecimalValue();
        if (!Numbers.isNumber(value) || number <= bound) {
            throw input.refuseType(expected);
        }
        return number;
    }
}
