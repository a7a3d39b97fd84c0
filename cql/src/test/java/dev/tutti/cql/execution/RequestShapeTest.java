package dev.tutti.cql.execution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.cql.protocol.Frame;
import dev.tutti.cql.protocol.Wire;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RequestShapeTest {
    @Test
    void ignoresConstants() {
        assertThat(Stream.of("1", "-250", "'it''s'", "0xcafe", "123e4567-e89b-12d3-a456-426614174000")
                        .map(constant -> computeQueryShape("SELECT v FROM t WHERE k = " + constant)))
                .containsOnly(computeQueryShape("SELECT v FROM t WHERE k = 0"));
    }

    @Test
    void distinguishesStatementsAndSizes() {
        assertThat(Stream.of(
                                "SELECT v FROM t1",
                                "SELECT v FROM t2",
                                "SELECT count(*) FROM t1",
                                "SELECT v FROM t1 WHERE k IN (1)",
                                "SELECT v FROM t1 WHERE k IN (" + "1,".repeat(500) + "1)")
                        .map(RequestShapeTest::computeQueryShape))
                .doesNotHaveDuplicates();
    }

    @Test
    void acceptsMalformedBodies() {
        var random = new Random(1);
        for (int index = 0; index < 3_000; index++) {
            var body = new byte[random.nextInt(16)];
            random.nextBytes(body);
            int opcode = new int[] {Frame.QUERY, Frame.EXECUTE, Frame.BATCH}[index % 3];
            assertThat(RequestShape.computeShape(opcode, new ByteReader(body), true))
                    .isNotIn(0, RequestShape.PREPARE);
        }
    }

    private static int computeQueryShape(String text) {
        var body = new ByteWriter();
        Wire.writeBytes(body, text.getBytes(UTF_8));
        return RequestShape.computeShape(
                Frame.QUERY, new ByteReader(body.writeShort(1).toByteArray()), true);
    }
}
