package io.tidemark.text;

import com.ibm.icu.lang.UCharacter;
import java.io.IOException;

/**
 * The version of the character data behind the tokens. Another version splits and folds some texts differently. The data
 * is that of the bundled ICU library, never the JDK's.
 */
public record UnicodeVersion(int major, int minor) {
    public static final UnicodeVersion CURRENT = new UnicodeVersion(
            UCharacter.getUnicodeVersion().getMajor(),
            UCharacter.getUnicodeVersion().getMinor());

    /** That of stored tokens without a recorded version, which release 0.3.0 wrote. */
    public static final UnicodeVersion UNRECORDED = new UnicodeVersion(18, 0);

    /** Throws unless this process tokenizes queries as the documents of this version were tokenized. */
    public void checkCurrent() throws IOException {
        if (!equals(CURRENT)) {
            throw new IOException(
                    "A keyword index has tokens of Unicode " + this
                            + ", but the ICU library of this node has Unicode " + CURRENT
                            + "; run the release that wrote the index, or export with that release and import into a new cluster");
        }
    }

    @Override
    public String toString() {
        return major + "." + minor;
    }
}
