package dev.tutti.cql.types;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.metadata.TypeMetadata;
import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OrderedEncodingTest {
    /** Each line lists values in the order in which Cassandra 5 sorts them. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            boolean  | BOOLEAN | false true
            tinyint  | INTEGER | -128 -1 0 127
            double   | FLOAT   | -Infinity -1e300 -1e-300 -0.0 0.0 1.5 Infinity NaN
            float    | FLOAT   | -Infinity -1.5 -0.0 0.0 1e-30 Infinity NaN
            blob     | HEX     | 0x 0x00 0x0000 0x0001 0x00ff 0x01 0xff 0xff00
            date     | STRING  | 0001-01-01 1969-12-31 1970-01-01 2030-01-01
            uuid     | UUID    | ffffffff-0000-1000-8000-000000000000 00000000-0001-1000-0000-000000000000 00000000-0001-1000-8000-000000000000 00000000-0000-4000-8000-000000000000 f0000000-0000-4000-8000-000000000000
            timeuuid | UUID    | ffffffff-0000-1000-8000-000000000000 00000000-0001-1000-8000-000000000080 00000000-0001-1000-8000-00000000007f 00000000-0001-1000-0000-000000000000
            """)
    void preservesCassandrasOrder(String typeName, Literal.Kind kind, String literals) {
        CqlType type = NativeType.findByName(typeName).orElseThrow();
        List<byte[]> values = Arrays.stream(literals.split(" "))
                .map(text -> new Literal(kind, text).toValue(type))
                .toList();

        for (int index = 1; index < values.size(); index++) {
            assertThat(compareEncodings(type, values.get(index - 1), values.get(index)))
                    .isNegative();
            assertThat(roundTrip(type, values.get(index))).isEqualTo(values.get(index));
        }
    }

    /** Stored keys have this form. */
    @Test
    void endsAUserDefinedValueAfterItsLastField() {
        var field = new TypeMetadata.Field("a", "tinyint");
        var type = new UserType(
                "ks",
                new TypeMetadata(1, "u", List.of(field, field, field), 1, 1),
                Collections.nCopies(3, NativeType.TINYINT),
                name -> name);
        byte[] value = HexFormat.of().parseHex("ffffffff" + "0000000105" + "ffffffff");

        assertThat(type.toOrderedBytes(value)).asHexString().isEqualTo("01" + "02" + "0185" + "00");
    }

    @Property
    void ordersVarintsNumerically(@ForAll BigInteger left, @ForAll BigInteger right) {
        assertThat(compareEncodings(NativeType.VARINT, left.toByteArray(), right.toByteArray()))
                .isEqualTo(left.compareTo(right));
        assertThat(roundTrip(NativeType.VARINT, left.toByteArray())).isEqualTo(left.toByteArray());
    }

    @Property
    void ordersDecimalsNumerically(@ForAll BigInteger leftDigits, @ForAll byte leftScale, @ForAll BigDecimal right) {
        var left = new BigDecimal(leftDigits, leftScale);

        assertThat(compareEncodings(NativeType.DECIMAL, Values.ofDecimal(left), Values.ofDecimal(right)))
                .isEqualTo(left.compareTo(right));
        byte[] decoded = roundTrip(NativeType.DECIMAL, Values.ofDecimal(left));
        assertThat(new BigDecimal(new BigInteger(decoded, 4, decoded.length - 4), Bytes.getInt(decoded, 0)))
                .isEqualByComparingTo(left);
    }

    @Property
    void ordersListsByElementsThenLength(@ForAll int[] left, @ForAll int[] right) {
        CollectionType type = CollectionType.listOf(NativeType.INT).freeze();
        byte[] leftValue = type.join(Arrays.stream(left).mapToObj(Values::ofInt).toList());
        byte[] rightValue =
                type.join(Arrays.stream(right).mapToObj(Values::ofInt).toList());

        assertThat(compareEncodings(type, leftValue, rightValue))
                .isEqualTo(Integer.signum(Arrays.compare(left, right)));
        assertThat(roundTrip(type, leftValue)).isEqualTo(leftValue);
    }

    @Property
    void roundTripsUuidsOfEveryVersion(@ForAll long highBits, @ForAll long lowBits) {
        byte[] value = Values.ofUuid(new UUID(highBits, lowBits));

        assertThat(roundTrip(NativeType.UUID, value)).isEqualTo(value);
    }

    /** Returns the sign of the comparison, and checks that neither encoding is a proper prefix of the other. */
    private static int compareEncodings(CqlType type, byte[] left, byte[] right) {
        byte[] leftKey = type.toOrderedBytes(left);
        byte[] rightKey = type.toOrderedBytes(right);
        assertThat(Arrays.mismatch(leftKey, rightKey)).isLessThan(Math.min(leftKey.length, rightKey.length));
        return Integer.signum(Arrays.compareUnsigned(leftKey, rightKey));
    }

    private static byte[] roundTrip(CqlType type, byte[] value) {
        var input = new ByteReader(type.toOrderedBytes(value));
        var output = new ByteWriter();
        type.decodeOrdered(input, output);
        assertThat(input.remaining()).isZero();
        return output.toByteArray();
    }
}
