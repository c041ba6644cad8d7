package io.tidemark.api.cluster;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.tidemark.api.proto.SegmentInfo;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.LongStream;

/** The ids of the collections that have a key in a segment, which a manifest stores as a list or as a bitmap. */
public final class SegmentCollections {
    /** Release 0.4.0 stored no ids for a segment with more collections. */
    public static final int MAX_LEGACY_ID_COUNT = 128;

    private SegmentCollections() {}

    /** @param ids ascending */
    public static void setIds(SegmentInfo.Builder segment, long[] ids) {
        if (ids.length > MAX_LEGACY_ID_COUNT && ids[ids.length - 1] / Integer.SIZE < ids.length) {
            BitSet bits = new BitSet();
            Arrays.stream(ids).mapToInt(Math::toIntExact).forEach(bits::set);
            segment.setCollectionBitmap(ByteString.copyFrom(bits.toByteArray()));
        } else {
            segment.addAllCollectionIds(Longs.asList(ids));
        }
    }

    /** Returns false for a segment of release 0.3.0, and for one of 0.4.0 with over 128 collections. */
    public static boolean hasIds(SegmentInfo segment) {
        return segment.getCollectionIdsCount() > 0
                || !segment.getCollectionBitmap().isEmpty();
    }

    public static boolean containsId(SegmentInfo segment, long id) {
        ByteString bitmap = segment.getCollectionBitmap();
        return (id >= 0 && id / Byte.SIZE < bitmap.size())
                ? (bitmap.byteAt((int) (id / Byte.SIZE)) & (1 << (int) (id % Byte.SIZE))) != 0
                : segment.getCollectionIdsList().contains(id);
    }

    public static LongStream streamIds(SegmentInfo segment) {
        return LongStream.concat(
                segment.getCollectionIdsList().stream().mapToLong(Long::longValue),
                BitSet.valueOf(segment.getCollectionBitmap().asReadOnlyByteBuffer()).stream()
                        .asLongStream());
    }
}
