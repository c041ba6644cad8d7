package io.tidemark.query.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.Facet;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.Value;
import io.tidemark.testsupport.HashCollisions;
import java.util.List;
import org.junit.jupiter.api.Test;

class FacetMergerTest {
    @Test
    void mergesValuesWithOneHashInLinearTime() throws Throwable {
        HashCollisions.assertSimilarCost(13, values -> {
            Facet.Builder facet = Facet.newBuilder();
            values.forEach(value ->
                    facet.addValues(Value.newBuilder().setStringValue(value)).addCounts(1));
            Hits part =
                    Hits.newBuilder().addFacets(facet.build().toByteString()).build();

            assertThat(FacetMerger.parseFacet(FacetMerger.mergeFacet(List.of(part, part), 0))
                            .getCountsList())
                    .hasSameSizeAs(values)
                    .allMatch(count -> count == 2);
        });
    }
}
