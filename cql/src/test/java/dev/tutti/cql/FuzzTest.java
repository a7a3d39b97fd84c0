package dev.tutti.cql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.request.AuthResponse;
import com.datastax.oss.protocol.internal.request.Batch;
import com.datastax.oss.protocol.internal.request.Options;
import com.datastax.oss.protocol.internal.request.Prepare;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.Register;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.response.result.Prepared;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.cql.types.Values;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Mutates valid frames and statements. Each must get a well-formed answer other than ServerError, and leave nothing in
 * flight. Run longer with {@code -Dfuzz.iterations=N}, and differently with {@code -Dfuzz.seed=N}.
 */
@Timeout(value = 1, unit = TimeUnit.HOURS)
class FuzzTest {
    private static final int ITERATION_COUNT = Integer.getInteger("fuzz.iterations", 15_000);
    private static final String CREATE_TABLE =
            "CREATE TABLE IF NOT EXISTS ks.t (k int, a decimal, b tuple<text, varint>,"
                    + " s set<uuid> STATIC, m map<text, frozen<list<duration>>>, v timestamp, PRIMARY KEY (k, a, b))"
                    + " WITH CLUSTERING ORDER BY (a DESC, b ASC) AND comment = 'c'";
    private static final List<String> STATEMENTS = List.of(
            CREATE_TABLE,
            "CREATE KEYSPACE IF NOT EXISTS ks WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}",
            "INSERT INTO t (k, a, b, m, v) VALUES (1, -1.5e3, ('x', 12), {'a': [1h2m, P1D]}, '2020-01-01 10:00+0100') USING TTL 5 AND TIMESTAMP 7",
            "UPDATE t SET s = s + {uuid(), now()}, m['k'] = [], v = (timestamp) toTimestamp(now()) WHERE k IN (1, 2) AND (a, b) IN ((1, ('', null)), (2, ('y', 0)))",
            "DELETE m['k'], v FROM t USING TIMESTAMP 9 WHERE k = 1 AND a = 1 AND b = ('', 1) IF EXISTS",
            "BEGIN UNLOGGED BATCH DELETE FROM t WHERE k = 1 AND a > 2; UPDATE t SET s -= {} WHERE k = 3 APPLY BATCH",
            "SELECT k, writetime(m) AS w, ttl(v), token(k), count(*), minTimeuuid(v), (blob) 0xff FROM ks.t WHERE k = 1 AND (a, b) >= (0, ('a', 1)) ORDER BY a ASC LIMIT 3 ALLOW FILTERING",
            "SELECT DISTINCT k, s FROM \"t\" WHERE token(k) > token(1) AND token(k) <= 5 /* c */ LIMIT :n",
            "SELECT * FROM t WHERE k IN (1, 2) ORDER BY a DESC, b PER PARTITION LIMIT 2",
            "SELECT JSON k, max(a), avg(a), cast(sum(a) AS text), toJson(b), m['a'], m['a'..] FROM t GROUP BY k, a LIMIT 2",
            "INSERT INTO t JSON '{\"k\": 1, \"a\": 1.5, \"b\": [\"x\", 1], \"m\": {\"a\": [\"1h\"]}}' DEFAULT UNSET",
            "UPDATE t SET s = fromJson('[]') WHERE k = (int)(int) 1",
            "SELECT * FROM system.peers WHERE peer = '::1'",
            "ALTER TABLE t ADD IF NOT EXISTS (x inet, y time STATIC)",
            "ALTER TABLE IF EXISTS t DROP IF EXISTS (x, y)",
            "CREATE TYPE IF NOT EXISTS ks.u (a int, b set<text>)",
            "ALTER TYPE IF EXISTS u ADD IF NOT EXISTS c frozen<tuple<decimal>>",
            "ALTER TYPE u RENAME IF EXISTS a TO b AND b TO a",
            "DROP TYPE IF EXISTS u",
            "CREATE TABLE IF NOT EXISTS w (k int, c frozen<u>, e set<frozen<ks.u>>, PRIMARY KEY (k, c))",
            "INSERT INTO w (k, c, e) VALUES (1, {a: null}, {(frozen<u>) {b: null}, (1, {'x'})})",
            "SELECT c.a, e FROM w WHERE k = 1 AND c >= {a: null}",
            "DESCRIBE ONLY KEYSPACE ks",
            "DESC TABLE ks.t WITH INTERNALS",
            "CREATE ROLE IF NOT EXISTS 'r' WITH PASSWORD = $$p$$ AND LOGIN = true",
            "GRANT SELECT, MODIFY ON KEYSPACE ks TO r",
            "LIST ALL PERMISSIONS ON ALL KEYSPACES OF r",
            "CREATE INDEX ON t (v)");
    private static final Pattern TOKEN = Pattern.compile("'[^']*'|[\\w.$]+|[<>+-]=|\\S");

    private final SplittableRandom random = new SplittableRandom(Long.getLong("fuzz.seed", 1));
    private final TestNode node = new TestNode();

    @Test
    void answersMutatedStatements() {
        List<List<String>> corpus = STATEMENTS.stream()
                .map(text -> TOKEN.matcher(text)
                        .results()
                        .map(match -> match.group())
                        .toList())
                .toList();
        TestClient client = node.connect();
        client.run(CREATE_TABLE);
        for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
            var tokens = new ArrayList<>(pick(corpus));
            for (int count = random.nextInt(3); count >= 0; count--) {
                mutateTokens(tokens, pick(corpus));
            }
            String text = String.join(" ", tokens);

            client.call(random.nextInt(4) == 0 ? new Prepare(text) : new Query(text));

            checkOutcome(text);
            if (node.cluster.getMetadata().getTable("ks", "t") == null) {
                client.run(STATEMENTS.get(1), CREATE_TABLE);
            }
        }
    }

    /** Each text would take hours if lexing, parsing or compiling it were quadratic. */
    @ParameterizedTest
    @ValueSource(strings = {"/* ", "1", "p1", "1h", "''", "$", "(", "a<", "k,", "-", "-p1", "k = 1 AND "})
    void answersLongRepetitions(String fragment) {
        TestClient client = node.connect();
        client.run(CREATE_TABLE);

        for (String prefix : List.of("SELECT ", "DELETE FROM t WHERE ")) {
            assertThat(client.getError(prefix + fragment.repeat(1_000_000))).matches("(?s)(SYNTAX_ERROR|INVALID).*");
        }
    }

    private void mutateTokens(List<String> tokens, List<String> donor) {
        int index = random.nextInt(tokens.size());
        int donorIndex = random.nextInt(donor.size());
        switch (random.nextInt(5)) {
            case 0 -> tokens.set(index, "");
            case 1 -> tokens.set(index, donor.get(donorIndex));
            case 2 -> tokens.addAll(index, donor.subList(donorIndex, Math.min(donor.size(), donorIndex + 4)));
            case 3 ->
                tokens.set(index, pick(List.of("?", "null", "''", "-0", "1e2147483647", "9".repeat(30), "0x", "NaN")));
            default -> tokens.set(index, new String(mutateBytes(Values.ofText(tokens.get(index) + " "), 0), UTF_8));
        }
    }

    @Test
    void answersMutatedFrames() {
        TestClient setup = node.connect();
        setup.run(CREATE_TABLE, STATEMENTS.get(2).replace("USING TTL 5 AND", "USING"), STATEMENTS.get(3));
        List<Message> corpus = createRequests(setup);
        for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
            TestClient client = node.open();
            if (random.nextInt(10) > 0) {
                client.call(new Startup("lz4"));
                client.enableCompression();
            }
            // Most mutations spare the header, so that they reach the body's decoders.
            int firstOffset = random.nextInt(5) == 0 ? 0 : 9;
            TestClient encoder = random.nextInt(4) == 0 ? client : setup;
            byte[] frame = mutateBytes(encoder.encode(1, pick(corpus)), firstOffset);

            client.send(frame);
            List<Message> responses = client.receiveAll();

            assertThat(firstOffset == 0 || responses.size() == 1)
                    .as("one answer to an intact header")
                    .isTrue();
            checkOutcome(HexFormat.of().formatHex(frame));
            client.getConnection().close();
        }
        assertThat(setup.select("SELECT key FROM system.local")).hasSize(1);
    }

    private List<Message> createRequests(TestClient client) {
        Prepared insert = client.prepare("INSERT INTO ks.t (k, a, b, s, m) VALUES (?, ?, ?, ?, ?) USING TTL ?");
        List<ByteBuffer> values = Stream.of(
                        "00000001",
                        "0000000217",
                        "0000000161000000020100",
                        "0000000100000010" + "11".repeat(16),
                        "0000000100000001610000000b0000000100000003020406",
                        "00000100")
                .map(hex -> ByteBuffer.wrap(HexFormat.of().parseHex(hex)))
                .toList();
        Prepared select = client.prepare("SELECT * FROM ks.t WHERE k IN ? AND (a, b) > ?");
        ByteBuffer pagingState =
                client.selectPage("SELECT * FROM ks.t", 1, null).getMetadata().pagingState;
        return List.of(
                TestClient.createExecute(insert, values.toArray(ByteBuffer[]::new)),
                TestClient.createExecute(
                        select,
                        ByteBuffer.wrap(HexFormat.of().parseHex("000000010000000400000001")),
                        ByteBuffer.wrap(HexFormat.of().parseHex("000000050000000001000000050000000161"))),
                new Batch(
                        (byte) 1,
                        List.of(insert.preparedQueryId, "DELETE FROM ks.t WHERE k = ?"),
                        List.of(values, values.subList(0, 1)),
                        TestClient.QUORUM,
                        ProtocolConstants.ConsistencyLevel.LOCAL_SERIAL,
                        5,
                        null,
                        Integer.MIN_VALUE),
                new Query("SELECT * FROM ks.t", TestClient.createOptions(TestClient.QUORUM, List.of(), 1, pagingState)),
                new Prepare("SELECT * FROM ks.t WHERE k = ?"),
                new Register(List.of("SCHEMA_CHANGE")),
                new AuthResponse(ByteBuffer.wrap(Values.ofText("\0a\0b"))),
                new Startup("lz4"),
                Options.INSTANCE);
    }

    private byte[] mutateBytes(byte[] bytes, int firstOffset) {
        for (int count = random.nextInt(3); count >= 0 && firstOffset < bytes.length; count--) {
            int index = random.nextInt(firstOffset, bytes.length);
            switch (random.nextInt(3)) {
                case 0 -> bytes[index] = (byte) random.nextInt();
                case 1 -> bytes[index] ^= (byte) (1 << random.nextInt(Byte.SIZE));
                default ->
                    Arrays.fill(
                            bytes,
                            index,
                            Math.min(bytes.length, index + Integer.BYTES),
                            pick(List.of((byte) 0, (byte) -1, Byte.MAX_VALUE)));
            }
        }
        return bytes;
    }

    private void checkOutcome(String input) {
        assertThat(node.observations).as(input).noneMatch(line -> line.contains(ErrorCode.SERVER_ERROR.name()));
        assertThat(node.service.getInFlightCount()).as(input).isZero();
        node.observations.clear();
        node.data.getMutations().clear();
    }

    private <T> T pick(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }
}
