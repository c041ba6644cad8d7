package io.tidemark.api;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.api.proto.Texts;
import java.io.IOException;
import java.util.List;

/**
 * Encodes a document's <i>stored text</i>. It is plain UTF-8, or in a collection with text fields, a byte that UTF-8 never has and
 * a {@link Texts} message. A <i>field mask</i> selects the fields whose numbers are its set bits.
 */
public final class TextFields {
    /** The field mask that selects all of a document's text. */
    public static final int ALL_FIELDS = 0;

    private static final byte MARKER = (byte) 0xFF;

    private TextFields() {}

    public static ByteString encodeFields(List<Texts.Entry> fields) {
        Texts texts = Texts.newBuilder().addAllEntries(fields).build();
        return UnsafeByteOperations.unsafeWrap(Bytes.concat(new byte[] {MARKER}, texts.toByteArray()));
    }

    public static boolean hasFields(ByteString storedText) {
        return !storedText.isEmpty() && storedText.byteAt(0) == MARKER;
    }

    /** Returns plain text as one field with an empty name and a weight of 1. */
    public static List<Texts.Entry> listFields(ByteString storedText) {
        if (!hasFields(storedText)) {
            return List.of(
                    Texts.Entry.newBuilder().setWeight(1).setText(storedText).build());
        }
        CodedInputStream input = storedText.substring(1).newCodedInput();
        input.enableAliasing(true);
        try {
            return Texts.parseFrom(input).getEntriesList();
        } catch (IOException e) {
            throw new IllegalArgumentException("The stored text of a document is not a valid Texts message", e);
        }
    }

    /** Returns the stored text without the fields outside {@code fieldMask}. */
    public static ByteString selectFields(ByteString storedText, int fieldMask) {
        if (fieldMask == ALL_FIELDS || !hasFields(storedText)) {
            return storedText;
        }
        return encodeFields(listFields(storedText).stream()
                .filter(field -> (fieldMask & (1 << field.getNumber())) != 0)
                .toList());
    }

    /** Returns UTF-8 with the tokens of all fields: a line feed follows each field. */
    public static ByteString joinFields(ByteString storedText) {
        if (!hasFields(storedText)) {
            return storedText;
        }
        byte[] joined = new byte[storedText.size()];
        int length = 0;
        for (Texts.Entry field : listFields(storedText)) {
            field.getText().copyTo(joined, length);
            length += field.getText().size();
            joined[length++] = '\n';
        }
        return UnsafeByteOperations.unsafeWrap(joined, 0, length);
    }
}
