package io.tidemark.broker.json;

import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.broker.admission.LargeRequestParser;
import io.tidemark.broker.catalog.ClientVectors;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.exc.UnexpectedEndOfInputException;
import tools.jackson.core.json.JsonFactory;

/** Typed access to the current value of a streaming parser. Each refusal names the path of that value. */
public final class JsonInput {
    public static final long MAX_TIMESTAMP = (1L << 53) - 1;

    private static final int MAX_SHORT_STRING_BYTES = 16 << 10;
    private static final int MAX_QUOTED_LENGTH = 100;
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            // Users choose attribute names, and Jackson's table of names is shared and fails on hash collisions.
            .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNameLength(Limits.MAX_ATTRIBUTE_NAME_BYTES)
                    .build())
            .build();

    private final JsonParser parser;
    private final byte[] body;
    private final Utf8Offsets offsets;
    /** Reused for each vector of a request. */
    private float @Nullable [] components;

    private JsonInput(JsonParser parser, byte[] body, int start) {
        this.parser = parser;
        this.body = body;
        this.offsets = new Utf8Offsets(body, start);
    }

    /** Calls {@code reader} at the start of the body's object, and refuses anything after that object. */
    public static <T> T parseBody(byte[] body, Function<JsonInput, T> reader) {
        // Jackson accepts overlong forms and encoded surrogates.
        if (!Utf8.isWellFormed(body)) {
            throw createFailure("The request body is not valid UTF-8; encode it as UTF-8");
        }
        boolean hasByteOrderMark =
                body.length >= 3 && body[0] == (byte) 0xEF && body[1] == (byte) 0xBB && body[2] == (byte) 0xBF;
        int start = hasByteOrderMark ? 3 : 0;
        try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), body, start, body.length - start)) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                throw createFailure("The request body must be a JSON object");
            }
            T result = reader.apply(new JsonInput(parser, body, start));
            if (parser.nextToken() != null) {
                throw createFailure("The request body has content after its JSON object; send one object");
            }
            return result;
        } catch (StreamConstraintsException e) {
            throw createFailure("The request body has a field name over " + Limits.MAX_ATTRIBUTE_NAME_BYTES
                    + " bytes or an oversized number: " + e.getOriginalMessage());
        } catch (UnexpectedEndOfInputException e) {
            throw createFailure("The request body is not valid JSON: it ends after " + body.length
                    + " bytes, inside a value; close every string, array and object");
        } catch (JacksonException e) {
            String location = e.getLocation() == null
                    ? ""
                    : " at byte "
                            + new Utf8Offsets(body, start)
                                    .findByteIndex(e.getLocation().getCharOffset());
            throw createFailure("The request body is not valid JSON" + location + ": " + e.getOriginalMessage());
        }
    }

    /** Like {@link #parseBody}, but an empty body is an empty object. */
    public static <T> T parseOptionalBody(byte[] body, Function<JsonInput, T> reader) {
        return parseBody(body.length == 0 ? new byte[] {'{', '}'} : body, reader);
    }

    public static TidemarkException createFailure(String message) {
        return new TidemarkException(ErrorCode.INVALID_REQUEST, message);
    }

    public static String quoteText(String text) {
        return "'" + Ascii.truncate(text, MAX_QUOTED_LENGTH, "...") + "'";
    }

    /** Returns a refusal that reads "'path' problem". At the end of an object or array, the path is that container's. */
    public TidemarkException refuseValue(String problem) {
        return createFailure(quoteText(getPath()) + " " + problem);
    }

    public TidemarkException refuseField(String expectedNames) {
        return createFailure("Unknown field " + quoteText(getPath()) + "; expected " + expectedNames);
    }

    public JsonToken getToken() {
        return parser.currentToken();
    }

    public boolean isNull() {
        return getToken() == JsonToken.VALUE_NULL;
    }

    public void requireObject() {
        requireToken(JsonToken.START_OBJECT, "an object");
    }

    public void requireArray() {
        requireToken(JsonToken.START_ARRAY, "an array");
    }

    /** Moves to the next field's value and returns its name, or returns null at the end of the object. */
    public @Nullable String readFieldName() {
        LargeRequestParser.checkInterrupt();
        String name = parser.nextName();
        if (name != null) {
            // The parser's own limit counts characters.
            if (measureUtf8(name) > Limits.MAX_ATTRIBUTE_NAME_BYTES) {
                throw refuseValue("is a field name over " + Limits.MAX_ATTRIBUTE_NAME_BYTES + " bytes; shorten it");
            }
            parser.nextToken();
        }
        return name;
    }

    /** Moves to the next element, or returns false at the end of the array. */
    public boolean advanceElement() {
        LargeRequestParser.checkInterrupt();
        return parser.nextToken() != JsonToken.END_ARRAY;
    }

    public String readString() {
        requireToken(JsonToken.VALUE_STRING, "a string");
        String text = parser.getString();
        measureUtf8(text);
        return text;
    }

    public String readString(int maxBytes) {
        requireToken(JsonToken.VALUE_STRING, "a string");
        if (isOversizedString()) {
            throw refuseValue("has more than the limit of " + maxBytes + " bytes; shorten it");
        }
        String text = parser.getString();
        int sizeBytes = measureUtf8(text);
        if (sizeBytes > maxBytes) {
            throw refuseValue("has " + sizeBytes + " bytes, but the limit is " + maxBytes + "; shorten it");
        }
        return text;
    }

    /** Reads a short string, such as an enum value, a field name or a cursor. */
    public String readShortString() {
        return readString(MAX_SHORT_STRING_BYTES);
    }

    public ByteString readUtf8(int maxBytes) {
        return ByteString.copyFromUtf8(readString(maxBytes));
    }

    public ByteString readId() {
        ByteString id = readUtf8(Limits.MAX_ID_BYTES);
        if (id.isEmpty()) {
            throw refuseValue("must not be empty");
        }
        return id;
    }

    public String readAttributeName() {
        return readString(Limits.MAX_ATTRIBUTE_NAME_BYTES);
    }

    /** Reads an array of at most {@code maxCount} distinct elements, and drops repeats. Their order bounds the cost of hash collisions. */
    public <T extends Comparable<T>> List<T> readDistinctElements(int maxCount, Function<JsonInput, T> elementReader) {
        requireArray();
        Set<T> elements = new LinkedHashSet<>();
        while (advanceElement()) {
            elements.add(elementReader.apply(this));
            if (elements.size() > maxCount) {
                throw refuseValue("exceeds the limit of " + maxCount + " elements; split the request");
            }
        }
        return List.copyOf(elements);
    }

    /** Returns the vector in the form of {@link ClientVectors}, or no bytes for null. */
    public ByteString readOptionalVector() {
        if (isNull()) {
            return ByteString.EMPTY;
        }
        requireArray();
        if (components == null) {
            components = new float[Limits.MAX_VECTOR_DIMENSION_COUNT];
        }
        int count = 0;
        while (advanceElement()) {
            if (count == components.length) {
                throw refuseValue("exceeds the limit of " + components.length + " components");
            }
            // Parsing through float64 would round twice.
            float component = getToken().isNumeric() ? parser.getFloatValue() : Float.NaN;
            if (!Float.isFinite(component)) {
                throw refuseType("a number within the range of float32");
            }
            components[count++] = component;
        }
        if (count == 0) {
            throw refuseValue("must not be empty; omit it for no vector");
        }
        return ClientVectors.encodeVector(components, count);
    }

    double readDecimal() {
        double value = parser.getDoubleValue();
        if (!Double.isFinite(value)) {
            throw refuseType("a number within the range of float64");
        }
        return value;
    }

    public double readNonNegativeNumber(int maximum) {
        if (!getToken().isNumeric() || parser.getDoubleValue() < 0 || parser.getDoubleValue() > maximum) {
            throw refuseType("a number from 0 to " + maximum);
        }
        // This turns -0.0 into 0.0.
        return Math.abs(parser.getDoubleValue());
    }

    /** Returns the size of {@code text}, which belongs to the current value, after checking that it is Unicode. */
    public int measureUtf8(String text) {
        try {
            return Utf8.encodedLength(text);
        } catch (IllegalArgumentException e) {
            throw refuseValue("is not valid Unicode; remove its unpaired surrogate escape");
        }
    }

    long readInteger() {
        return readInteger(Long.MIN_VALUE, Long.MAX_VALUE);
    }

    public long readInteger(long minimum, long maximum) {
        if (getToken() != JsonToken.VALUE_NUMBER_INT
                || parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER
                || parser.getLongValue() < minimum
                || parser.getLongValue() > maximum) {
            throw refuseType("an integer from " + minimum + " to " + maximum);
        }
        return parser.getLongValue();
    }

    public boolean readBoolean() {
        if (!getToken().isBoolean()) {
            throw refuseType("true or false");
        }
        return getToken() == JsonToken.VALUE_TRUE;
    }

    /** Reads an optional boolean, for which null means false. */
    public boolean readFlag() {
        return !isNull() && readBoolean();
    }

    /** Reads an optional integer, for which null means {@code defaultValue}. */
    public int readOptionalInteger(int minimum, int maximum, int defaultValue) {
        return isNull() ? defaultValue : Math.toIntExact(readInteger(minimum, maximum));
    }

    public OptionalLong readOptionalLong(long minimum, long maximum) {
        return isNull() ? OptionalLong.empty() : OptionalLong.of(readInteger(minimum, maximum));
    }

    public TidemarkException refuseType(String expected) {
        String actual = switch (getToken()) {
            case START_OBJECT -> "an object";
            case START_ARRAY -> "an array";
            case VALUE_STRING -> isOversizedString() ? "a string" : "the string " + quoteText(parser.getString());
            default -> Ascii.truncate(parser.getString(), MAX_QUOTED_LENGTH, "...");
        };
        return refuseValue("must be " + expected + ", but is " + actual);
    }

    /**
     * Returns true if the current string certainly has more bytes than any limit allows. It reads the body directly,
     * because decoding takes several times the string's size in heap.
     */
    private boolean isOversizedString() {
        if (body.length <= Limits.MAX_TEXT_BYTES) {
            return false;
        }
        int index = offsets.findByteIndex(parser.currentTokenLocation().getCharOffset()) + 1;
        for (int minBytes = 0; index < body.length && body[index] != '"'; minBytes++) {
            if (minBytes == Limits.MAX_TEXT_BYTES) {
                return true;
            }
            boolean isEscape = body[index] == '\\' && index + 1 < body.length;
            index += !isEscape ? 1 : body[index + 1] == 'u' ? "\\u0000".length() : 2;
        }
        return false;
    }

    private void requireToken(JsonToken expected, String description) {
        if (getToken() != expected) {
            throw refuseType(description);
        }
    }

    private String getPath() {
        Deque<String> segments = new ArrayDeque<>();
        for (TokenStreamContext context = parser.streamReadContext(); context != null; context = context.getParent()) {
            if (context.inArray() && context.hasCurrentIndex()) {
                segments.addFirst("[" + context.getCurrentIndex() + "]");
            } else if (context.inObject() && context.currentName() != null) {
                segments.addFirst("." + context.currentName());
            }
        }
        return segments.isEmpty() ? "" : String.join("", segments).substring(1);
    }
}
