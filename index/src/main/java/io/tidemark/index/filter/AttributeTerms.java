package io.tidemark.index.filter;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.tidemark.api.AttributeTypes;
import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.StringList;
import io.tidemark.api.proto.Value;
import io.tidemark.index.io.Columns;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/**
 * Encodes an attribute value as a term: field, type, value. Unsigned byte order keeps the terms of one field and type
 * adjacent and orders integers numerically. Every merge encodes every row, so this reads the wire format directly
 * instead of building messages and strings.
 */
public final class AttributeTerms {
    /** A string of this many bytes or more is replaced by its SHA-256 digest. */
    static final int DIGEST_THRESHOLD = 64;

    private static final int DIGEST_BYTES = 32;
    private static final int MAX_TERM_BYTES = 2 * DIGEST_THRESHOLD + 1;
    private static final byte STRING = 0;
    private static final byte INTEGER = 1;
    private static final byte BOOLEAN = 2;

    private static final byte ENTRY_TAG = (Attributes.ENTRIES_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED;

    private byte[] source = BytesRef.EMPTY_BYTES;
    private int sourceStart;
    private int fieldStart;
    private int fieldLength;
    private byte[] terms = BytesRef.EMPTY_BYTES;
    private int length;

    AttributeTerms() {}

    /** Returns the terms of a serialized {@code Attributes} message, each preceded by its length in one byte. */
    public static byte[] encodeTerms(ByteString attributes) {
        if (attributes.isEmpty()) {
            return BytesRef.EMPTY_BYTES;
        }
        BytesRef terms = new AttributeTerms().encodeTerms(attributes.toByteArray(), 0, attributes.size());
        return Arrays.copyOf(terms.bytes, terms.length);
    }

    /** As the static method, for bytes [start, end). The result starts at 0, and is valid until the next call. */
    BytesRef encodeTerms(byte[] attributes, int start, int end) {
        source = attributes;
        sourceStart = start;
        length = 0;
        terms = ArrayUtil.growNoCopy(terms, end - start + MAX_TERM_BYTES + 1);
        try {
            readAttributes(CodedInputStream.newInstance(attributes, start, end - start));
        } catch (IOException exception) {
            throw new IllegalArgumentException("attributes is not a serialized Attributes message", exception);
        }
        return new BytesRef(terms, 0, length);
    }

    /** Returns the end of the serialized attribute at {@code start} if its length takes one byte, or else {@code limit}. */
    static int findAttributeEnd(byte[] attributes, int start, int limit) {
        return start + 1 < limit && attributes[start] == ENTRY_TAG && attributes[start + 1] >= 0
                ? Math.min(limit, start + 2 + attributes[start + 1])
                : limit;
    }

    static boolean isScalar(Value value) {
        return value.hasStringValue() || value.hasIntegerValue() || value.hasBooleanValue();
    }

    static byte[] encodeTerm(String field, Value scalar) {
        byte[] sizedTerm = encodeTerms(Attributes.newBuilder()
                .addEntries(Attribute.newBuilder().setName(field).setValue(scalar))
                .build()
                .toByteString());
        return Arrays.copyOfRange(sizedTerm, 1, sizedTerm.length);
    }

    static byte[] encodeInteger(String field, long value) {
        return encodeTerm(field, Value.newBuilder().setIntegerValue(value).build());
    }

    /** Returns the value of the integer term that ends at {@code termEnd}. */
    static long decodeInteger(MemorySegment terms, long termEnd) {
        return Long.reverseBytes(terms.get(Columns.LONG, termEnd - Long.BYTES)) ^ Long.MIN_VALUE;
    }

    /** Returns the bytes that start every term of {@code field} and no other. */
    static byte[] encodeField(String field) {
        byte[] term = encodeInteger(field, 0);
        return Arrays.copyOf(term, term.length - 1 - Long.BYTES);
    }

    /** Returns the bytes that start the terms of one field and one of the {@link AttributeTypes}. */
    static byte[] appendType(byte[] fieldPrefix, int type) {
        return appendByte(
                fieldPrefix,
                type == AttributeTypes.STRING ? STRING : type == AttributeTypes.INTEGER ? INTEGER : BOOLEAN);
    }

    static byte[] appendByte(byte[] prefix, int value) {
        byte[] bytes = Arrays.copyOf(prefix, prefix.length + 1);
        bytes[prefix.length] = (byte) value;
        return bytes;
    }

    /** Returns bytes between the terms with {@code prefix}, which ends in a type or a string length, and all later terms. */
    static byte[] encodePrefixEnd(byte[] prefix) {
        byte[] end = prefix.clone();
        end[end.length - 1]++;
        return end;
    }

    /** Returns null for a string that the term holds only as a digest. */
    static @Nullable Value decodeValue(byte[] term) {
        int start = getPrefixLength(new BytesRef(term));
        Value.Builder value = Value.newBuilder();
        return switch (term[start - 1]) {
            case INTEGER ->
                value.setIntegerValue(decodeInteger(MemorySegment.ofArray(term), term.length))
                        .build();
            case BOOLEAN -> value.setBooleanValue(term[start] != 0).build();
            default ->
                term[start] == DIGEST_THRESHOLD
                        ? null
                        : value.setStringValueBytes(ByteString.copyFrom(term, start + 1, term[start]))
                                .build();
        };
    }

    /** Returns the index of the first term at or after {@code start} in {@code terms} that has {@code prefix}, or -1. */
    static int findTerm(byte[] terms, int start, byte[] prefix) {
        for (int index = start; index < terms.length; index = findTermEnd(terms, index)) {
            int prefixEnd = Math.min(index + 1 + prefix.length, findTermEnd(terms, index));
            if (Arrays.equals(terms, index + 1, prefixEnd, prefix, 0, prefix.length)) {
                return index;
            }
        }
        return -1;
    }

    /** Returns the end of the term whose length byte is at {@code start}. */
    static int findTermEnd(byte[] terms, int start) {
        return start + 1 + Byte.toUnsignedInt(terms[start]);
    }

    /** Returns the length of the field and type that start {@code term}. */
    static int getPrefixLength(BytesRef term) {
        int marker = term.bytes[term.offset];
        return 2 + (marker == DIGEST_THRESHOLD ? DIGEST_BYTES : marker);
    }

    private void readAttributes(CodedInputStream input) throws IOException {
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            if (WireFormat.getTagFieldNumber(tag) == Attributes.ENTRIES_FIELD_NUMBER) {
                readAttribute(input);
            } else {
                input.skipField(tag);
            }
        }
    }

    /** Protobuf for Java serializes fields by number, so the name precedes the value; an empty name is omitted. */
    private void readAttribute(CodedInputStream input) throws IOException {
        int limit = input.pushLimit(input.readRawVarint32());
        fieldLength = 0;
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            switch (WireFormat.getTagFieldNumber(tag)) {
                case Attribute.NAME_FIELD_NUMBER -> {
                    fieldLength = input.readRawVarint32();
                    fieldStart = sourceStart + input.getTotalBytesRead();
                    input.skipRawBytes(fieldLength);
                }
                case Attribute.VALUE_FIELD_NUMBER -> readValue(input);
                default -> input.skipField(tag);
            }
        }
        input.popLimit(limit);
    }

    private void readValue(CodedInputStream input) throws IOException {
        int limit = input.pushLimit(input.readRawVarint32());
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            switch (WireFormat.getTagFieldNumber(tag)) {
                case Value.STRING_VALUE_FIELD_NUMBER -> readString(input);
                case Value.INTEGER_VALUE_FIELD_NUMBER -> {
                    int start = startTerm(INTEGER);
                    NumericUtils.longToSortableBytes(input.readSInt64(), terms, length);
                    length += Long.BYTES;
                    finishTerm(start);
                }
                case Value.BOOLEAN_VALUE_FIELD_NUMBER -> {
                    int start = startTerm(BOOLEAN);
                    terms[length++] = (byte) (input.readBool() ? 1 : 0);
                    finishTerm(start);
                }
                case Value.STRING_LIST_FIELD_NUMBER -> readStringList(input);
                default -> input.skipField(tag);
            }
        }
        input.popLimit(limit);
    }

    private void readStringList(CodedInputStream input) throws IOException {
        int limit = input.pushLimit(input.readRawVarint32());
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            if (WireFormat.getTagFieldNumber(tag) == StringList.VALUES_FIELD_NUMBER) {
                readString(input);
            } else {
                input.skipField(tag);
            }
        }
        input.popLimit(limit);
    }

    private void readString(CodedInputStream input) throws IOException {
        int stringLength = input.readRawVarint32();
        int stringStart = sourceStart + input.getTotalBytesRead();
        input.skipRawBytes(stringLength);
        int start = startTerm(STRING);
        appendString(stringStart, stringLength);
        finishTerm(start);
    }

    /** Returns the index of the term's length byte. */
    private int startTerm(byte type) {
        terms = ArrayUtil.grow(terms, length + MAX_TERM_BYTES + 1);
        int start = length++;
        appendString(fieldStart, fieldLength);
        terms[length++] = type;
        return start;
    }

    private void finishTerm(int start) {
        terms[start] = (byte) (length - start - 1);
    }

    private void appendString(int start, int stringLength) {
        terms[length++] = (byte) Math.min(stringLength, DIGEST_THRESHOLD);
        if (stringLength < DIGEST_THRESHOLD) {
            System.arraycopy(source, start, terms, length, stringLength);
            length += stringLength;
        } else {
            length += Hashing.sha256().hashBytes(source, start, stringLength).writeBytesTo(terms, length, DIGEST_BYTES);
        }
    }
}
