package dev.tutti.server.internode;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.memory.Reservation;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.core.runtime.Transport;
import dev.tutti.server.config.InternodeSettings;
import dev.tutti.server.config.SecuritySettings;
import dev.tutti.server.runtime.NettyEventLoop;
import dev.tutti.server.runtime.NodeThreads;
import dev.tutti.server.runtime.ProcessorAffinity;
import dev.tutti.server.security.Tls;
import java.io.IOException;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/** A node with two shards, whose loops record what arrives. A request is answered with its own payload. */
final class TestNode implements AutoCloseable {
    record Message(Endpoint sender, Endpoint receiver, byte[] payload) {}

    private static final int SHARD_COUNT = 2;

    final Queue<Message> requests = new ConcurrentLinkedQueue<>();
    final Queue<Message> responses = new ConcurrentLinkedQueue<>();
    final Queue<Endpoint> disconnects = new ConcurrentLinkedQueue<>();
    final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    final InternodeNetwork network;
    private final NodeThreads threads = new NodeThreads("test", SHARD_COUNT, ProcessorAffinity.NONE, failure::complete);

    TestNode(String address, InternodeSettings settings, SecuritySettings security) throws IOException {
        network = new InternodeNetwork(address, settings, new Tls(security), threads);
        for (int shard = Endpoint.CONTROL_SHARD; shard < SHARD_COUNT; shard++) {
            Transport transport = network.getTransport(shard);
            CompletableFuture.runAsync(() -> setHandlers(transport), getLoop(shard))
                    .join();
        }
        network.listen();
    }

    boolean send(int shard, Endpoint target, byte[] payload) {
        return CompletableFuture.supplyAsync(
                        () -> network.getTransport(shard)
                                .send(target, MessageType.READ_REQUEST, new ByteWriter().writeSizedBytes(payload)),
                        getLoop(shard))
                .join();
    }

    /** Replaces the shard's request handler by one that sums the reservations of all memory pools. */
    CompletableFuture<Long> measureReservedBytesAtNextRequest(int shard) {
        var reservedBytes = new CompletableFuture<Long>();
        NettyEventLoop loop = getLoop(shard);
        Runnable measurement = () -> reservedBytes.complete(Arrays.stream(MemoryPool.values())
                .mapToLong(loop.getMemory()::getReservedBytes)
                .sum());
        Transport transport = network.getTransport(shard);
        CompletableFuture.runAsync(
                        () -> transport.setHandler(MessageType.READ_REQUEST, (_, _) -> measurement.run()), loop)
                .join();
        return reservedBytes;
    }

    /** Holds all free memory for large frames until the result is run. */
    Runnable occupyPeerInputMemory() {
        NettyEventLoop loop = getLoop(0);
        Reservation reservation = loop.getMemory().createReservation(MemoryPool.PEER_INPUT);
        long capacityBytes = loop.getMemory().getSharedCapacityBytes(MemoryPool.PEER_INPUT);
        CompletableFuture.runAsync(() -> reservation.forceResize(capacityBytes - getReservedPeerInputBytes()), loop)
                .join();
        return () -> loop.execute(reservation::release);
    }

    boolean isWaitingForPeerInputMemory() {
        return getLoop(0).getMemory().hasSharedWaiters(MemoryPool.PEER_INPUT);
    }

    long getReservedPeerInputBytes() {
        return getLoop(0).getMemory().getReservedBytes(MemoryPool.PEER_INPUT);
    }

    void setThreadCount(int threadCount) {
        threads.getShardThreads().setActiveCount(threadCount);
    }

    private NettyEventLoop getLoop(int shard) {
        return shard == Endpoint.CONTROL_SHARD
                ? threads.getControlLoop()
                : threads.getShardLoops().get(shard);
    }

    private void setHandlers(Transport transport) {
        Endpoint local = transport.getLocalEndpoint();
        transport.setHandler(MessageType.READ_REQUEST, (sender, input) -> {
            byte[] payload = input.readSizedBytes();
            requests.add(new Message(sender, local, payload));
            transport.send(sender, MessageType.READ_RESPONSE, new ByteWriter().writeSizedBytes(payload));
        });
        transport.setHandler(
                MessageType.READ_RESPONSE,
                (sender, input) -> responses.add(new Message(sender, local, input.readSizedBytes())));
        transport.addDisconnectListener(disconnects::add);
    }

    @Override
    public void close() {
        threads.close();
    }
}
