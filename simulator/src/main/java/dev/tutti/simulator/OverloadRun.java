package dev.tutti.simulator;

import static dev.tutti.simulator.statement.FrontEnds.ADMINISTRATOR;

import dev.tutti.cluster.ClusterSettings;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.History;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.simulator.statement.FrontEnds;
import dev.tutti.simulator.statement.HeavyStatement;
import dev.tutti.simulator.statement.StatementLoad;
import dev.tutti.storage.StorageSettings;
import dev.tutti.testkit.simulation.Simulation;
import dev.tutti.testkit.simulation.WorkCosts;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Overloads nodes whose work takes time with a random kind of statement, and requires that a light client is served. */
final class OverloadRun {
    private static final Logger LOGGER = LoggerFactory.getLogger(OverloadRun.class);
    private static final Duration LIGHT_PERIOD = Duration.ofMillis(20);
    private static final Duration DRIVER_TIMEOUT = Duration.ofSeconds(2);

    /** Longer than the burst that the gate absorbs. */
    private static final Duration OVERLOAD_DURATION = Duration.ofSeconds(7);

    private static final int MIB = 1 << 20;

    private final Simulation simulation;
    private final RandomGenerator random;
    private final SimulatedCluster cluster;
    private final FrontEnds frontEnds;
    private int statementCount;

    OverloadRun(Simulation simulation, History history) {
        this.simulation = simulation;
        random = simulation.createRandom();
        cluster = new SimulatedCluster(
                simulation,
                Layouts.createFixedLayout(random.nextInt(3, 6), 3, 3_600, ClusterSettings.DEFAULT.probeInterval())
                        .withStorage(OverloadRun::createStorageSettings),
                history);
        frontEnds = new FrontEnds(cluster);
    }

    /** With the tiny limits of other runs, the replicas' logs would refuse writes long before the gate does. */
    private static StorageSettings createStorageSettings(int rangeCount) {
        StorageSettings tiny = StorageSettings.createTiny(rangeCount);
        return new StorageSettings(
                rangeCount,
                MIB,
                MIB,
                MIB,
                4 << 10,
                MIB,
                8 * MIB,
                5 * MIB,
                tiny.minSyncIntervalNanos(),
                0,
                Duration.ofSeconds(1).toNanos());
    }

    void run() {
        cluster.form();
        List<SimulatedNode> nodes = cluster.getNodes();
        SimulatedNode coordinator = nodes.getFirst();
        CqlClient lightClient = connect(coordinator, 1).getFirst();
        for (String text : HeavyStatement.listSetupStatements()) {
            CqlResponse response = simulation.await(lightClient.execute(ConsistencyLevel.QUORUM, text));
            if (!response.isSuccess()) {
                throw new AssertionError("a setup statement failed: " + response);
            }
        }
        boolean hasDownNode = random.nextInt(3) == 0;
        if (hasDownNode) {
            nodes.getLast().getMachine().killProcess();
            simulation.runFor(Duration.ofSeconds(1));
        }
        HeavyStatement statement = HeavyStatement.values()[random.nextInt(HeavyStatement.values().length)];
        // The connections of a class take turns, and the light client must need less than an equal share of them.
        int connectionCount = 1 << random.nextInt(statement.isInClassOfPointRequests() ? 5 : 9);
        int inFlightCount = Math.min(1_000, random.nextInt(512, 3_000) / connectionCount);
        var costs = new WorkCosts(random.nextLong(30_000, 70_000), statement.getByteNanos());
        String description = "%s, connectionCount=%d, inFlightCount=%d, nodeCount=%d, hasDownNode=%b, %s"
                .formatted(statement, connectionCount, inFlightCount, nodes.size(), hasDownNode, costs);
        LOGGER.info("{}", description);
        List<CqlClient> heavyClients = connect(coordinator, connectionCount);
        cluster.listNodes(SimulatedNode::isRunning)
                .forEach(node -> node.getProcess().setWorkCosts(costs));

        StatementLoad light = StatementLoad.startOpenLoop(
                simulation, lightClient, LIGHT_PERIOD, () -> HeavyStatement.createLightText(++statementCount));
        simulation.runFor(Duration.ofMillis(500));
        StatementLoad heavy = StatementLoad.startClosedLoop(
                simulation, heavyClients, inFlightCount, () -> statement.createText(++statementCount));
        int usefulCount = heavy.countSuccessesDuring(OVERLOAD_DURATION);
        light.stopAndWait();

        if (!light.getErrorCounts().isEmpty() || light.getMaxLatency().compareTo(DRIVER_TIMEOUT) >= 0) {
            throw new AssertionError("a light client starved beside %s: %s, maxLatency=%s, under %s"
                    .formatted(statement, light.getErrorCounts(), light.getMaxLatency(), description));
        }
        if (usefulCount == 0) {
            throw new AssertionError("no statement of the overload succeeded: " + description);
        }
    }

    private List<CqlClient> connect(SimulatedNode node, int count) {
        List<CqlClient> clients = IntStream.range(0, count)
                .mapToObj(_ -> frontEnds.connect(node, 0, ADMINISTRATOR))
                .toList();
        clients.forEach(client -> simulation.await(client.getLogin()));
        return clients;
    }
}
