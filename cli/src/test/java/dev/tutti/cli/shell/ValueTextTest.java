package dev.tutti.cli.shell;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.driver.api.core.type.DataTypes;
import com.datastax.oss.driver.internal.core.type.UserDefinedTypeBuilder;
import dev.tutti.cql.types.CqlType;
import dev.tutti.cql.types.NativeType;
import dev.tutti.cql.types.Values;
import java.time.Instant;
import java.util.HexFormat;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ValueTextTest {
    @ParameterizedTest
    @CsvSource({
        "2024-02-29, 2024-02-29T00:00:00Z",
        "2024-02-29 13:05, 2024-02-29T13:05:00Z",
        "2024-02-29T13:05:01.5+01:00, 2024-02-29T12:05:01.500Z",
        "2024-02-29 13:05:01.000000+0000, 2024-02-29T13:05:01Z"
    })
    void readsIsoTimestampsAsUtcByDefault(String text, Instant expected) {
        assertThat(parseValue(DataTypes.TIMESTAMP, text)).isEqualTo(Values.ofLong(expected.toEpochMilli()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"01/02/2024", "45000", "2023-02-29", "2024-01-02 25:00"})
    void refusesAmbiguousOrImpossibleTimestamps(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> parseValue(DataTypes.TIMESTAMP, text))
                .withMessageContaining(text);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            timestamp | ['2024-02-29 12:00:00.123000+0000', '2024-07-01 08:00'] | ['2024-02-29T12:00:00.123Z','2024-07-01T08:00:00Z']
            timestamp | ['0001-01-01 00:00:00.000+0000']                         | ['0001-01-01T00:00:00Z']
            time      | [23:59:59.500000001, '01:02:03']                         | ['23:59:59.500000001','01:02:03']
            date      | [2024-02-29]                                             | ['2024-02-29']
            text      | [ 'it''s, [x]', '', 'null' ]                             | ['it''s, [x]','','null']
            double    | [1e-09, -Infinity]                                       | [1.0E-9,-Infinity]
            text      | []                                                       | []
            """)
    void readsAndWritesElementsLikeColumns(String elementType, String text, String expected) {
        assertRewritten(createListType(elementType), text, expected);
    }

    @Test
    void readsNestedLiteralsWithTheNullsAndFieldNamesOfCqlsh() {
        DataType track = new UserDefinedTypeBuilder("music", "track")
                .withField("\"Title\"", DataTypes.TEXT)
                .withField("tags", DataTypes.frozenSetOf(DataTypes.BOOLEAN))
                .build();

        assertRewritten(
                DataTypes.mapOf(DataTypes.TIME, DataTypes.tupleOf(DataTypes.INT, track, DataTypes.TEXT)),
                "{01:02:03.000000000: (, {Title: 'a', tags: {True}}, ), 02:00:00: (1, {tags: }, 'b')}",
                "{'01:02:03':(NULL,{\"Title\":'a',tags:{true}},NULL),'02:00:00':(1,{\"Title\":NULL,tags:NULL},'b')}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            date      | [2932897]
            timestamp | ['2024-07-01 08:00:00 EST']
            double    | [1.7976931349e+308]
            double    | [1, ]
            double    | [1] 2
            text      | [a]
            text      | ['a'
            """)
    void refusesMalformedOrAmbiguousElements(String elementType, String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> parseValue(createListType(elementType), text))
                .withMessageContaining(text);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            uuid      | 123e4567-e89b-42d3-a456-4266141
            uuid      | 123e45678-e89-42d3-a456-426614174000
            uuid      | 1-2-3-4-5
            timeuuid  | 123e4567-e89b-42d3-a456-426614174000
            inet      | 192.168.1
            inet      | 19216811
            inet      | fe80::1%1
            double    | 12d
            double    | 0x1p3
            double    | 1e-400
            float     | 1e-60
            float     | 1e60
            timestamp | 2024-02-29T12:00:00.123456Z
            date      | +999999999-01-01
            duration  | -
            duration  | 4294967297d
            blob      | 0xcaf
            int       | blobAsInt(0x01)
            int       | blobAsFloat(0x00000001)
            ascii     | é
            """)
    void refusesScalarsThatWouldBeStoredAsAnotherValue(String typeName, String text) {
        NativeType type = NativeType.findByName(typeName).orElseThrow();

        assertThatIllegalArgumentException()
                .isThrownBy(() -> ValueText.parseValue(type, text, CsvDialect.RFC4180))
                .withMessageContaining("'" + text + "' is not a valid " + typeName);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            duration | 000000                           | 0s                               | 0s
            inet     | 00000000000000000000ffff0a000001 | ::ffff:10.0.0.1                  | ::ffff:10.0.0.1
            int      | ''                               | blobAsInt(0x)                    | blobAsInt(0x)
            double   | 7ff8000000000000                 | NaN                              | NaN
            double   | 7ff8000000000001                 | blobAsDouble(0x7ff8000000000001) | NaN
            float    | 80000000                         | -0.0                             | -0.0
            """)
    void exportsTheStoredBytesAndDisplaysTheValue(String typeName, String hex, String exported, String displayed) {
        NativeType type = NativeType.findByName(typeName).orElseThrow();
        byte[] value = HexFormat.of().parseHex(hex);

        assertThat(ValueText.formatValue(type, value, true)).isEqualTo(exported);
        assertThat(ValueText.formatValue(type, value, false)).isEqualTo(displayed);
        assertThat(ValueText.parseValue(type, exported, CsvDialect.RFC4180)).isEqualTo(value);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            TUTTI  | (,{'car':})       | (0s,{'car':0s})
            TUTTI  | (NULL,NULL)       | (NULL,NULL)
            CQLSH  | (, {'car': })     | (0s,{'car':0s})
            CQLSH  | (1s, None)        | (1s,NULL)
            DSBULK | ["",{"car":""}]   | (0s,{'car':0s})
            """)
    void readsOmittedDurationsAndNullsAsTheirWriterMeantThem(CsvDialect dialect, String text, String expected) {
        CqlType type = ColumnTypes.convertType(
                DataTypes.tupleOf(DataTypes.DURATION, DataTypes.mapOf(DataTypes.TEXT, DataTypes.DURATION)));

        byte[] value = dialect.isDsbulk()
                ? new DsbulkValues(dialect).parseValue(type, text)
                : ValueText.parseValue(type, text, dialect);

        assertThat(ValueText.formatValue(type, value, true)).isEqualTo(expected);
    }

    @Test
    void formatsNullItemsOfACollectionTtl() {
        byte[] value = HexFormat.of().parseHex("00000002ffffffff00000004000003e1");

        assertThat(ValueText.formatValue(ColumnTypes.convertType(DataTypes.listOf(DataTypes.INT)), value, false))
                .isEqualTo("[NULL,993]");
    }

    private static byte[] parseValue(DataType type, String text) {
        return ValueText.parseValue(ColumnTypes.convertType(type), text, CsvDialect.RFC4180);
    }

    private static void assertRewritten(DataType type, String text, String expected) {
        byte[] value = parseValue(type, text);

        assertThat(ValueText.formatValue(ColumnTypes.convertType(type), value, true))
                .isEqualTo(expected);
        assertThat(parseValue(type, expected)).isEqualTo(value);
    }

    private static DataType createListType(String elementType) {
        return DataTypes.listOf(
                Stream.of(DataTypes.TIMESTAMP, DataTypes.TIME, DataTypes.DATE, DataTypes.TEXT, DataTypes.DOUBLE)
                        .filter(type -> type.asCql(false, true).equals(elementType))
                        .findFirst()
                        .orElseThrow());
    }

    @Property
    void escapedTextIsNoFormulaAndIsRestored(
            @ForAll @StringLength(max = 4) @Chars({'\'', '=', '+', '-', '@', '\t', 'a'}) String text) {
        String escaped = FormulaEscaping.escapeText(text);

        assertThat(escaped).doesNotMatch("[=+\\-@\t].*");
        assertThat(FormulaEscaping.unescapeText(escaped)).isEqualTo(text);
    }
}
