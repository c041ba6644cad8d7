package io.tidemark.broker.search;

import io.tidemark.api.AttributeTypes;
import io.tidemark.api.proto.ReaderResponse;
import java.util.List;
import java.util.stream.IntStream;

/** The {@link AttributeTypes} that some partitions found for each probed field. Merging is associative and commutative. */
record FieldTypes(List<Integer> typesByProbe) {
    static final FieldTypes EMPTY = new FieldTypes(List.of());

    static FieldTypes fromResponse(ReaderResponse response) {
        return new FieldTypes(response.getFieldTypesList());
    }

    FieldTypes mergeTypes(FieldTypes other) {
        return new FieldTypes(IntStream.range(0, Math.max(typesByProbe.size(), other.typesByProbe.size()))
                .mapToObj(index -> getTypes(index) | other.getTypes(index))
                .toList());
    }

    private int getTypes(int probeIndex) {
        return probeIndex < typesByProbe.size() ? typesByProbe.get(probeIndex) : AttributeTypes.NONE;
    }
}
