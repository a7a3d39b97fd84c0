package dev.tutti.cql;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FunctionTest {
    private final TestNode node = new TestNode();
    private final TestClient client = node.connect();

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            date   | toDate('2020-02-29 23:59:59')                        | '2020-02-29'
            date   | to_date(-1)                                          | '1969-12-31'
            date   | toDate(13814000-1dd2-11b2-8080-808080808080)         | '1970-01-01'
            date   | toDate(minTimeuuid('2020-02-29 12:00'))              | '2020-02-29'
            bigint | toUnixTimestamp(minTimeuuid(1234))                   | 1234
            bigint | to_unix_timestamp((date) '1970-01-02')               | 86400000
            bigint | toUnixTimestamp((timestamp) 5)                       | 5
            blob   | intAsBlob(258)                                       | 0x00000102
            blob   | text_as_blob('')                                     | 0x
            blob   | varcharAsBlob('a')                                   | 0x61
            bigint | blobAsBigint(0x0000000000000007)                     | 7
            text   | blob_as_text(textAsBlob('abc'))                      | 'abc'
            int    | blobAsInt(null)                                      | null
            """)
    void convertsValues(String type, String call, String expectedValue) {
        client.run(
                "CREATE TABLE t (k int PRIMARY KEY, v " + type + ")", "INSERT INTO t (k, v) VALUES (0, " + call + ")");

        assertThat(client.select("SELECT v, " + call + " FROM t")).containsExactly(expectedValue + " " + expectedValue);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            blobAsInt(0x01)    | not a valid int
            blobAsText(0xff)   | not a valid text
            intAsBlob(key)     | Cannot assign
            blobAsBlob(0x01)   | does not support the function
            toDate(key)        | takes one of
            currentDate(1)     | takes 0 arguments
            """)
    void refusesInvalidCalls(String call, String expectedMessage) {
        assertThat(client.getError("SELECT " + call + " FROM system.local")).contains(expectedMessage);
    }

    @Test
    void readsTheClockInEachExecution() {
        for (int count = 0; count < 2; count++) {
            long startMillis = getWallMillis();
            String[] values = client.select("SELECT toUnixTimestamp(currentTimestamp()), current_date(),"
                            + " blobAsBigint(timeAsBlob(currentTime())), toUnixTimestamp(currentTimeUUID())"
                            + " FROM system.local")
                    .getFirst()
                    .split(" ", -1);
            long millis = Long.parseLong(values[0]);
            var instant = Instant.ofEpochMilli(millis);

            assertThat(millis).isBetween(startMillis, getWallMillis());
            assertThat(values[1]).isEqualTo("'" + LocalDate.ofInstant(instant, ZoneOffset.UTC) + "'");
            assertThat(Long.parseLong(values[2]))
                    .isEqualTo(instant.atOffset(ZoneOffset.UTC).toLocalTime().toNanoOfDay());
            assertThat(Long.parseLong(values[3])).isEqualTo(millis);
            node.simulation.runFor(Duration.ofSeconds(5));
        }
    }

    private long getWallMillis() {
        return TimeUnit.MICROSECONDS.toMillis(node.loop.getClock().getWallMicros());
    }

    @ParameterizedTest
    @CsvSource({
        "minTimeuuid('0001-01-01')",
        "maxTimeuuid('9000-01-01')",
        "minTimeuuid(9223372036854775807)",
        "toDate(9223372036854775807)"
    })
    void refusesInstantThatItsResultCannotHold(String call) {
        client.run("CREATE TABLE t (k int PRIMARY KEY)", "INSERT INTO t (k) VALUES (0)");

        assertThat(client.getError("SELECT " + call + " FROM t"))
                .startsWith("INVALID")
                .contains("outside the range");
    }
}
