package dev.tutti.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.server.api.RequestReport.SlowRequest;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SlowRequestsTest {
    @Test
    void keepsSlowestRecentRequestsBesideTheLatest() {
        List<SlowRequest> requests = LongStream.rangeClosed(0, 9)
                .mapToObj(minute -> new SlowRequest(60_000 * minute, "SELECT", 900 - minute, "OK", null, null))
                .toList();

        assertThat(SlowRequests.select(requests, Function.identity(), 3))
                .extracting(request -> request.timeMillis() / 60_000)
                .containsExactly(9L, 8L, 5L);
    }
}
