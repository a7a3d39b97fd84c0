package dev.tutti.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.Rpc;
import dev.tutti.core.runtime.RpcMethod;
import dev.tutti.core.runtime.Transport;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SimulationTest {
    private static final RpcMethod<String, String> ECHO = new RpcMethod<>("echo", String.class, String.class);
    private static final long TIMEOUT_NANOS = Duration.ofSeconds(20).toNanos();

    private final Simulation simulation = new Simulation(1);
    private final Rpc client = startEchoServer(simulation.addMachine("client").startProcess());
    private final SimulatedMachine server = simulation.addMachine("server");

    @Test
    void defersMessagesDuringPause() {
        SimulatedProcess process = server.startProcess();
        startEchoServer(process);
        process.pause();
        CompletableFuture<String> response = callServer();
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(response).isNotDone();
        process.resume();
        assertThat(simulation.await(response)).isEqualTo("text");
    }

    @Test
    void reportsKilledPeerAndReconnectsAfterRestart() {
        startEchoServer(server.startProcess());
        server.killProcess();
        assertThatThrownBy(() -> simulation.await(callServer())).hasMessageContaining("lost its connection");
        assertThatThrownBy(() -> simulation.await(callServer())).hasMessageContaining("is unreachable");
        startEchoServer(server.startProcess());
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(simulation.await(callServer())).isEqualTo("text");
    }

    @Test
    void failsWhenTaskThrows() {
        server.startProcess().getLoop(0).execute(() -> {
            throw new IllegalStateException("expected");
        });
        assertThatThrownBy(() -> simulation.runFor(Duration.ofSeconds(1))).hasRootCauseMessage("expected");
    }

    @Test
    void deliversResponsesAboveMessageLimit() {
        var method = new RpcMethod<>("large", String.class, byte[].class);
        var expected = new byte[Transport.MAX_PAYLOAD_BYTES + 1];
        new Random(1).nextBytes(expected);
        startEchoServer(simulation.addMachine("large").startProcess())
                .register(method, (_, _) -> CompletableFuture.completedFuture(expected));

        for (int callIndex = 0; callIndex < 3; callIndex++) {
            byte[] response = simulation.await(client.call(new Endpoint("large", 0), method, "", TIMEOUT_NANOS));
            assertThat(Arrays.mismatch(response, expected)).isEqualTo(-1);
        }
    }

    private CompletableFuture<String> callServer() {
        return client.call(new Endpoint("server", 0), ECHO, "text", TIMEOUT_NANOS);
    }

    private static Rpc startEchoServer(SimulatedProcess process) {
        var rpc = new Rpc(process.getLoop(0), process.getTransport(0));
        rpc.register(ECHO, (_, request) -> CompletableFuture.completedFuture(request));
        return rpc;
    }
}
