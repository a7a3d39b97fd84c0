package dev.tutti.cql;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.response.result.Prepared;
import dev.tutti.cql.types.Values;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonTest {
    private final TestNode node = new TestNode(TestNode.createSettings(1 << 20, 1 << 10, 100, 1 << 20, 1 << 24));
    private final TestClient client = node.connect();

    @BeforeEach
    void createTable() {
        client.run(
                "CREATE TYPE u (x int, \"Y\" text)",
                "CREATE TABLE t (k int PRIMARY KEY, v text, e set<int>, n varint)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            text                          | "a\\"\\n\uD83C\uDFB5"
            blob                          | "0xcafe"
            boolean                       | true
            decimal                       | 0.12345678901234567890120
            double                        | 1.0E300
            date                          | "2024-02-29"
            time                          | "01:02:03.400000000"
            timestamp                     | "2024-02-29 12:00:00.123Z"
            duration                      | "-1y2mo10d4h5ns"
            duration                      | ""
            inet                          | "10.0.0.1"
            uuid                          | "12345678-1234-3234-9234-123456789abc"
            map<int, frozen<list<text>>>  | {"1": ["a"], "2": []}
            map<frozen<set<text>>, int>   | {"[\\"a\\"]": 1}
            tuple<int, text>              | [1, null]
            frozen<u>                     | {"x": null, "\\"Y\\"": "y"}
            """)
    void returnsTheJsonThatWasInserted(String type, String json) {
        String row = "{\"k\": 1, \"v\": " + json + "}";
        client.run("CREATE TABLE r (k int PRIMARY KEY, v " + type + ")", "INSERT INTO r JSON '" + row + "'");
        assertThat(client.select("SELECT JSON * FROM r")).containsExactly("'" + row + "'");

        client.run("INSERT INTO r (k, v) VALUES (2, fromJson('" + json + "'))");
        assertThat(client.select("SELECT toJson(v) FROM r WHERE k = 2")).containsExactly("'" + json + "'");
    }

    @Test
    void treatsEmptyValuesLikeCassandra() {
        client.run(
                "CREATE TABLE empty_values (k int PRIMARY KEY, i int, t text, b boolean, v varint)",
                "INSERT INTO empty_values JSON '{\"k\": 1, \"i\": \"\", \"t\": \"\", \"b\": \"\"}'");

        assertThat(client.select("SELECT toJson(i), toJson(t), toJson(b) FROM empty_values"))
                .containsExactly("'null' '\"\"' 'false'");
        assertThat(client.getError("INSERT INTO empty_values JSON '{\"k\": 1, \"v\": \"\"}'"))
                .startsWith("INVALID");
    }

    @Test
    void deletesOmittedColumnsUnlessTheDefaultIsUnset() {
        client.run(
                "INSERT INTO t JSON '{\"K\": 1, \"v\": \"a\", \"e\": [2, 1]}'",
                "INSERT INTO t JSON '{\"k\": 1, \"n\": 5}' DEFAULT UNSET");
        assertThat(client.select("SELECT v, e, n FROM t")).containsExactly("'a' {1,2} 5");

        client.run("INSERT INTO t JSON '{\"k\": 1}'");
        assertThat(client.select("SELECT v, e, n FROM t")).containsExactly("null null null");
    }

    @Test
    void writesAColumnThatWasAddedAfterTheStatementWasPrepared() {
        Prepared insert = client.prepare("INSERT INTO t JSON ?");
        client.run("ALTER TABLE t ADD w int");

        client.call(TestClient.createExecute(insert, ByteBuffer.wrap(Values.ofText("{\"k\": 1, \"w\": 2}"))));

        assertThat(client.select("SELECT k, w FROM t")).containsExactly("1 2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"k": 1                     | Invalid JSON
            {"k": 1} 2                  | text follows
            [1]                         | Expected an object
            {"v": "a"}                  | null value
            {"k": 1, "other": 1}        | Undefined column
            {"k": 1.5}                  | Invalid JSON value for k
            {"k": 1, "v": 1}            | Expected a value of type text
            {"k": 1, "v": "\\ud83c"}    | Expected a value of type text
            {"k": 1, "e": [null]}       | null is not supported
            """)
    void refusesInvalidJsonAndWritesNothing(String json, String expectedMessage) {
        assertThat(client.getError("INSERT INTO t JSON '" + json + "'"))
                .startsWith("INVALID")
                .contains(expectedMessage);
        assertThat(node.data.getMutations()).isEmpty();
    }

    @Test
    void reportsAFunctionFailureForInvalidJsonInFromJson() {
        assertThat(client.getError("UPDATE t SET e = fromJson('[') WHERE k = 1"))
                .startsWith("FUNCTION_FAILURE");
    }

    @Test
    void boundsTheNestingAndTheSizeOfInput() {
        String insert = "INSERT INTO t JSON '{\"k\": 1, %s}'";

        assertThat(client.getError(insert.formatted("\"e\": " + "[".repeat(500_000))))
                .contains("Expected a value of type int");
        assertThat(client.getError(insert.formatted("\"n\": " + "1".repeat(10_001))))
                .contains("Number value length");
        assertThat(client.getError(insert.formatted("\"e\": [" + "1,".repeat(400_000) + "1]")))
                .contains("INVALID", "exceeds");
    }

    @Test
    void boundsTextThatDoublesWithEachNestedMapKey() {
        String type = "frozen<map<".repeat(15) + "text" + ", int>>".repeat(15);
        String value = "{".repeat(15) + "'" + "\"".repeat(1_000) + "'" + ": 1}".repeat(15);
        client.run(
                "CREATE TABLE r (k int PRIMARY KEY, v " + type + ")", "INSERT INTO r (k, v) VALUES (1, " + value + ")");

        assertThat(client.getError("SELECT JSON v FROM r"))
                .startsWith("INVALID")
                .contains("JSON text that the statement generates");
    }
}
