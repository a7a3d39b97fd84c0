package dev.tutti.simulator.fault;

import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.convergence.ConvergenceSettings;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.testkit.simulation.SimulatedNetwork;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
        /** The comparison of replicas' totals and watermarks. */
        ROUNDS,
        /** Pulls of every purpose, hints and clock reports. */
        TRANSFERS,
        /** Gossip, Paxos and admission. */
        CONTROL,
        /** The spreading of decided epochs. */
        METADATA;

        static Traffic of(Message message, String rpcMethod) {
            if (message.target().shard() == Endpoint.CONTROL_SHARD) {
                return rpcMethod.startsWith("metadata.") ? METADATA : CONTROL;
            }
            return switch (message.type()) {
                case FORWARD_REQUEST,
                        FORWARD_RESPONSE,
                        ORIGIN_REQUEST,
                        ORIGIN_RESPONSE,
                        REGISTRATION_REQUEST,
                        REGISTRATION_RESPONSE,
                        VOTE_REQUEST,
                        WRITE_REQUEST,
                        WRITE_RESPONSE -> WRITES;
                case READ_REQUEST, READ_RESPONSE -> READS;
                case RPC_REQUEST, RPC_RESPONSE -> rpcMethod.startsWith("round") ? ROUNDS : TRANSFERS;
                case CLOCK_REQUEST, CLOCK_RESPONSE, RELAYED -> TRANSFERS;
            };
        }
    }

    /** @param maxDelay zero to drop the messages */
    private record Rule(
            Traffic traffic, List<String> senders, List<String> targets, Duration minDelay, Duration maxDelay) {
        static Rule drop(Traffic traffic, List<String> senders, List<String> targets) {
            return new Rule(traffic, senders, targets, Duration.ZERO, Duration.ZERO);
        }

        boolean matches(Message message, Traffic messageTraffic) {
            return messageTraffic == traffic
                    && !message.isLocal()
                    && senders.contains(message.sender().address())
                    && targets.contains(message.target().address());
        }
    }

    private record Call(Endpoint caller, long id) {}

    private final SimulatedCluster cluster;
    private final SimulatedNetwork network;
    private final FaultTimer timer;
    private final RandomGenerator random;
    private final List<Rule> rules = new ArrayList<>();
    private final List<String> stalledAddresses = new ArrayList<>();
    private final Map<Call, String> methodsByCall = new HashMap<>();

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

    /** Keeps node from learning new epochs while it stays alive and coordinates, and loses some of its writes. */
    void withholdMetadata(SimulatedNode node) {
        List<String> addresses = List.of(node.getAddress());
        List<String> allAddresses = cluster.drawAddresses(1);
        applyRules(
                Rule.drop(Traffic.METADATA, addresses, allAddresses),
                Rule.drop(Traffic.METADATA, allAddresses, addresses),
                Rule.drop(Traffic.WRITES, addresses, cluster.drawAddresses(0.3)));
    }

    /** Keeps writes and repair from node, which stays alive and answers reads. */
    void withholdData(SimulatedNode node) {
        List<String> addresses = List.of(node.getAddress());
        List<String> allAddresses = cluster.drawAddresses(1);
        applyRules(
                Rule.drop(Traffic.WRITES, allAddresses, addresses), Rule.drop(Traffic.ROUNDS, addresses, allAddresses));
    }

    /**
     * Lets only read repairs spread the writes that node coordinates, until the run heals. The complete HLC times stand
     * still, and the other replicas import atoms below their pair watermarks.
     */
    void restrictToReadRepairs(SimulatedNode node) {
        List<String> addresses = List.of(node.getAddress());
        List<String> allAddresses = cluster.drawAddresses(1);
        applyUntilHealed(Rule.drop(Traffic.WRITES, addresses, allAddresses));
        applyUntilHealed(Rule.drop(Traffic.ROUNDS, addresses, allAddresses));
        applyUntilHealed(Rule.drop(Traffic.ROUNDS, allAddresses, addresses));
    }

    /**
     * Makes writes arrive around the closed timestamp of their HLC time until the run heals, so that some replicas
     * admit them and others refuse them.
     */
    void delayWritesToClosedTimestamp() {
        ConvergenceSettings settings = cluster.getLayout().settings().convergence();
        List<String> allAddresses = cluster.drawAddresses(1);
        Duration maxDelay = settings.sealMargin().plus(settings.tickInterval().multipliedBy(2));
        applyUntilHealed(
                new Rule(Traffic.WRITES, allAddresses, cluster.drawAddresses(0.8), settings.sealMargin(), maxDelay));
    }

    /** Makes writes reach replicas in different orders, and overwrite rows while a read repairs them. */
    void reorderWritesDuringReads() {
        List<String> allAddresses = cluster.drawAddresses(1);
        Duration timeout = cluster.getLayout().settings().request().timeout();
        applyUntilHealed(new Rule(Traffic.WRITES, allAddresses, allAddresses, Duration.ZERO, timeout));
        applyUntilHealed(new Rule(Traffic.READS, allAddresses, allAddresses, Duration.ZERO, timeout.dividedBy(8)));
    }

    /** Delays the pages of transfers into node by most of their timeout, until the run heals. */
    void delayTransfers(SimulatedNode node) {
        Duration timeout = getTransferTimeout();
        applyUntilHealed(new Rule(
                Traffic.TRANSFERS,
                cluster.drawAddresses(1),
                List.of(node.getAddress()),
                timeout.dividedBy(2),
                timeout));
    }

    /**
     * Makes node the only holder of the writes that it coordinates, and delays the pages that it serves by most of
     * their timeout. Its round requests are also repeated that late.
     *
     * @return the action that ends the fault; messages that are delayed by then stay so
     */
    Runnable stallPagesFrom(SimulatedNode node) {

        List<String> addresses = List.of(node.getAddress());
        List<String> allAddresses = cluster.drawAddresses(1);
        List<Rule> drops = List.of(
                Rule.drop(Traffic.WRITES, addresses, allAddresses), Rule.drop(Traffic.READS, addresses, allAddresses));
        LOGGER.info("stalling the pages of {}", node);
        stalledAddresses.add(node.getAddress());
        rules.addAll(drops);
        return () -> {
            stalledAddresses.remove(node.getAddress());
            drops.forEach(rules::remove);
        };
    }

    private Duration getTransferTimeout() {
        return cluster.getLayout().settings().convergence().transfer().timeout();
    }

    private void applyUntilHealed(Rule rule) {
        LOGGER.info("applying {}", rule);
        rules.add(rule);
        timer.runAtHeal(() -> rules.remove(rule));
    }

    private void addRule(Duration maxDelay) {
        Traffic traffic = Traffic.values()[random.nextInt(Traffic.values().length)];
        applyRules(new Rule(traffic, drawAddresses(), drawAddresses(), Duration.ZERO, maxDelay));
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

    /** A response does not name its method, so the method of each request is kept until its response passes. */
    private String findRpcMethod(Message message) {
        return switch (message.type()) {
            case RPC_REQUEST -> {
                String method = message.getRpcMethod();
                methodsByCall.put(new Call(message.sender(), message.getRpcCallId()), method);
                yield method;
            }
            case RPC_RESPONSE ->
                Objects.requireNonNullElse(
                        methodsByCall.remove(new Call(message.target(), message.getRpcCallId())), "");
            default -> "";
        };
    }

    private void deliverLater(Message message, Duration minDelay, Duration maxDelay) {
        long delayNanos = random.nextLong(minDelay.toNanos(), maxDelay.toNanos());
        cluster.getSimulation().schedule(delayNanos, () -> network.deliver(message));
    }

    private boolean intercept(Message message) {
        String rpcMethod = findRpcMethod(message);
        if (stalledAddresses.contains(message.sender().address())) {
            boolean isPage = message.type() == MessageType.RPC_RESPONSE && rpcMethod.equals("transfer.page");
            if (isPage || message.getRpcMethod().equals("round")) {
                deliverLater(message, getTransferTimeout().dividedBy(2), getTransferTimeout());
            }
            if (isPage || rpcMethod.startsWith("hints.")) {
                return true;
            }
        }
        Traffic traffic = Traffic.of(message, rpcMethod);
        for (Rule rule : rules) {
            if (rule.matches(message, traffic)) {
                if (rule.maxDelay().isPositive()) {
                    deliverLater(message, rule.minDelay(), rule.maxDelay());
                }
                return true;
            }
        }
        return false;
    }
}
