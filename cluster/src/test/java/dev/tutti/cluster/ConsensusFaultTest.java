package dev.tutti.cluster;

import static dev.tutti.cluster.TestMetadata.createKeyspace;
import static dev.tutti.cluster.TestMetadata.createTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tutti.cluster.TestCluster.Node;
import dev.tutti.cluster.change.ChangeFailedException;
import dev.tutti.cluster.change.ChangeFailedException.Reason;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.runtime.Futures;
import dev.tutti.testkit.simulation.NetworkConditions;
import dev.tutti.testkit.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Concurrent proposals and joins under random faults. {@code -Dtutti.seedCount=N} runs more seeds. */
class ConsensusFaultTest {
    private static final int STEP_COUNT = 100;

    @Test
    void decidesEachEpochOnceAndReportsOutcomesTruthfully() {
        LongStream.range(0, Long.getLong("tutti.seedCount", 60))
                .parallel()
                .forEach(seed -> assertThatCode(() -> new Scenario(seed).run())
                        .as("seed=%d", seed)
                        .doesNotThrowAnyException());
    }

    @Test
    void replaysSeedExactly() {
        assertThat(new Scenario(7).run()).isEqualTo(new Scenario(7).run());
    }

    private static final class Scenario {
        private final TestCluster cluster;
        private final RandomGenerator random;
        private final List<String> confirmedTables = new ArrayList<>();
        private final List<String> refusedTables = new ArrayList<>();
        private final List<Reason> rejections = new ArrayList<>();
        /** One node only, because a majority that loses its votes together cannot recover them. */
        private final Node rollbackNode;

        private SimulatedDisk.Image image;

        Scenario(long seed) {
            cluster = new TestCluster(seed, 3 + (int) (seed % 4), 4).startAll();
            random = cluster.simulation.createRandom();
            rollbackNode = pickNode();
            image = rollbackNode.machine.getDisk().createImage();
        }

        long run() {
            cluster.get(0).propose(createKeyspace("music", 3));
            cluster.simulation
                    .getNetwork()
                    .setConditions(new NetworkConditions(0.05, 0.05, 0.05, Duration.ofSeconds(3)));
            for (int step = 0; step < STEP_COUNT; step++) {
                proposeTable("table" + step);
                injectFault(pickNode());
                cluster.simulation.runFor(Duration.ofMillis(random.nextBoolean() ? 2 : random.nextInt(1500)));
            }
            cluster.simulation.getNetwork().heal();
            cluster.simulation.getNetwork().setConditions(NetworkConditions.RELIABLE);
            cluster.nodes.forEach(node -> node.machine.getDisk().clearFaults());
            cluster.nodes.forEach(Scenario::revive);
            cluster.waitUntilFormed(Duration.ofMinutes(1));
            cluster.runForSeconds(15);

            List<String> tables = pickNode().propose(createTable("music", "last")).getTables().stream()
                    .map(TableMetadata::name)
                    .toList();
            assertThat(tables).containsAll(confirmedTables).noneMatch(refusedTables::contains);
            assertThat(rejections).as("a change applied twice rejects itself").doesNotContain(Reason.ALREADY_EXISTS);
            return cluster.simulation.getTraceHash();
        }

        private void proposeTable(String name) {
            Node node = pickNode();
            if (node.isServing()) {
                var _ = node.getService().propose(createTable("music", name)).whenComplete((_, failure) -> {
                    Reason reason =
                            failure == null ? null : ((ChangeFailedException) Futures.unwrap(failure)).getReason();
                    if (reason == null) {
                        confirmedTables.add(name);
                    } else if (reason != Reason.OUTCOME_UNKNOWN) {
                        refusedTables.add(name);
                        rejections.add(reason);
                    }
                });
            }
        }

        private void injectFault(Node node) {
            revive(pickNode());
            if (!node.machine.isRunning()) {
                return;
            }
            switch (random.nextInt(24)) {
                case 0 -> node.machine.losePower();
                case 1 -> node.machine.losePowerAfter(random.nextInt(10));
                case 2 -> node.process.pause();
                case 3 -> cluster.isolate(List.of(node));
                case 4 ->
                    cluster.simulation
                            .getNetwork()
                            .block(node.getAddress(), pickOther(node).getAddress());
                case 5, 6, 7 -> cluster.simulation.getNetwork().heal();
                case 8 -> image = rollbackNode.machine.getDisk().createImage();
                case 9 -> rollBack();
                case 10 -> maybeAddNode();
                default -> {}
            }
        }

        private void rollBack() {
            if (rollbackNode.machine.isRunning()) {
                rollbackNode.machine.losePower();
            }
            rollbackNode.machine.getDisk().restore(image);
            rollbackNode.start();
        }

        private void maybeAddNode() {
            if (cluster.nodes.size() < 7) {
                cluster.addNode("rack" + random.nextInt(4)).start();
            }
        }

        private static void revive(Node node) {
            if (node.machine.isRunning()) {
                node.process.resume();
            } else {
                node.start();
            }
        }

        private Node pickNode() {
            return cluster.get(random.nextInt(cluster.nodes.size()));
        }

        private Node pickOther(Node node) {
            return cluster.select(other -> other != node).get(random.nextInt(cluster.nodes.size() - 1));
        }
    }
}
