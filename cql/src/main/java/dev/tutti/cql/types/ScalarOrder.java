package dev.tutti.cql.types;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import java.math.BigInteger;

/** The ordered encodings of scalar values. All but {@link #BYTES} take only non-empty values. */
enum ScalarOrder {
    /** Unsigned lexicographic order. A zero byte becomes 00 FF, and 00 00 ends the value. */
    BYTES {
        @Override
        void encode(byte[] value, ByteWriter output) {
            int runStart = 0;
            for (int index = 0; index < value.length; index++) {
                if (value[index] == 0) {
                    output.writeBytes(value, runStart, index + 1 - runStart).writeByte(0xFF);
                    runStart = index + 1;
                }
            }
            output.writeBytes(value, runStart, value.length - runStart).writeShort(0);
        }

        @Override
        void decode(ByteReader input, int fixedLength, ByteWriter output) {
            byte[] array = input.array();
            while (true) {
                int runLength = 0;
                while (array[input.position() + runLength] != 0) {
                    runLength++;
                }
                output.writeBytes(array, input.skip(runLength), runLength);
                if (input.readUnsignedShort() == 0) {
                    return;
                }
                output.writeByte(0);
            }
        }
    },
    UNSIGNED {
        @Override
        void encode(byte[] value, ByteWriter output) {
            output.writeBytes(value);
        }
    },
    BOOLEAN {
        @Override
        void encode(byte[] value, ByteWriter output) {
            output.writeBoolean(value[0] != 0);
        }
    },
    /** Two's complement of fixed length, with the sign bit inverted. */
    SIGNED {
        @Override
        void encode(byte[] value, ByteWriter output) {
            output.writeByte(value[0] ^ Byte.MIN_VALUE).writeBytes(value, 1, value.length - 1);
        }

        @Override
        void decode(ByteReader input, int fixedLength, ByteWriter output) {
            switch (fixedLength) {
                case Long.BYTES -> output.writeLong(input.readLong() ^ Long.MIN_VALUE);
                case Integer.BYTES -> output.writeInt(input.readInt() ^ Integer.MIN_VALUE);
                case Short.BYTES -> output.writeShort(input.readUnsignedShort() ^ Short.MIN_VALUE);
                default -> output.writeByte(input.readUnsignedByte() ^ Byte.MIN_VALUE);
            }
        }
    },
    /** The order of {@link Double#compare}: negative zero precedes zero, and all NaNs are equal and greatest. */
    FLOATING_POINT {
        @Override
        void encode(byte[] value, ByteWriter output) {
            if (value.length == Float.BYTES) {
                int bits = Float.floatToIntBits(Float.intBitsToFloat(Bytes.getInt(value, 0)));
                output.writeInt(bits < 0 ? ~bits : bits ^ Integer.MIN_VALUE);
            } else {
                long bits = Double.doubleToLongBits(Double.longBitsToDouble(Bytes.getLong(value, 0)));
                output.writeLong(bits < 0 ? ~bits : bits ^ Long.MIN_VALUE);
            }
        }

        @Override
        void decode(ByteReader input, int fixedLength, ByteWriter output) {
            if (fixedLength == Float.BYTES) {
                int bits = input.readInt();
                output.writeInt(bits < 0 ? bits ^ Integer.MIN_VALUE : ~bits);
            } else {
                long bits = input.readLong();
                output.writeLong(bits < 0 ? bits ^ Long.MIN_VALUE : ~bits);
            }
        }
    },
    /** By version; then by time for version 1 and by bytes for the others; then by the unsigned low half. */
    UUID {
        @Override
        void encode(byte[] value, ByteWriter output) {
            long high = Bytes.getLong(value, 0);
            long versionFirst = TimeUuids.isTimeBased(high)
                    ? TimeUuids.toSortableBits(high)
                    : (high & 0xF000) << 48 | (high >>> 16) << 12 | (high & 0xFFF);
            output.writeLong(versionFirst).writeLong(Bytes.getLong(value, Long.BYTES));
        }

        @Override
        void decode(ByteReader input, int fixedLength, ByteWriter output) {
            long bits = input.readLong();
            long version = bits >>> 60;
            long high = version == 1
                    ? TimeUuids.fromSortableBits(bits)
                    : (bits >>> 12) << 16 | version << 12 | (bits & 0xFFF);
            output.writeLong(high).writeLong(input.readLong());
        }
    },
    /** By time, then by the low half as eight signed bytes. */
    TIME_UUID {
        @Override
        void encode(byte[] value, ByteWriter output) {
            output.writeLong(TimeUuids.toSortableBits(Bytes.getLong(value, 0)))
                    .writeLong(Bytes.getLong(value, Long.BYTES) ^ TimeUuids.SIGN_BITS);
        }

        @Override
        void decode(ByteReader input, int fixedLength, ByteWriter output) {
            output.writeLong(TimeUuids.fromSortableBits(input.readLong()))
                    .writeLong(input.readLong() ^ TimeUuids.SIGN_BITS);
        }
    },
    /** The length, negated for negative numbers, then the minimal two's complement. */
    VARINT {
        @Override
        void encode(byte[] value, ByteWriter output) {
            byte[] minimal = new BigInteger(value).toByteArray();
            output.writeInt((minimal[0] < 0 ? -minimal.length : minimal.length) ^ Integer.MIN_VALUE)
                    .writeBytes(minimal);
        }

        @Override
        void decode(ByteReader input, int fixedLength, ByteWriter output) {
            super.decode(input, Math.abs(input.readInt() ^ Integer.MIN_VALUE), output);
        }
    },
    DECIMAL {
        @Override
        void encode(byte[] value, ByteWriter output) {
            DecimalOrder.encode(value, output);
        }

        @Override
        void decode(ByteReader input, int fixedLength, ByteWriter output) {
            DecimalOrder.decode(input, output);
        }
    };

    abstract void encode(byte[] value, ByteWriter output);

    /** Reverses {@link #encode}; fixedLength is the length of the type's values, if they have one. */
    void decode(ByteReader input, int fixedLength, ByteWriter output) {
        output.writeBytes(input.array(), input.skip(fixedLength), fixedLength);
    }
}
