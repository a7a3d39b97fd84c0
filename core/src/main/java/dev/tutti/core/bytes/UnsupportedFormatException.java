package dev.tutti.core.bytes;

import java.io.IOException;
import java.nio.file.Path;

/** An intact file was written by another version. It is refused, never treated as damage. */
public final class UnsupportedFormatException extends IOException {
    private static final long serialVersionUID = 1;

    public UnsupportedFormatException(Path file, int formatVersion, int supportedVersion) {
        super(file + " has format version " + formatVersion + ", but this version of Tutti reads only "
                + supportedVersion);
    }

    /** @param property a name and its value */
    public UnsupportedFormatException(Path file, String property) {
        super(file + " has " + property + ", which only a later version of Tutti reads");
    }
}
