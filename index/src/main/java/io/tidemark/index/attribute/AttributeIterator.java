package io.tidemark.index.attribute;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.tidemark.api.CopiedRows;
import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.Value;
import java.io.IOException;

/** Iterates over a serialized {@code Attributes} message, and decodes a value only on request. Not thread-safe. */
public final class AttributeIterator {
    private final ByteString attributes;
    private final CodedInputStream input;
    private int nameStart;
    private int nameEnd;
    private int valueStart;
    private int valueEnd;

    public AttributeIterator(ByteString attributes) {
        this.attributes = CopiedRows.removePrefix(attributes);
        input = this.attributes.newCodedInput();
    }

    /** Returns false at the end. */
    private boolean advanceAttribute() {
        try {
            if (input.readTag() == 0) {
                return false;
            }
            int end = input.readRawVarint32() + input.getTotalBytesRead();
            // An empty name is omitted.
            nameEnd = nameStart;
            valueEnd = valueStart;
            while (input.getTotalBytesRead() < end) {
                int fieldNumber = WireFormat.getTagFieldNumber(input.readTag());
                int length = input.readRawVarint32();
                if (fieldNumber == Attribute.NAME_FIELD_NUMBER) {
                    nameStart = input.getTotalBytesRead();
                    nameEnd = nameStart + length;
                } else {
                    valueStart = input.getTotalBytesRead();
                    valueEnd = valueStart + length;
                }
                input.skipRawBytes(length);
            }
            return true;
        } catch (IOException exception) {
            throw createFailure(exception);
        }
    }

    /** Returns false if no later attribute has {@code name}. */
    public boolean advanceToName(ByteString name) {
        while (advanceAttribute()) {
            if (nameEnd - nameStart == name.size() && getName().equals(name)) {
                return true;
            }
        }
        return false;
    }

    private ByteString getName() {
        return attributes.substring(nameStart, nameEnd);
    }

    public Value decodeValue() {
        try {
            return Value.parseFrom(attributes.substring(valueStart, valueEnd));
        } catch (IOException exception) {
            throw createFailure(exception);
        }
    }

    private static IllegalStateException createFailure(IOException cause) {
        return new IllegalStateException("A row's attributes are not a serialized Attributes message", cause);
    }
}
