package io.tidemark.indexer.store;

import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.SegmentFiles;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Segment objects are named {@code a<attempt id>-p<partition>-<sequence>[-<index within a repair>][-history].<extension>}. */
public final class ObjectKeys {
    public static final String PREFIX = "a";

    private static final Pattern KEY =
            Pattern.compile(PREFIX + "([0-9]{1,18})-p([0-9]{1,9})-([0-9]{1,18})(-[0-9]+)?(-history)?\\.[^.]+");

    private static final String SHUFFLE_SUFFIX = ".shuffle";
    private static final Pattern SHUFFLE_KEY =
            Pattern.compile(PREFIX + "([0-9]{1,18})-i[0-9]+-[0-9]+-[0-9]+\\" + SHUFFLE_SUFFIX);

    private ObjectKeys() {}

    /** Returns the key of an object in which a bulk load passes rows between its workers. */
    public static String createShuffleKey(long attemptId, int inputIndex, long workerId, int sequence) {
        return PREFIX + attemptId + "-i" + inputIndex + "-" + workerId + "-" + sequence + SHUFFLE_SUFFIX;
    }

    public static String createSegmentName(long attemptId, int partition, long sequence) {
        return PREFIX + attemptId + "-p" + partition + "-" + sequence;
    }

    /** Returns empty for a key that no indexer or bulk load wrote. */
    public static OptionalLong parseAttemptId(String key) {
        Matcher matcher = (key.endsWith(SHUFFLE_SUFFIX) ? SHUFFLE_KEY : KEY).matcher(key);
        return matcher.matches() ? OptionalLong.of(Long.parseLong(matcher.group(1))) : OptionalLong.empty();
    }

    /** Returns true if {@code key} is of that attempt, and has a sequence number below {@code endSequence}. */
    public static boolean isBeforeSequence(String key, long attemptId, long endSequence) {
        Matcher matcher = KEY.matcher(key);
        return matcher.matches()
                && Long.parseLong(matcher.group(1)) == attemptId
                && Long.parseLong(matcher.group(3)) < endSequence;
    }

    public static String getSegmentName(String key) {
        int separatorIndex = key.lastIndexOf('.');
        return separatorIndex < 0 ? key : key.substring(0, separatorIndex);
    }

    /** Returns true if the key belongs to the segment with this name or to its history segment. */
    public static boolean isOutputOf(String key, String segmentName) {
        return key.startsWith(segmentName + ".") || key.startsWith(segmentName + "-");
    }

    public static List<String> listKeys(List<SegmentInfo> segments) {
        return segments.stream()
                .flatMap(
                        segment -> segment.getFilesList().stream().map(file -> SegmentFiles.getFileName(segment, file)))
                .toList();
    }
}
