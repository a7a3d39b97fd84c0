package dev.tutti.replication.request.repeat;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.runtime.Endpoint;
import dev.tutti.replication.request.repeat.AttemptRegistry.AttemptId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class AttemptRegistryTest {
    private static final int CAPACITY = 16;

    @Test
    void findsEqualAttemptsAmongTheLatest() {
        var registry = new AttemptRegistry(CAPACITY);
        var random = new SplittableRandom(1);
        var entries = new ArrayList<Map.Entry<Long, AttemptId>>();
        for (int sequence = 0; sequence < 2_000; sequence++) {
            long fingerprint = random.nextLong(-20, 20);
            var attempt = new AttemptId(new Endpoint("10.0.0.1", 0), sequence);
            List<AttemptId> expected = entries.reversed().stream()
                    .limit(CAPACITY)
                    .filter(entry -> entry.getKey() == fingerprint)
                    .map(Map.Entry::getValue)
                    .toList();

            assertThat(registry.register(fingerprint, attempt, CAPACITY)).isEqualTo(expected);
            assertThat(registry.register(fingerprint, attempt, CAPACITY))
                    .as("after a duplicated message")
                    .isSubsetOf(expected);
            entries.add(Map.entry(fingerprint, attempt));
        }
    }
}
