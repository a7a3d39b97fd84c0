package dev.tutti.simulator.fault;

import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.simulation.SimulatedNetwork;
import dev.tutti.core.simulation.SimulatedNetwork.Message;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drops or delays one kind of traffic while the others flow. That holds open the states in which most protocol bugs
 * show: replicas that differ, metadata that is stale, and writes that arrive late.
 */
final class SelectiveNetworkFaults {
    private static final Logger LOGGER = LoggerFactory.getLogger(SelectiveNetworkFaults.class);
    private static final int MAX_DELAY_MILLIS = 6_000;

    private enum Traffic {
        WRITES,
        READS,
        /** Rounds, transfers and hints. */
        BACKGROUND,
        /** Gossip, Paxos and admission. */
        CONTROL,
        /** The spreading of decided epochs. */
        METADATA;

        static Traffic of(Message message) {
            if (message.target().shard() == Endpoint.CONTROL_SHARD) {
                return message.getRpcMethod().startsWith("metadata.") ? METADATA : CONTROL;
            }
            return switch (message.type()) {
                case WRITE_REQUEST, WRITE_RESPONSE -> WRITES;
                case READ_REQUEST, READ_RESPONSE -> READS;
                case RPC_REQUEST, RPC_RESPONSE -> BACKGROUND;
            };
        }
    }

    /** @param maxDelay zero to drop the messages */
    private record Rule(Traffic traffic, List<String> senders, List<String> targets, Duration maxDelay) {
        boolean matches(Message message) {
            return Traffic.of(message) == traffic
                    && !message.isLocal()
                    && senders.contains(message.sender().address())
                    && targets.contains(message.target().address());
        }
    }

    private final SimulatedCluster cluster;
    private final SimulatedNetwork network;
    private final FaultTimer timer;
    private final RandomGenerator random;
    private final List<Rule> rules = new ArrayList<>();

    SelectiveNetworkFaults(SimulatedCluster cluster, FaultTimer timer) {
        this.cluster = cluster;
        this.timer = timer;
        network = cluster.getSimulation().getNetwork();
        random = cluster.getSimulation().createRandom();
        network.setDropFilter(this::intercept);
    }

    void dropTraffic() {
        addRule(Duration.ZERO);
    }

    void delayTraffic() {
        addRule(Duration.ofMillis(random.nextInt(1, MAX_DELAY_MILLIS)));
    }

    /** Keeps one node from learning new epochs while it stays alive and coordinates, and loses some of its writes. */
    void withholdMetadata() {
        cluster.drawNode(SimulatedNode::isServing).ifPresent(node -> {
            List<String> addresses = List.of(node.getAddress());
            List<String> allAddresses = cluster.drawAddresses(1);
            applyRules(
                    new Rule(Traffic.METADATA, addresses, allAddresses, Duration.ZERO),
                    new Rule(Traffic.METADATA, allAddresses, addresses, Duration.ZERO),
                    new Rule(Traffic.WRITES, addresses, cluster.drawAddresses(0.3), Duration.ZERO));
        });
    }

    private void addRule(Duration maxDelay) {
        Traffic traffic = Traffic.values()[random.nextInt(Traffic.values().length)];
        applyRules(new Rule(traffic, drawAddresses(), drawAddresses(), maxDelay));
    }

    private void applyRules(Rule... newRules) {
        List<Rule> appliedRules = List.of(newRules);
        LOGGER.info("applying {}", appliedRules);
        rules.addAll(appliedRules);
        timer.runLater(() -> {
            LOGGER.info("removing {}", appliedRules);
            appliedRules.forEach(rules::remove);
        });
    }

    private List<String> drawAddresses() {
        return cluster.drawAddresses(random.nextBoolean() ? 1 : 0.5);
    }

    private boolean intercept(Message message) {
        for (Rule rule : rules) {
            if (rule.matches(message)) {
                if (rule.maxDelay().isPositive()) {
                    cluster.getSimulation()
                            .schedule(random.nextLong(rule.maxDelay().toNanos()), () -> network.deliver(message));
                }
                return true;
            }
        }
        return false;
    }
}
