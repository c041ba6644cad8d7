package io.tidemark.api.cluster;

/**
 * The release of this build. Protocol Buffers ignores unknown fields, so a process of another protocol version would
 * misread messages without an error. Nodes and the commands that write segments therefore refuse one.
 */
public final class Release {
    public static final String VERSION = "0.7.0";
    /** Raise it when a message gains a field or changes its meaning. {@code SchemaVersionTest} asks for that decision. */
    public static final int PROTOCOL_VERSION = 3;
    /** Stands for the releases that send no protocol version. */
    public static final int NO_PROTOCOL_VERSION = 0;

    private Release() {}

    /** Returns the error message for a caller of another protocol version. */
    public static String describeMismatch(int callerProtocolVersion) {
        String callerRelease = callerProtocolVersion < PROTOCOL_VERSION ? "0.6.0 or earlier" : "a later one";
        return "The caller and the server run incompatible releases: the server has " + VERSION + ", and the caller "
                + callerRelease + "; run one release on all nodes and for all commands";
    }
}
