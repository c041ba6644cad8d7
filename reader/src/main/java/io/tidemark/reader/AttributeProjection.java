package io.tidemark.reader;

import com.google.protobuf.ByteString;
import io.tidemark.api.AttributeSelector;
import io.tidemark.api.proto.FetchRequest;
import io.tidemark.api.proto.Filter;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.index.attribute.AttributeTerms;
import io.tidemark.index.filter.Condition;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Applies a fetch's {@code tested_filters} and {@code attribute_names} to its documents. */
final class AttributeProjection {
    private final boolean selectsAttributes;
    private final Set<String> attributeNames;
    private final List<Condition> conditions = new ArrayList<>();

    AttributeProjection(FetchRequest fetch) {
        selectsAttributes = fetch.getSelectsAttributes();
        attributeNames = Set.copyOf(fetch.getAttributeNamesList());
        for (Filter filter : fetch.getTestedFiltersList()) {
            conditions.add(Condition.compileFilter(filter));
        }
    }

    StoredDocument projectDocument(StoredDocument document) {
        if (!selectsAttributes && conditions.isEmpty()) {
            return document;
        }
        ByteString attributes = document.getAttributes();
        return document.toBuilder()
                .setPassedFilterMask(conditions.isEmpty() ? 0 : testConditions(attributes))
                .setAttributes(
                        selectsAttributes ? AttributeSelector.selectAttributes(attributes, attributeNames) : attributes)
                .build();
    }

    private int testConditions(ByteString attributes) {
        byte[] terms = AttributeTerms.encodeTerms(attributes);
        int mask = 0;
        for (int index = 0; index < conditions.size(); index++) {
            mask |= conditions.get(index).matchesRow(terms, _ -> attributes, 0) ? 1 << index : 0;
        }
        return mask;
    }
}
