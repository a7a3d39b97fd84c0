package dev.tutti.cql.protocol;

/** The versions of the native protocol that the server speaks. */
public enum ProtocolVersion {
    V4(4);

    private final int number;

    ProtocolVersion(int number) {
        this.number = number;
    }

    /** Returns the first byte of a request frame. */
    public int getNumber() {
        return number;
    }

    /** Returns the entry of PROTOCOL_VERSIONS in a SUPPORTED response. */
    public String getName() {
        return number + "/v" + number;
    }

    /** Drivers match this text to retry with a lower version. */
    static String describeUnsupported(int requestedNumber) {
        ProtocolVersion[] versions = values();
        return "Invalid or unsupported protocol version (" + requestedNumber + "); the lowest supported version is "
                + versions[0].number + " and the greatest is " + versions[versions.length - 1].number;
    }
}
