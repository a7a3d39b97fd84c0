package dev.tutti.cql.protocol;

/** Constants of protocol v4's frame: version, flags, stream id (2 bytes), opcode, body length (4 bytes), body. */
public final class Frame {

    public static final int HEADER_LENGTH = 9;
    public static final int FLAGS_OFFSET = 1;
    public static final int STREAM_OFFSET = 2;
    public static final int OPCODE_OFFSET = 4;
    public static final int LENGTH_OFFSET = 5;
    public static final int EVENT_STREAM_ID = -1;

    public static final int COMPRESSED_FLAG = 0x01;
    public static final int TRACING_FLAG = 0x02;
    public static final int CUSTOM_PAYLOAD_FLAG = 0x04;
    public static final int WARNING_FLAG = 0x08;

    public static final int ERROR = 0x00;
    public static final int STARTUP = 0x01;
    public static final int READY = 0x02;
    public static final int AUTHENTICATE = 0x03;
    public static final int OPTIONS = 0x05;
    public static final int SUPPORTED = 0x06;
    public static final int QUERY = 0x07;
    public static final int RESULT = 0x08;
    public static final int PREPARE = 0x09;
    public static final int EXECUTE = 0x0A;
    public static final int REGISTER = 0x0B;
    public static final int EVENT = 0x0C;
    public static final int BATCH = 0x0D;
    public static final int AUTH_RESPONSE = 0x0F;
    public static final int AUTH_SUCCESS = 0x10;

    private Frame() {}
}
