package dev.tutti.integration;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.datastax.oss.driver.api.core.ProtocolVersion;
import com.datastax.oss.driver.api.core.data.CqlDuration;
import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.driver.api.core.type.ListType;
import com.datastax.oss.driver.api.core.type.MapType;
import com.datastax.oss.driver.api.core.type.SetType;
import com.datastax.oss.driver.api.core.type.TupleType;
import com.datastax.oss.driver.api.core.type.UserDefinedType;
import com.datastax.oss.driver.api.core.type.codec.TypeCodecs;
import com.datastax.oss.protocol.internal.util.Bytes;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.types.Values;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates serialized values that the server accepts, with a bias to those that a driver's codecs cannot represent. */
final class RandomValues {
    private static final List<String> ASCII_FRAGMENTS = List.of(
            "a",
            " ",
            "'",
            "\"",
            "\\",
            "\\n",
            ",",
            ";",
            ":",
            "\n",
            "\r",
            "\r\n",
            "\t",
            "\0",
            "=",
            "+",
            "-",
            "@",
            "'+",
            "null",
            "NULL",
            "{",
            "}",
            "[",
            "]",
            "(",
            ")",
            "0x",
            "blobAsText(0x61)",
            "NULL/*absent*/");
    private static final List<String> TEXT_FRAGMENTS = Stream.concat(
                    ASCII_FRAGMENTS.stream(), Stream.of("é", "🎷", "\uFEFF", "\uFFFD", "\uFFFE", "\u0085", "\u2028"))
            .toList();

    /** The first bytes of zeros, extremes, infinities and NaNs. */
    private static final List<String> EDGE_PREFIXES = List.of("00", "80", "7f", "ff", "7f80", "7fc0", "7ff0", "7ff8");

    private final Random random;

    RandomValues(Random random) {
        this.random = random;
    }

    byte[] generateValue(DataType type) {
        return switch (type) {
            case ListType list -> generateCollection(List.of(list.getElementType()));
            case SetType set -> generateCollection(List.of(set.getElementType()));
            case MapType map -> generateCollection(List.of(map.getKeyType(), map.getValueType()));
            case TupleType tuple -> generateComponents(tuple.getComponentTypes());
            case UserDefinedType userType -> generateComponents(userType.getFieldTypes());
            default -> generateScalar(type.asCql(false, true));
        };
    }

    private byte[] generateCollection(List<DataType> itemTypes) {
        int entryCount = random.nextInt(4);
        var output = new ByteWriter().writeInt(entryCount);
        for (int index = 0; index < entryCount; index++) {
            itemTypes.forEach(type -> Wire.writeBytes(output, generateValue(type)));
        }
        return output.toByteArray();
    }

    private byte[] generateComponents(List<DataType> types) {
        var output = new ByteWriter();
        types.stream()
                .limit(random.nextInt(4) == 0 ? random.nextInt(types.size()) : types.size())
                .forEach(type -> Wire.writeBytes(output, random.nextInt(5) == 0 ? null : generateValue(type)));
        return output.toByteArray();
    }

    private byte[] generateScalar(String typeName) {
        if (!typeName.matches("date|time|smallint|tinyint|duration") && random.nextInt(8) == 0) {
            return new byte[0];
        }
        return switch (typeName) {
            case "ascii" -> generateText(ASCII_FRAGMENTS);
            case "text" -> generateText(TEXT_FRAGMENTS);
            case "boolean" -> new byte[] {(byte) random.nextInt(3)};
            case "tinyint" -> generateBytes(1);
            case "smallint" -> generateBytes(2);
            case "int", "float", "date" -> generateBytes(4);
            case "bigint", "double", "timestamp" -> generateBytes(8);
            case "time" ->
                random.nextBoolean()
                        ? generateBytes(8)
                        : Values.ofLong(random.nextLong(Duration.ofDays(1).toNanos()));
            case "blob", "varint" -> generateBytes(random.nextInt(1, 20));
            case "decimal" ->
                new ByteWriter()
                        .writeBytes(random.nextBoolean() ? generateBytes(4) : Values.ofInt(random.nextInt(-9, 30)))
                        .writeBytes(generateBytes(random.nextInt(1, 12)))
                        .toByteArray();
            case "uuid" -> generateBytes(16);
            case "timeuuid" -> Values.ofUuid((random.nextLong() & ~0xF000L) | 0x1000, random.nextLong());
            case "inet" ->
                random.nextInt(3) == 0
                        ? HexFormat.of().parseHex("00000000000000000000ffff0a00000" + random.nextInt(3))
                        : generateBytes(random.nextBoolean() ? 4 : 16);
            case "duration" -> generateDuration();
            default -> throw new IllegalArgumentException("no generator for typeName=" + typeName);
        };
    }

    private byte[] generateText(List<String> fragments) {
        return random.ints(random.nextInt(1, 5), 0, fragments.size())
                .mapToObj(fragments::get)
                .collect(Collectors.joining())
                .getBytes(UTF_8);
    }

    private byte[] generateBytes(int length) {
        var bytes = new byte[length];
        if (random.nextBoolean()) {
            random.nextBytes(bytes);
            return bytes;
        }
        String prefix = EDGE_PREFIXES.get(random.nextInt(EDGE_PREFIXES.size()));
        String hex = prefix + (random.nextBoolean() ? "00" : "ff").repeat(length);
        return HexFormat.of().parseHex(hex, 0, 2 * length);
    }

    private byte[] generateDuration() {
        int sign = random.nextBoolean() ? 1 : -1;
        CqlDuration duration = switch (random.nextInt(4)) {
            case 0 -> CqlDuration.newInstance(0, 0, 0);
            case 1 -> CqlDuration.newInstance(Integer.MIN_VALUE, Integer.MIN_VALUE, Long.MIN_VALUE);
            case 2 -> CqlDuration.newInstance(Integer.MAX_VALUE, Integer.MAX_VALUE, Long.MAX_VALUE);
            default ->
                CqlDuration.newInstance(
                        sign * random.nextInt(30), sign * random.nextInt(30), sign * random.nextLong(1L << 45));
        };
        return Bytes.getArray(TypeCodecs.DURATION.encode(duration, ProtocolVersion.V4));
    }
}
