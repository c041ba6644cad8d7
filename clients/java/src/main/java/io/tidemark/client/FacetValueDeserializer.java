package io.tidemark.client;

import java.math.BigDecimal;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;

/** Reads a facet's value. An interval's bound can have more digits than a float64, and is then a BigDecimal. */
final class FacetValueDeserializer extends ValueDeserializer<Object> {
    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) {
        if (!parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT)) {
            return context.readValue(parser, Object.class);
        }
        double rounded = Double.parseDouble(parser.getString());
        BigDecimal exact = new BigDecimal(parser.getString());
        return isExact(rounded, exact) ? (Object) rounded : exact.stripTrailingZeros();
    }

    /** Returns whether the shortest text of {@code rounded} has the value {@code exact}. */
    static boolean isExact(double rounded, BigDecimal exact) {
        return BigDecimal.valueOf(rounded).compareTo(exact) == 0;
    }
}
