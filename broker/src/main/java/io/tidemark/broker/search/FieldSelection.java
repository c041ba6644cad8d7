package io.tidemark.broker.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.StoredDocument;
import java.io.IOException;
import java.util.Set;

/** The stored fields that a response returns. {@code attributeNames} matters only without {@code hasAllAttributes}. */
public record FieldSelection(boolean hasText, boolean hasAllAttributes, Set<String> attributeNames, boolean hasVector) {
    public static final FieldSelection ALL = new FieldSelection(true, true, Set.of(), true);
    public static final FieldSelection SEARCH_DEFAULT = new FieldSelection(true, true, Set.of(), false);
    static final FieldSelection ATTRIBUTES = new FieldSelection(false, true, Set.of(), false);

    public boolean hasAttributes() {
        return hasAllAttributes || !attributeNames.isEmpty();
    }

    /** Drops the fields that are not selected, so that they use no memory. */
    StoredDocument trimDocument(StoredDocument document) {
        if (hasText && hasAllAttributes && (hasVector || document.getVector().isEmpty())) {
            return document;
        }
        StoredDocument.Builder trimmed = document.toBuilder();
        if (!hasText) {
            trimmed.clearText();
        }
        if (!hasAttributes()) {
            trimmed.clearAttributes();
        } else if (!hasAllAttributes) {
            trimmed.setAttributes(selectAttributes(document.getAttributes()));
        }
        return (hasVector ? trimmed : trimmed.clearVector()).build();
    }

    /** Parses only names: virtual threads are not preempted, so a batch that parsed long arrays would hold every carrier thread. */
    private ByteString selectAttributes(ByteString attributes) {
        try {
            ByteString.Output selected = ByteString.newOutput();
            CodedInputStream entries = attributes.newCodedInput();
            for (int start = 0; entries.readTag() != 0; start = entries.getTotalBytesRead()) {
                if (attributeNames.contains(readAttributeName(entries))) {
                    attributes.substring(start, entries.getTotalBytesRead()).writeTo(selected);
                }
            }
            return selected.toByteString();
        } catch (IOException e) {
            throw new IllegalStateException("A stored document has malformed attributes", e);
        }
    }

    /** Consumes one length-delimited {@link Attribute}. */
    private static String readAttributeName(CodedInputStream entries) throws IOException {
        int outerLimit = entries.pushLimit(entries.readRawVarint32());
        String name = "";
        for (int tag = entries.readTag(); tag != 0; tag = entries.readTag()) {
            if (WireFormat.getTagFieldNumber(tag) == Attribute.NAME_FIELD_NUMBER) {
                name = entries.readString();
            } else {
                entries.skipField(tag);
            }
        }
        entries.popLimit(outerLimit);
        return name;
    }
}
