package dev.tutti.replication.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.Rpc;
import dev.tutti.replication.verify.VerifyProtocol.DigestPage;
import dev.tutti.replication.verify.VerifyProtocol.DigestRequest;
import dev.tutti.replication.verify.VerifyProtocol.PartitionDigest;
import dev.tutti.testkit.simulation.SimulatedProcess;
import dev.tutti.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DigestPollingTest {
    private static final List<PartitionDigest> DIGESTS =
            List.of(new PartitionDigest(PartitionKey.of(1, new byte[1]), 7, 1));

    private final Simulation simulation = new Simulation(1);
    private final SimulatedProcess process = simulation.addMachine("10.0.0.1").startProcess();
    private final EventLoop loop = process.getLoop(0);
    private final Rpc rpc = new Rpc(loop, process.getTransport(0));
    private final CompletableFuture<DigestPage> scan = new CompletableFuture<>();
    private int scanCount;

    DigestPollingTest() {
        var polling = new DigestPolling(loop, _ -> {
            scanCount++;
            return scan;
        });
        rpc.register(VerifyProtocol.DIGEST, (_, request) -> polling.answerRequest(request));
    }

    @Test
    void waitsForOneScanThatOutlastsTheTimeout() {
        CompletableFuture<DigestPage> page = Futures.callOn(
                loop, () -> DigestPolling.fetchPage(loop, rpc, rpc.getLocalEndpoint(), createRequest(1L)));
        simulation.runFor(Duration.ofHours(1));
        loop.execute(() -> scan.complete(DigestPage.encode(DIGESTS, null)));

        assertThat(simulation.await(page).decodeDigests()).isEqualTo(DIGESTS);
        assertThat(scanCount).isOne();
    }

    private static DigestRequest createRequest(long scanId) {
        return new DigestRequest(1, new long[] {1}, null, Long.MAX_VALUE, 0, 0, List.of(), scanId);
    }
}
