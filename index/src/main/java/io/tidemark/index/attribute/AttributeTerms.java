package io.tidemark.index.attribute;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.tidemark.api.Numbers;
import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.IntegerList;
import io.tidemark.api.proto.StringList;
import io.tidemark.api.proto.Value;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/**
 * Encodes an attribute value as a <i>term</i>: a <i>prefix</i> of field and type, and then a <i>key</i>. Unsigned byte order keeps
 * the terms of one prefix adjacent, and orders their keys by value. Every write encodes its rows, so this reads the wire format
 * directly instead of building messages and strings.
 */
public final class AttributeTerms {
    /** The key of a longer string is this many of its bytes and its SHA-256 digest, and is ordered only by the former. */
    public static final int MAX_STRING_BYTES = 64;

    public static final byte STRING = 0;
    public static final byte INTEGER = 1;
    public static final byte BOOLEAN = 2;

    /** Has an empty key. It matches no value, but shows that the row has the field. */
    public static final byte EMPTY_ARRAY = 3;

    /** A decimal that no integer equals. Its key is that of the integer {@link NumericUtils#doubleToSortableLong}. */
    public static final byte DECIMAL = 4;

    /** A field name of this many bytes or more is replaced by its SHA-256 digest. */
    private static final int DIGEST_THRESHOLD = 64;

    private static final int DIGEST_BYTES = 32;
    private static final int MAX_TERM_BYTES = DIGEST_THRESHOLD + 1 + MAX_STRING_BYTES + DIGEST_BYTES;

    /** Smaller attributes expand to at most about 2 KiB. */
    private static final int MIN_MEASURED_BYTES = 128;

    private final byte[] source;
    private int fieldStart;
    private int fieldLength;
    /** The prefix of the current attribute's first term in {@link #terms}; 0 before it. */
    private int firstPrefixStart;

    private byte[] terms;
    private int length;

    private AttributeTerms(byte[] source) {
        this.source = source;
        terms = new byte[source.length + 2 * MAX_TERM_BYTES];
    }

    /** Returns the terms of a serialized {@code Attributes} message, each preceded by its length in one byte. */
    public static byte[] encodeTerms(ByteString attributes) {
        if (attributes.isEmpty()) {
            return BytesRef.EMPTY_BYTES;
        }
        AttributeTerms encoder = new AttributeTerms(attributes.toByteArray());
        try {
            encoder.readAttributes(CodedInputStream.newInstance(encoder.source));
        } catch (IOException exception) {
            throw new IllegalArgumentException("attributes is not a serialized Attributes message", exception);
        }
        return Arrays.copyOf(encoder.terms, encoder.length);
    }

    /** Returns the bytes by which {@link #encodeTerms} exceeds {@code attributes} because each array element repeats its prefix. */
    public static long estimateExpansionBytes(ByteString attributes) {
        if (attributes.size() < MIN_MEASURED_BYTES) {
            return 0;
        }
        try {
            CodedInputStream input = attributes.newCodedInput();
            long expansionBytes = 0;
            while (findField(input, Attributes.ENTRIES_FIELD_NUMBER)) {
                int limit = input.pushLimit(input.readRawVarint32());
                expansionBytes += measureRepeatedPrefixes(input);
                input.popLimit(limit);
            }
            return expansionBytes;
        } catch (IOException exception) {
            throw new IllegalArgumentException("attributes is not a serialized Attributes message", exception);
        }
    }

    private static long measureRepeatedPrefixes(CodedInputStream attribute) throws IOException {
        int nameLength = 0;
        long expansionBytes = 0;
        for (int tag = attribute.readTag(); tag != 0; tag = attribute.readTag()) {
            switch (WireFormat.getTagFieldNumber(tag)) {
                case Attribute.NAME_FIELD_NUMBER -> {
                    nameLength = attribute.readRawVarint32();
                    attribute.skipRawBytes(nameLength);
                }
                case Attribute.VALUE_FIELD_NUMBER ->
                    expansionBytes += measureElements(attribute, measurePrefix(nameLength));
                default -> attribute.skipField(tag);
            }
        }
        return expansionBytes;
    }

    private static long measureElements(CodedInputStream input, int prefixBytes) throws IOException {
        int valueLimit = input.pushLimit(input.readRawVarint32());
        long elementCount = 0;
        long integerCount = 0;
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            switch (WireFormat.getTagFieldNumber(tag)) {
                case Value.STRING_LIST_FIELD_NUMBER -> {
                    int listLimit = input.pushLimit(input.readRawVarint32());
                    for (; findField(input, StringList.VALUES_FIELD_NUMBER); elementCount++) {
                        input.skipRawBytes(input.readRawVarint32());
                    }
                    input.popLimit(listLimit);
                }
                case Value.INTEGER_LIST_FIELD_NUMBER ->
                    integerCount += IntegerList.parseFrom(input.readBytes()).getValuesCount();
                default -> input.skipField(tag);
            }
        }
        input.popLimit(valueLimit);
        return elementCount * prefixBytes + integerCount * (prefixBytes + Long.BYTES);
    }

    /** Moves past the next tag of {@code fieldNumber}, or returns false at the end of the message. */
    private static boolean findField(CodedInputStream input, int fieldNumber) throws IOException {
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            if (WireFormat.getTagFieldNumber(tag) == fieldNumber) {
                return true;
            }
            input.skipField(tag);
        }
        return false;
    }

    private static int measurePrefix(int nameLength) {
        return 2 + (nameLength < DIGEST_THRESHOLD ? nameLength : DIGEST_BYTES);
    }

    public static byte[] encodePrefix(String field, byte type) {
        byte[] name = field.getBytes(StandardCharsets.UTF_8);
        byte[] prefix = new byte[measurePrefix(name.length)];
        writePrefix(name, 0, name.length, type, prefix, 0);
        return prefix;
    }

    /** Returns true if the keys of {@code prefix} are 64-bit integers, as those of decimals are too. */
    public static boolean isIntegerPrefix(BytesRef prefix) {
        byte type = prefix.bytes[prefix.offset + prefix.length - 1];
        return type == INTEGER || type == DECIMAL;
    }

    /** Returns the type of a string, a normalized number or a boolean, and otherwise -1. */
    public static byte getScalarType(Value value) {
        return switch (value.getKindCase()) {
            case STRING_VALUE -> STRING;
            case INTEGER_VALUE -> INTEGER;
            case BOOLEAN_VALUE -> BOOLEAN;
            case DECIMAL_VALUE -> DECIMAL;
            case STRING_LIST, INTEGER_LIST, KIND_NOT_SET -> -1;
        };
    }

    public static byte[] encodeKey(Value scalar) {
        if (scalar.hasBooleanValue()) {
            return new byte[] {(byte) (scalar.getBooleanValue() ? 1 : 0)};
        }
        if (Numbers.isNumber(scalar)) {
            byte[] key = new byte[Long.BYTES];
            NumericUtils.longToSortableBytes(
                    scalar.hasIntegerValue()
                            ? scalar.getIntegerValue()
                            : NumericUtils.doubleToSortableLong(scalar.getDecimalValue()),
                    key,
                    0);
            return key;
        }
        byte[] string = scalar.getStringValueBytes().toByteArray();
        byte[] key = new byte[string.length <= MAX_STRING_BYTES ? string.length : MAX_STRING_BYTES + DIGEST_BYTES];
        writeStringKey(string, 0, string.length, key, 0);
        return key;
    }

    /** Returns null for a string of more than {@link #MAX_STRING_BYTES}. */
    public static @Nullable Value decodeValue(byte[] term) {
        int start = getPrefixLength(new BytesRef(term));
        Value.Builder value = Value.newBuilder();
        return switch (term[start - 1]) {
            case INTEGER ->
                value.setIntegerValue(NumericUtils.sortableBytesToLong(term, start))
                        .build();
            case DECIMAL ->
                value.setDecimalValue(NumericUtils.sortableLongToDouble(NumericUtils.sortableBytesToLong(term, start)))
                        .build();
            case BOOLEAN -> value.setBooleanValue(term[start] != 0).build();
            default ->
                term.length - start > MAX_STRING_BYTES
                        ? null
                        : value.setStringValueBytes(ByteString.copyFrom(term, start, term.length - start))
                                .build();
        };
    }

    /** Returns the index of the first term at or after {@code start} in {@code terms} that has {@code prefix}, or -1. */
    public static int findTerm(byte[] terms, int start, byte[] prefix) {
        for (int index = start; index < terms.length; index = findTermEnd(terms, index)) {
            int prefixEnd = Math.min(index + 1 + prefix.length, findTermEnd(terms, index));
            if (Arrays.equals(terms, index + 1, prefixEnd, prefix, 0, prefix.length)) {
                return index;
            }
        }
        return -1;
    }

    /** Returns the end of the term whose length byte is at {@code start}. */
    public static int findTermEnd(byte[] terms, int start) {
        return start + 1 + Byte.toUnsignedInt(terms[start]);
    }

    /** Returns the length of the field and type that start {@code term}. */
    public static int getPrefixLength(BytesRef term) {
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
        firstPrefixStart = 0;
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            switch (WireFormat.getTagFieldNumber(tag)) {
                case Attribute.NAME_FIELD_NUMBER -> {
                    fieldLength = input.readRawVarint32();
                    fieldStart = input.getTotalBytesRead();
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
                case Value.INTEGER_VALUE_FIELD_NUMBER -> appendNumber(INTEGER, input.readSInt64());
                case Value.DECIMAL_VALUE_FIELD_NUMBER -> appendDecimal(input.readDouble());
                case Value.INTEGER_LIST_FIELD_NUMBER -> {
                    IntegerList list = IntegerList.parseFrom(input.readBytes());
                    for (int index = 0; index < list.getValuesCount(); index++) {
                        appendNumber(INTEGER, list.getValues(index));
                    }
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

    private void appendDecimal(double value) {
        if (Numbers.isInteger(value)) {
            appendNumber(INTEGER, (long) value);
        } else {
            appendNumber(DECIMAL, NumericUtils.doubleToSortableLong(value));
        }
    }

    private void appendNumber(byte type, long key) {
        int start = startTerm(type);
        NumericUtils.longToSortableBytes(key, terms, length);
        length += Long.BYTES;
        finishTerm(start);
    }

    private void readStringList(CodedInputStream input) throws IOException {
        int limit = input.pushLimit(input.readRawVarint32());
        if (input.isAtEnd()) {
            finishTerm(startTerm(EMPTY_ARRAY));
        }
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
        int stringStart = input.getTotalBytesRead();
        input.skipRawBytes(stringLength);
        int start = startTerm(STRING);
        length = writeStringKey(source, stringStart, stringLength, terms, length);
        finishTerm(start);
    }

    /** Returns the index of the term's length byte. */
    private int startTerm(byte type) {
        terms = ArrayUtil.grow(terms, length + MAX_TERM_BYTES + 1);
        int start = length++;
        if (firstPrefixStart > 0) {
            // An array must not hash a long name for each element.
            System.arraycopy(terms, firstPrefixStart, terms, length, measurePrefix(fieldLength));
            length += measurePrefix(fieldLength);
        } else {
            firstPrefixStart = length;
            length = writePrefix(source, fieldStart, fieldLength, type, terms, length);
        }
        return start;
    }

    private void finishTerm(int start) {
        terms[start] = (byte) (length - start - 1);
    }

    /** Returns the end of the prefix in {@code destination}. */
    private static int writePrefix(byte[] name, int start, int nameLength, byte type, byte[] destination, int offset) {
        int end = offset;
        destination[end++] = (byte) Math.min(nameLength, DIGEST_THRESHOLD);
        if (nameLength < DIGEST_THRESHOLD) {
            System.arraycopy(name, start, destination, end, nameLength);
            end += nameLength;
        } else {
            end = writeDigest(name, start, nameLength, destination, end);
        }
        destination[end] = type;
        return end + 1;
    }

    /** Returns the end of the key in {@code destination}. */
    private static int writeStringKey(byte[] string, int start, int stringLength, byte[] destination, int offset) {
        System.arraycopy(string, start, destination, offset, Math.min(stringLength, MAX_STRING_BYTES));
        return stringLength <= MAX_STRING_BYTES
                ? offset + stringLength
                : writeDigest(string, start, stringLength, destination, offset + MAX_STRING_BYTES);
    }

    private static int writeDigest(byte[] bytes, int start, int byteCount, byte[] destination, int offset) {
        return offset
                + Hashing.sha256().hashBytes(bytes, start, byteCount).writeBytesTo(destination, offset, DIGEST_BYTES);
    }

    /** Returns the key of the integer or decimal term whose length byte is at {@code start}. */
    public static long readNumberKey(byte[] terms, int start) {
        return NumericUtils.sortableBytesToLong(terms, findTermEnd(terms, start) - Long.BYTES);
    }

    /** As {@link #findTerm}, after the term at {@code start}. */
    public static int findNextTerm(byte[] terms, int start, byte[] prefix) {
        return findTerm(terms, findTermEnd(terms, start), prefix);
    }
}
