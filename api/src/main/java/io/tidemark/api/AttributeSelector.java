package io.tidemark.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.Attributes;
import java.io.IOException;
import java.util.Set;

/** Selects the entries of a serialized {@link Attributes} message by name. */
public final class AttributeSelector {
    private AttributeSelector() {}

    /** Parses only names: virtual threads are not preempted, so a batch that parsed long arrays would hold every carrier thread. */
    public static ByteString selectAttributes(ByteString attributes, Set<String> attributeNames) {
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
