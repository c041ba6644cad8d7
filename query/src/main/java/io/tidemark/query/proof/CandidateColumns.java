package io.tidemark.query.proof;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.tidemark.api.proto.Candidates;
import java.io.IOException;

/** The lists of a serialized {@link Candidates}. Only a tenth of the rows rank, so an id becomes an object when it is read. */
final class CandidateColumns {
    /** Sizes the lists, which grow if rows are smaller. */
    private static final int TYPICAL_ROW_BYTES = 24;

    private static final int TYPICAL_SIGNATURE_LENGTH = 6;

    /** The highest floor of any reader, or negative if there is none. */
    final float maxFloor;

    final ImmutableIntArray signatures;
    final ImmutableIntArray idCounts;
    final ImmutableLongArray commitTimestamps;
    private final ImmutableIntArray truncations;

    /** The offset in {@link #serialized} and the length of each id. */
    private final ImmutableIntArray idRanges;

    private final byte[] serialized;

    CandidateColumns(ByteString candidates) {
        serialized = candidates.toByteArray();
        int rowCapacity = serialized.length / TYPICAL_ROW_BYTES;
        ImmutableIntArray.Builder signatureList = ImmutableIntArray.builder(TYPICAL_SIGNATURE_LENGTH * rowCapacity);
        ImmutableIntArray.Builder idCountList = ImmutableIntArray.builder(rowCapacity);
        ImmutableIntArray.Builder truncationList = ImmutableIntArray.builder(rowCapacity);
        ImmutableIntArray.Builder idRangeList = ImmutableIntArray.builder(2 * rowCapacity);
        ImmutableLongArray.Builder timestampList = ImmutableLongArray.builder(rowCapacity);
        float floor = -1;
        try {
            CodedInputStream input = CodedInputStream.newInstance(serialized);
            for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
                // Each field is an id or a packed list.
                int length = input.readRawVarint32();
                int outerLimit = input.pushLimit(length);
                switch (WireFormat.getTagFieldNumber(tag)) {
                    case Candidates.FLOORS_FIELD_NUMBER -> {
                        while (!input.isAtEnd()) {
                            floor = Math.max(floor, input.readFloat());
                        }
                    }
                    case Candidates.SIGNATURES_FIELD_NUMBER -> readIntegers(input, signatureList);
                    case Candidates.ID_COUNTS_FIELD_NUMBER -> readIntegers(input, idCountList);
                    case Candidates.TRUNCATIONS_FIELD_NUMBER -> readIntegers(input, truncationList);
                    case Candidates.IDS_FIELD_NUMBER -> {
                        idRangeList.add(input.getTotalBytesRead()).add(length);
                        input.skipRawBytes(length);
                    }
                    case Candidates.COMMIT_TIMESTAMPS_FIELD_NUMBER -> {
                        while (!input.isAtEnd()) {
                            timestampList.add(input.readFixed64());
                        }
                    }
                    default -> throw new IOException("Unknown tag " + tag);
                }
                input.popLimit(outerLimit);
            }
        } catch (IOException e) {
            throw new IllegalStateException("A reader's candidates are not a serialized Candidates message", e);
        }
        maxFloor = floor;
        signatures = signatureList.build();
        idCounts = idCountList.build();
        truncations = truncationList.build();
        idRanges = idRangeList.build();
        commitTimestamps = timestampList.build();
    }

    private static void readIntegers(CodedInputStream input, ImmutableIntArray.Builder list) throws IOException {
        while (!input.isAtEnd()) {
            list.add(input.readInt32());
        }
    }

    boolean isTruncated(int group) {
        return truncations.get(group) != 0;
    }

    ByteString getId(int row) {
        return ByteString.copyFrom(serialized, idRanges.get(2 * row), idRanges.get(2 * row + 1));
    }
}
