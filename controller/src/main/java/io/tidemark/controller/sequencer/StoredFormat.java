package io.tidemark.controller.sequencer;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.tidemark.api.proto.Cut;
import io.tidemark.controller.proto.Entry;
import io.tidemark.controller.proto.StateSnapshot;
import io.tidemark.controller.proto.ViewUpdate;

/** The encoding of Raft entries and snapshots. The Raft storage checksums both. */
public final class StoredFormat {
    public static final int VERSION = 3;
    /** Written by releases 0.3.0 and 0.4.0. */
    private static final int LEGACY_VERSION = 1;

    private static final int FIRST_IDENTITY_VERSION = 3;

    private StoredFormat() {}

    /** A legacy entry is replayed under the rules of its release, because nodes have acted on its effects. */
    public static boolean isLegacy(Entry entry) {
        return entry.getFormatVersion() == LEGACY_VERSION;
    }

    /** Returns false for an entry of release 0.6.0 or earlier, whose fences, loads and reindexes follow that release's rules. */
    public static boolean tracksIdentity(Entry entry) {
        return entry.getFormatVersion() >= FIRST_IDENTITY_VERSION;
    }

    public static Entry parseEntry(ByteString bytes) {
        Entry entry = parseMessage(Entry.parser(), bytes);
        checkVersion(entry.getFormatVersion());
        return entry;
    }

    public static StateSnapshot parseSnapshot(ByteString bytes) {
        StateSnapshot snapshot = parseMessage(StateSnapshot.parser(), bytes);
        checkVersion(snapshot.getFormatVersion());
        return snapshot;
    }

    public static Cut parseCut(ByteString bytes) {
        return parseMessage(Cut.parser(), bytes);
    }

    private static <T> T parseMessage(Parser<T> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("Cannot parse " + bytes.size() + " bytes of controller state", e);
        }
    }

    private static void checkVersion(int version) {
        if (version < LEGACY_VERSION || version > VERSION) {
            throw new IllegalStateException("Controller state has format version " + version
                    + "; this build reads versions " + LEGACY_VERSION + " to " + VERSION);
        }
    }

    /** @param view has a genesis */
    public static int getPartitionCount(ViewUpdate view) {
        return view.getGenesis().getPartitionCount() + view.getAddedPartitionCount();
    }
}
