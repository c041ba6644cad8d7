package io.tidemark.index.filter;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.Value;
import java.nio.charset.StandardCharsets;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * Encodes an attribute value as a term: field, type, value. Unsigned byte order keeps the terms of one field and type
 * adjacent and orders integers numerically. A term has fewer than 256 bytes.
 */
public final class AttributeTerms {
    /** A string of this many bytes or more is replaced by its SHA-256 digest. */
    private static final int DIGEST_THRESHOLD = 64;

    private static final int DIGEST_BYTES = 32;
    private static final byte STRING = 0;
    private static final byte INTEGER = 1;
    private static final byte BOOLEAN = 2;

    private AttributeTerms() {}

    /** Returns the terms of a serialized {@code Attributes} message, each preceded by its length in one byte. */
    public static byte[] encodeTerms(ByteString attributes) {
        BytesRefBuilder terms = new BytesRefBuilder();
        terms.grow(attributes.size() + 32);
        for (Attribute attribute : parseAttributes(attributes).getEntriesList()) {
            Value value = attribute.getValue();
            if (value.hasStringList()) {
                for (String element : value.getStringList().getValuesList()) {
                    appendSizedTerm(
                            terms,
                            attribute.getName(),
                            Value.newBuilder().setStringValue(element).build());
                }
            } else if (isScalar(value)) {
                appendSizedTerm(terms, attribute.getName(), value);
            }
        }
        return BytesRef.deepCopyOf(terms.get()).bytes;
    }

    static boolean isScalar(Value value) {
        return value.hasStringValue() || value.hasIntegerValue() || value.hasBooleanValue();
    }

    static byte[] encodeTerm(String field, Value scalar) {
        BytesRefBuilder term = new BytesRefBuilder();
        appendTerm(term, field, scalar);
        return term.toBytesRef().bytes;
    }

    /** Returns the length of the field and type that start {@code term}. */
    static int getPrefixLength(BytesRef term) {
        int marker = term.bytes[term.offset];
        return 2 + (marker == DIGEST_THRESHOLD ? DIGEST_BYTES : marker);
    }

    private static Attributes parseAttributes(ByteString attributes) {
        try {
            return Attributes.parseFrom(attributes);
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalArgumentException("attributes is not a serialized Attributes message", exception);
        }
    }

    private static void appendSizedTerm(BytesRefBuilder terms, String field, Value scalar) {
        int lengthIndex = terms.length();
        terms.append((byte) 0);
        appendTerm(terms, field, scalar);
        terms.setByteAt(lengthIndex, (byte) (terms.length() - lengthIndex - 1));
    }

    private static void appendTerm(BytesRefBuilder term, String field, Value scalar) {
        appendString(term, field);
        if (scalar.hasIntegerValue()) {
            term.append(INTEGER);
            term.append(Longs.toByteArray(scalar.getIntegerValue() ^ Long.MIN_VALUE), 0, Long.BYTES);
        } else if (scalar.hasBooleanValue()) {
            term.append(BOOLEAN);
            term.append((byte) (scalar.getBooleanValue() ? 1 : 0));
        } else {
            term.append(STRING);
            appendString(term, scalar.getStringValue());
        }
    }

    private static void appendString(BytesRefBuilder term, String string) {
        byte[] bytes = string.getBytes(StandardCharsets.UTF_8);
        term.append((byte) Math.min(bytes.length, DIGEST_THRESHOLD));
        if (bytes.length >= DIGEST_THRESHOLD) {
            bytes = Hashing.sha256().hashBytes(bytes).asBytes();
        }
        term.append(bytes, 0, bytes.length);
    }
}
