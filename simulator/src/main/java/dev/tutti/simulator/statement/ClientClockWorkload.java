package dev.tutti.simulator.statement;

import static dev.tutti.simulator.cluster.SimulatedCluster.KEYSPACE;

import dev.tutti.cql.CqlSettings;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes through random nodes as clients whose clocks are right, or wrong by up to a day in either direction. It checks
 * that no timestamp outside the limits is acknowledged, that no client within them is blamed, and that a write that is
 * refused for its clock never appears. The limits are relative to the coordinator's clock, so its error is allowed for.
 */
public final class ClientClockWorkload {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClientClockWorkload.class);
    private static final String TABLE = KEYSPACE + ".client_clocks";
    private static final long MEAN_INTERVAL_NANOS = 60_000_000;
    private static final long MAX_LEAD_MICROS = TimeUnit.MICROSECONDS.convert(CqlSettings.DEFAULTS.maxTimestampLead());
    private static final long MAX_LAG_MICROS = TimeUnit.MICROSECONDS.convert(CqlSettings.DEFAULTS.maxTimestampLag());
    private static final long MAX_CLOCK_ERROR_MICROS = TimeUnit.DAYS.toMicros(1);

    /** A node need not notice a pause below this, and so counts the request's wait as the client's lag. */
    private static final long MAX_QUEUE_DELAY_MICROS = TimeUnit.SECONDS.toMicros(1);

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final FrontEnds frontEnds;
    private final Map<SimulatedNode, CqlClient> clients = new HashMap<>();
    private final List<Integer> refusedKeys = new ArrayList<>();
    private int nextKey;
    private boolean hasTable;
    private boolean isRunning;

    public ClientClockWorkload(SimulatedCluster cluster) {
        this.cluster = cluster;
        random = cluster.getSimulation().createRandom();
        frontEnds = new FrontEnds(cluster);
    }

    public void start() {
        isRunning = true;
        scheduleStatement();
    }

    public void stop() {
        isRunning = false;
    }

    private void scheduleStatement() {
        cluster.getSimulation().schedule((long) (random.nextExponential() * MEAN_INTERVAL_NANOS), () -> {
            if (isRunning) {
                cluster.drawNode(SimulatedNode::isServing).ifPresent(this::sendStatement);
                scheduleStatement();
            }
        });
    }

    private void sendStatement(SimulatedNode node) {
        CqlClient client = clients.computeIfAbsent(
                node, _ -> frontEnds.connect(node, random.nextInt(node.getShardCount()), FrontEnds.ADMINISTRATOR));
        ConsistencyLevel consistency = random.nextBoolean() ? ConsistencyLevel.QUORUM : ConsistencyLevel.ONE;
        // A statement that waits for its login would be late through no fault of the node.
        if (!client.getLogin().isDone() || !client.getLogin().resultNow().isSuccess()) {
            handleResponse(node, client, client.getLogin(), _ -> {});
        } else if (!hasTable) {
            String text = "CREATE TABLE IF NOT EXISTS " + TABLE + " (key int PRIMARY KEY) WITH gc_grace_seconds = "
                    + cluster.getLayout().graceSeconds();
            handleResponse(
                    node,
                    client,
                    client.execute(ConsistencyLevel.QUORUM, text),
                    response -> hasTable |= response.isSuccess());
        } else if (!refusedKeys.isEmpty() && random.nextInt(4) == 0) {
            readRefusedKey(node, client, consistency);
        } else {
            sendWrite(node, client, consistency);
        }
    }

    private void readRefusedKey(SimulatedNode node, CqlClient client, ConsistencyLevel consistency) {
        int key = refusedKeys.get(random.nextInt(refusedKeys.size()));
        handleResponse(
                node,
                client,
                client.execute(consistency, "SELECT key FROM " + TABLE + " WHERE key = " + key),
                response -> {
                    if (!response.values().isEmpty()) {
                        throw new AssertionError("a write that was refused for its clock appeared: key=" + key);
                    }
                });
    }

    private void sendWrite(SimulatedNode node, CqlClient client, ConsistencyLevel consistency) {
        int key = nextKey++;
        long sendMicros = cluster.getTrueWallMicros();
        long errorMicros = drawClockErrorMicros();
        long timestamp = sendMicros + errorMicros;
        // A device's time may reach USING TIMESTAMP through a client whose own clock is right.
        boolean isClientClockWrong = errorMicros < 0 || random.nextInt(3) > 0;
        // The clause is never backdated, so that the grace period does not refuse in place of the limit on the lag.
        String using =
                isClientClockWrong && random.nextBoolean() ? "" : " USING TIMESTAMP " + Math.max(timestamp, sendMicros);
        String text = "INSERT INTO " + TABLE + " (key) VALUES (" + key + ")" + using;
        long nodeErrorAtSendMicros = getClockErrorMicros(node);
        LOGGER.debug("a client with errorMicros={} sends {} to {} at {}", errorMicros, text, node, consistency);
        var outcome = client.execute(consistency, text, isClientClockWrong ? timestamp : sendMicros);
        handleResponse(node, client, outcome, response -> {
            long nodeErrorMicros = Math.max(nodeErrorAtSendMicros, getClockErrorMicros(node));
            String context = ": key=" + key + " errorMicros=" + errorMicros + " at " + node + " got " + response;
            if (response.isSuccess()
                    && (timestamp > cluster.getTrueWallMicros() + MAX_LEAD_MICROS + nodeErrorMicros
                            || errorMicros < -MAX_LAG_MICROS - nodeErrorMicros)) {
                throw new AssertionError("a wrong client clock was accepted" + context);
            }
            if (!response.message().contains("cql.max_timestamp_")) {
                return;
            }
            refusedKeys.add(key);
            // The node's error is no excuse: it must not blame a client while its own clock may be the wrong one.
            long marginMicros = Math.min(nodeErrorMicros, MAX_LEAD_MICROS - 1);
            if (response.error() == ErrorCode.INVALID
                    && errorMicros + marginMicros < MAX_LEAD_MICROS
                    && errorMicros - marginMicros > MAX_QUEUE_DELAY_MICROS - MAX_LAG_MICROS) {
                throw new AssertionError("a right client clock was blamed" + context);
            }
        });
    }

    /** Returns 0, an error near the limits, or one far beyond them. */
    private long drawClockErrorMicros() {
        return switch (random.nextInt(4)) {
            case 0 -> random.nextLong(-2 * MAX_LAG_MICROS, 2 * MAX_LEAD_MICROS);
            case 1 ->
                (random.nextBoolean() ? 1 : -1)
                        * (long) (MAX_LEAD_MICROS
                                * Math.pow((double) MAX_CLOCK_ERROR_MICROS / MAX_LEAD_MICROS, random.nextDouble()));
            default -> 0;
        };
    }

    private static long getClockErrorMicros(SimulatedNode node) {
        return Math.abs(node.getMachine().getClock().getOffsetMicros());
    }

    /** A connection is used until a statement fails for another cause than its clock. */
    private void handleResponse(
            SimulatedNode node, CqlClient client, CompletableFuture<CqlResponse> outcome, Consumer<CqlResponse> check) {
        // A failed check must end the simulation, not a future.
        var _ = outcome.thenAccept(response -> cluster.getSimulation().schedule(0, () -> {
            LOGGER.debug("{} answered {}", node, response);
            if (!response.isSuccess() && response.error() != ErrorCode.INVALID) {
                clients.remove(node, client);
            }
            check.accept(response);
        }));
    }
}
