package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The JSON mapping of the API's records, for tools that read or write them as files. */
public final class Json {
    /** Uses snake_case names, omits null fields and ignores the unknown fields that a newer server may send. */
    public static final JsonMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    // Users choose attribute names, and Jackson's shared table of names fails when their hashes
                    // collide.
                    .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
                    .build())
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .changeDefaultPropertyInclusion(inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
            .disable(
                    DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
                    DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .build();

    private Json() {}
}
