package dev.tutti.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.admission.RemovalGuard.HeldRanges;
import dev.tutti.cluster.admission.SeedClient;
import dev.tutti.cluster.change.ChangeFailedException;
import dev.tutti.cluster.change.MetadataChange;
import dev.tutti.cluster.marker.DiskMarker;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.bytes.Cbor;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.Rpc;
import dev.tutti.testkit.simulation.SimulatedMachine;
import dev.tutti.testkit.simulation.SimulatedProcess;
import dev.tutti.testkit.simulation.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Simulated members without data. Fails the test if two of them ever publish different content for one epoch. */
final class TestCluster {
    static final Path DIRECTORY = Path.of("/data/cluster");
    private static final Path MARKER_FILE = Path.of("/memory/marker");
    private static final int SEED_COUNT = 3;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    final class Node implements StartupListener {
        final SimulatedMachine machine;
        String rack;
        int protocolVersion = ClusterSettings.DEFAULT.maxProtocolVersion();
        boolean trustsTimedDiskProofs;
        boolean hasMarker;
        OperatorConfirmations confirmations = new OperatorConfirmations(true, false);
        SimulatedProcess process;
        CompletableFuture<ClusterService> startup = new CompletableFuture<>();
        ClusterMember relocatingMember;
        SeedClient seedClient;

        private Node(String address, String rack) {
            machine = simulation.addMachine(address);
            this.rack = rack;
        }

        Node start() {
            return start(getSeeds(), null);
        }

        Node start(List<String> seeds, String replacedAddress) {
            process = machine.startProcess();
            EventLoop loop = process.getLoop(Endpoint.CONTROL_SHARD);
            var rpc = new Rpc(loop, process.getTransport(Endpoint.CONTROL_SHARD));
            Duration second = Duration.ofSeconds(1);
            var nodeSettings = new ClusterSettings(
                    "test",
                    "dc1",
                    rack,
                    seeds,
                    replacedAddress,
                    rangeCount,
                    30,
                    second,
                    second,
                    protocolVersion,
                    trustsTimedDiskProofs,
                    autoFound,
                    confirmations);
            var fileSystem = process.getFileSystem();
            startup = Futures.callOn(
                            loop,
                            () -> ClusterMember.start(
                                    loop, rpc, fileSystem, DIRECTORY, openMarker(), nodeSettings, 2, this))
                    .thenApply(service -> {
                        recordEpoch(service.getMetadata());
                        service.addMetadataListener(TestCluster.this::recordEpoch);
                        service.setLocalStatus(NodeStatus.SERVING);
                        service.setHeldRangeSource(
                                () -> CompletableFuture.completedFuture(listAllRanges(service.getMetadata())));
                        return service;
                    });
            return this;
        }

        private DiskMarker openMarker() {
            try {
                FileSystem memory = machine.getMemoryDisk().mount();
                memory.createDirectories(MARKER_FILE.getParent());
                return hasMarker
                        ? DiskMarker.open(memory, MARKER_FILE, machine.getKernelBootId())
                        : DiskMarker.createVolatile();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public void handleRelocation(ClusterMember member) {
            relocatingMember = member;
        }

        @Override
        public void handleSeedWait(SeedClient newSeedClient) {
            seedClient = newSeedClient;
        }

        boolean isServing() {
            return machine.isRunning() && startup.state() == CompletableFuture.State.SUCCESS;
        }

        ClusterService getService() {
            return startup.isDone() ? startup.join() : simulation.await(startup);
        }

        ClusterMetadata getMetadata() {
            return getService().getMetadata();
        }

        int getId() {
            return getService().getLocalNodeId();
        }

        String getAddress() {
            return machine.getAddress();
        }

        ClusterMetadata propose(MetadataChange change) {
            return simulation.await(getService().propose(change));
        }

        ChangeFailedException.Reason getFailureReason(MetadataChange change) {
            Throwable failure = waitForFailure(getService().propose(change));
            assertThat(failure).isInstanceOf(ChangeFailedException.class);
            return ((ChangeFailedException) failure).getReason();
        }
    }

    final Simulation simulation;
    final List<Node> nodes = new ArrayList<>();
    boolean autoFound = true;
    private final int rangeCount;
    private final Map<String, Long> hashesByEpoch = new HashMap<>();

    /** Creates the machines, which cycle through three racks, without starting them. */
    TestCluster(long seed, int nodeCount, int rangeCount) {
        simulation = new Simulation(seed);
        this.rangeCount = rangeCount;
        for (int index = 0; index < nodeCount; index++) {
            addNode("rack" + index % 3);
        }
    }

    static TestCluster start(int nodeCount) {
        return new TestCluster(1, nodeCount, 16).startAll();
    }

    TestCluster startAll() {
        nodes.forEach(Node::start);
        waitUntilFormed(Duration.ofMinutes(3));
        return this;
    }

    Node addNode(String rack) {
        var node = new Node("10.0." + (nodes.size() + 1) / 256 + "." + (nodes.size() + 1) % 256, rack);
        nodes.add(node);
        return node;
    }

    Node get(int index) {
        return nodes.get(index);
    }

    List<Node> select(Predicate<Node> predicate) {
        return nodes.stream().filter(predicate).toList();
    }

    List<Node> getAcceptors(Node observer) {
        return select(node -> observer.getMetadata().getAcceptorIds().contains(node.getId()));
    }

    List<String> getSeeds() {
        return getAddresses(nodes.subList(0, Math.min(SEED_COUNT, nodes.size())));
    }

    static List<String> getAddresses(Collection<Node> selected) {
        return selected.stream().map(Node::getAddress).toList();
    }

    void isolate(Collection<Node> side) {
        simulation.getNetwork().partition(getAddresses(side), getAddresses(select(node -> !side.contains(node))));
    }

    /** Waits until every running node serves, trusts its clock, and sees all the others serve. */
    void waitUntilFormed(Duration timeout) {
        List<Node> running = select(node -> node.machine.isRunning());
        waitUntil(
                timeout,
                () -> running.stream().allMatch(Node::isServing)
                        && running.stream()
                                .allMatch(node ->
                                        node.getService().getTimeService().isClockTrusted())
                        && isStatusEverywhere(running, running, NodeStatus.SERVING));
    }

    static boolean isStatusEverywhere(List<Node> observers, List<Node> subjects, NodeStatus expected) {
        return observers.stream()
                .allMatch(observer -> subjects.stream()
                        .allMatch(subject ->
                                observer.getService().getLiveness().getNodeStatus(subject.getId()) == expected));
    }

    /** Returns the simulated time that passed until the condition held. */
    Duration waitUntil(Duration timeout, BooleanSupplier condition) {
        Duration elapsed = Duration.ZERO;
        for (; !condition.getAsBoolean(); elapsed = elapsed.plus(POLL_INTERVAL)) {
            assertThat(elapsed).as("simulated time waited").isLessThan(timeout);
            simulation.runFor(POLL_INTERVAL);
        }
        return elapsed;
    }

    void runForSeconds(int secondCount) {
        simulation.runFor(Duration.ofSeconds(secondCount));
    }

    /** Returns null if the future succeeds. */
    Throwable waitForFailure(CompletableFuture<?> future) {
        return simulation.await(future.handle((_, failure) -> failure == null ? null : Futures.unwrap(failure)));
    }

    /** A member without data has lost none. */
    private static List<HeldRanges> listAllRanges(ClusterMetadata metadata) {
        var ranges = new BitSet();
        ranges.set(0, metadata.getRangeCount());
        return metadata.getKeyspaces().stream()
                .map(keyspace -> new HeldRanges(keyspace.id(), metadata.getEpoch(), ranges.toByteArray(), new byte[0]))
                .toList();
    }

    private void recordEpoch(ClusterMetadata metadata) {
        long hash = Bytes.computeHash(Cbor.encode(metadata.getCheckpoint()));
        String key = metadata.getIdentity().id() + "@" + metadata.getEpoch();
        assertThat(hash).as("content of %s", key).isEqualTo(hashesByEpoch.computeIfAbsent(key, _ -> hash));
    }
}
