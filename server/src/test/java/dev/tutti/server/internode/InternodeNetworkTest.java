package dev.tutti.server.internode;

import static dev.tutti.server.TestNetwork.FIRST_ADDRESS;
import static dev.tutti.server.TestNetwork.SECOND_ADDRESS;
import static dev.tutti.server.TestNetwork.waitUntil;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.version.ProtocolVersions;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.server.TestNetwork;
import dev.tutti.server.config.InternodeSettings;
import dev.tutti.server.config.SecuritySettings;
import dev.tutti.server.security.ClusterCredentials;
import dev.tutti.server.security.NodeCredentials;
import dev.tutti.server.security.TestCertificates;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InternodeNetworkTest {
    private static final byte[] PAYLOAD = {1, 2, 3};
    private static final Endpoint FIRST = new Endpoint(FIRST_ADDRESS, 0);
    private static final Endpoint SECOND = new Endpoint(SECOND_ADDRESS, 1);
    private static final UUID CLUSTER_ID = new UUID(0, 1);
    private static final int MAX_OUTPUT_BYTES = 1 << 20;

    private final int port = TestNetwork.findFreePort();
    private final List<TestNode> nodes = new ArrayList<>();
    private long failureTimeoutNanos = SECONDS.toNanos(20);
    private long idleTimeoutNanos = SECONDS.toNanos(600);

    @TempDir
    private Path directory;

    @AfterEach
    void closeNodes() {
        nodes.forEach(TestNode::close);
        assertThat(nodes).allSatisfy(node -> assertThat(node.failure).isNotDone());
    }

    @Test
    void deliversBetweenAllLoopsOfBothNodes() throws IOException {
        List<TestNode> pair = List.of(startNode(FIRST_ADDRESS), startNode(SECOND_ADDRESS));

        for (int source = Endpoint.CONTROL_SHARD; source < 2; source++) {
            for (int target = Endpoint.CONTROL_SHARD; target < 2; target++) {
                for (TestNode node : pair) {
                    byte[] payload = {(byte) source, (byte) target};
                    assertThat(node.send(source, new Endpoint(FIRST_ADDRESS, target), payload))
                            .isTrue();
                    assertThat(node.send(source, new Endpoint(SECOND_ADDRESS, target), payload))
                            .isTrue();
                }
            }
        }

        for (TestNode node : pair) {
            waitUntil(() -> node.responses.size() == 18);
            assertThat(node.responses)
                    .allSatisfy(response -> assertThat(response.payload())
                            .containsExactly(
                                    response.receiver().shard(),
                                    response.sender().shard()));
            assertThat(node.disconnects).isEmpty();
        }
    }

    @Test
    void deliversEachMessageOnceWhileShardsChangeThreads() throws IOException {
        List<TestNode> pair = List.of(startNode(FIRST_ADDRESS), startNode(SECOND_ADDRESS));
        var random = new Random(1);
        int messageCount = 3000;

        for (int index = 0; index < messageCount; index++) {
            pair.get(random.nextInt(2)).setThreadCount(1 + random.nextInt(2));
            int source = random.nextInt(2);
            int target = random.nextInt(2);
            byte[] payload = {(byte) source, (byte) target, (byte) index, (byte) (index >> 8)};
            assertThat(pair.getFirst().send(source, new Endpoint(SECOND_ADDRESS, target), payload))
                    .isTrue();
        }

        waitUntil(() -> pair.getFirst().responses.size() == messageCount);
        assertThat(pair.getFirst().responses)
                .allSatisfy(response -> assertThat(response.payload())
                        .startsWith(
                                response.receiver().shard(), response.sender().shard()))
                .extracting(response -> ByteBuffer.wrap(response.payload()))
                .doesNotHaveDuplicates();
        assertThat(pair).allSatisfy(node -> assertThat(node.disconnects).isEmpty());
    }

    @Test
    void reportsABrokenConnectionToEachShardThatSharedIt() throws IOException {
        TestNode first = startNode(FIRST_ADDRESS);
        TestNode second = startNode(SECOND_ADDRESS);
        first.send(0, new Endpoint(SECOND_ADDRESS, 0), PAYLOAD);
        waitUntil(() -> first.responses.size() == 1);
        first.send(1, SECOND, PAYLOAD);
        waitUntil(() -> first.responses.size() == 2);

        second.close();

        waitUntil(() -> first.disconnects.contains(SECOND));
    }

    @Test
    void deliversAMessageLargerThanTheOutputLimit() throws IOException {
        TestNode first = startNode(FIRST_ADDRESS);
        var _ = startNode(SECOND_ADDRESS);
        var payload = new byte[5 * MAX_OUTPUT_BYTES];
        new Random(1).nextBytes(payload);

        first.send(0, SECOND, payload);

        waitUntil(() -> !first.responses.isEmpty());
        assertThat(first.responses.remove().payload()).isEqualTo(payload);
    }

    @Test
    void refusesMessagesWhileThePeerIsDownAndReconnects() throws IOException {
        TestNode first = startNode(FIRST_ADDRESS);
        TestNode second = startNode(SECOND_ADDRESS);
        exchangeMessage(first, SECOND);

        second.close();

        waitUntil(() -> first.disconnects.contains(SECOND));
        waitUntil(() -> !first.send(0, SECOND, PAYLOAD));
        var _ = startNode(SECOND_ADDRESS);
        exchangeMessage(first, SECOND);
    }

    @Test
    void boundsTheOutputToAPeerThatDoesNotRead() throws IOException {
        TestNode first = startNode(FIRST_ADDRESS);
        try (Socket _ = connectAsSecond(first)) {
            int acceptedCount = 0;
            while (acceptedCount < 1_000 && first.send(0, SECOND, new byte[100_000])) {
                acceptedCount++;
            }

            assertThat(acceptedCount).isLessThan(1_000);
            assertThat(first.send(0, FIRST, PAYLOAD)).isTrue();
        }
    }

    @Test
    void disconnectsAnUnresponsivePeer() throws IOException {
        failureTimeoutNanos = SECONDS.toNanos(1);
        TestNode first = startNode(FIRST_ADDRESS);

        try (Socket _ = connectAsSecond(first)) {
            waitUntil(() -> first.disconnects.contains(SECOND));
        }
    }

    @Test
    void closesIdleConnectionsWithoutLosingMessages() throws IOException {
        failureTimeoutNanos = SECONDS.toNanos(3);
        idleTimeoutNanos = MILLISECONDS.toNanos(1);
        TestNode first = startNode(FIRST_ADDRESS);
        TestNode second = startNode(SECOND_ADDRESS);
        long endNanos = System.nanoTime() + SECONDS.toNanos(1);

        int sentCount = 0;
        while (System.nanoTime() - endNanos < 0) {
            sentCount += first.send(0, SECOND, PAYLOAD) ? 1 : 0;
        }

        int expectedCount = sentCount;
        waitUntil(() -> first.responses.size() == expectedCount);
        assertThat(first.disconnects).isEmpty();
        assertThat(second.disconnects).isEmpty();
    }

    @Test
    void connectsOnlyTheControlLoopsOfDifferentClusters() throws IOException {
        TestNode first = startNode(FIRST_ADDRESS);
        TestNode second = startNode(SECOND_ADDRESS);
        first.network.setClusterId(new UUID(0, 1));
        second.network.setClusterId(new UUID(0, 2));

        assertRefused(first, second);
        first.send(Endpoint.CONTROL_SHARD, Endpoint.ofControl(SECOND_ADDRESS), PAYLOAD);
        waitUntil(() -> !first.responses.isEmpty());
    }

    @Test
    void connectsNoShardWhileEitherNodeLacksClusterId() throws IOException {
        TestNode member = startNode(FIRST_ADDRESS);
        TestNode starting = startNodeWithoutClusterId(SECOND_ADDRESS, null);

        member.send(0, SECOND, PAYLOAD);
        starting.send(1, FIRST, PAYLOAD);

        waitUntil(() -> member.disconnects.contains(SECOND) && starting.disconnects.contains(FIRST));
        assertThat(member.requests).isEmpty();
        assertThat(starting.requests).isEmpty();
        starting.network.setClusterId(CLUSTER_ID);
        exchangeMessage(member, SECOND);
    }

    @Test
    void refusesShardThatStatesNoClusterId() throws IOException {
        var _ = startNode(FIRST_ADDRESS);

        try (Socket socket = TestNetwork.connect(port)) {
            socket.getOutputStream()
                    .write(new Handshake("", SECOND, FIRST, "").encode().toByteArray());
            socket.shutdownOutput();

            assertThat(TestNetwork.readUntilClosed(socket)).contains("has not stated its cluster");
        }
    }

    @Test
    void namesBothVersionsToAPeerOfAnotherVersion() throws IOException {
        var _ = startNode(FIRST_ADDRESS);
        ByteWriter handshake = new Handshake("", SECOND, FIRST, "").encode();
        Bytes.putShort(handshake.array(), Integer.BYTES, 99);

        try (Socket socket = TestNetwork.connect(port)) {
            socket.getOutputStream().write(handshake.toByteArray());

            assertThat(TestNetwork.readUntilClosed(socket))
                    .contains("version 99", "only " + ProtocolVersions.SUPPORTED);
        }
    }

    @Test
    void survivesRandomMessagesAndDamagedStreams() throws IOException {
        TestNode first = startNode(FIRST_ADDRESS);
        var random = new Random(1);

        for (int i = 0; i < 300; i++) {
            var frames = new FrameWriter();
            var payload = new byte[random.nextInt(20)];
            random.nextBytes(payload);
            frames.addMessage(MessageType.READ_REQUEST, new ByteWriter().writeBytes(payload));
            byte[] stream = new Handshake(CLUSTER_ID.toString(), SECOND, FIRST, "")
                    .encode()
                    .writeBytes(frames.seal().toByteArray())
                    .toByteArray();
            for (int flipCount = random.nextInt(3); flipCount > 0; flipCount--) {
                stream[random.nextInt(stream.length)] ^= (byte) (1 << random.nextInt(8));
            }
            try (Socket socket = TestNetwork.connect(port)) {
                socket.getOutputStream().write(stream);
                socket.shutdownOutput();
                var _ = TestNetwork.readUntilClosed(socket);
            }
        }

        var _ = startNode(SECOND_ADDRESS);
        exchangeMessage(first, SECOND);
    }

    @Test
    void acceptsOnlyCertificatesOfTheClusterCa() throws Exception {
        var cluster = new ClusterCredentials(directory.resolve("cluster"));
        var foreign = new ClusterCredentials(directory.resolve("foreign"));
        var _ = cluster.generate(List.of(FIRST_ADDRESS, SECOND_ADDRESS));
        Path foreignDirectory =
                foreign.generate(List.of(FIRST_ADDRESS)).getFirst().directory();
        Files.copy(cluster.getCaFile(), foreignDirectory.resolve("ca.pem"), StandardCopyOption.REPLACE_EXISTING);
        TestNode second =
                startNode(SECOND_ADDRESS, cluster.getNode(SECOND_ADDRESS).directory());

        try (TestNode foreignNode = startNode(FIRST_ADDRESS, foreignDirectory)) {
            assertRefused(foreignNode, second);
        }
        try (TestNode plaintextNode = startNode(FIRST_ADDRESS)) {
            assertRefused(plaintextNode, second);
        }
        exchangeMessage(startNode(FIRST_ADDRESS, cluster.getNode(FIRST_ADDRESS).directory()), SECOND);
    }

    @Test
    void refusesAListenerWhoseCertificateNamesAnotherAddress() throws Exception {
        Path credentials = new ClusterCredentials(directory)
                .generate(List.of(FIRST_ADDRESS))
                .getFirst()
                .directory();

        assertRefused(startNode(FIRST_ADDRESS, credentials), startNode(SECOND_ADDRESS, credentials));
    }

    @Test
    void refusesAConnectorWhoseCertificateNamesAnotherAddress() throws Exception {
        Path credentials = new ClusterCredentials(directory)
                .generate(List.of(SECOND_ADDRESS))
                .getFirst()
                .directory();

        assertRefused(startNode(FIRST_ADDRESS, credentials), startNode(SECOND_ADDRESS, credentials));
    }

    @Test
    void refusesAClientCertificateOfTheClusterCa() throws Exception {
        var cluster = new ClusterCredentials(directory);
        List<NodeCredentials> credentials = cluster.generate(List.of(FIRST_ADDRESS, SECOND_ADDRESS));
        TestCertificates.issueClientCertificate(cluster, FIRST_ADDRESS);

        assertRefused(
                startNode(FIRST_ADDRESS, credentials.getFirst().directory()),
                startNode(SECOND_ADDRESS, credentials.getLast().directory()));
    }

    @Test
    void reservesLargeMessageFromPeer() throws IOException {
        TestNode first = startNode(FIRST_ADDRESS);
        CompletableFuture<Long> reservedBytes =
                startNode(SECOND_ADDRESS).measureReservedBytesAtNextRequest(SECOND.shard());
        var payload = new byte[8 << 20];

        assertThat(first.send(0, SECOND, payload)).isTrue();
        waitUntil(reservedBytes::isDone);

        assertThat(reservedBytes.join())
                .as("bytes reserved for the received message")
                .isGreaterThanOrEqualTo(payload.length);
    }

    @Test
    void readsLargeMessageOnlyOnceMemoryIsFree() throws IOException {
        TestNode first = startNode(FIRST_ADDRESS);
        TestNode second = startNode(SECOND_ADDRESS);
        Runnable releaseMemory = second.occupyPeerInputMemory();
        var payload = new byte[8 << 20];

        assertThat(first.send(0, SECOND, payload)).isTrue();
        waitUntil(second::isWaitingForPeerInputMemory);
        assertThat(second.requests).isEmpty();
        releaseMemory.run();

        waitUntil(() -> !first.responses.isEmpty() && second.getReservedPeerInputBytes() == 0);
        assertThat(first.responses.remove().payload()).isEqualTo(payload);
    }

    @Test
    void passesMemoryOfStalledFrameToWaitingConnection() throws IOException {
        failureTimeoutNanos = SECONDS.toNanos(600);
        TestNode first = startNode(FIRST_ADDRESS);
        try (Socket socket = connectAsSecond(first)) {
            var stalledPayload = new byte[8 << 20];
            new Random(1).nextBytes(stalledPayload);
            var frames = new FrameWriter();
            frames.addMessage(MessageType.READ_RESPONSE, new ByteWriter().writeSizedBytes(stalledPayload));
            byte[] frame = frames.seal().toByteArray();
            socket.getOutputStream().write(frame, 0, 1_000);
            waitUntil(() -> first.getReservedPeerInputBytes() > 0);
            var _ = first.occupyPeerInputMemory();
            TestNode second = startNode(SECOND_ADDRESS);

            assertThat(second.send(0, FIRST, new byte[2 << 20])).isTrue();
            waitUntil(() -> !second.responses.isEmpty());

            socket.getOutputStream().write(frame, 1_000, frame.length - 1_000);
            waitUntil(() -> !first.responses.isEmpty());
            assertThat(first.responses.remove().payload()).isEqualTo(stalledPayload);
        }
    }

    @Test
    void releasesMemoryOfLargeFrameWhoseSenderStalls() throws IOException {
        failureTimeoutNanos = SECONDS.toNanos(2);
        TestNode first = startNode(FIRST_ADDRESS);
        try (Socket socket = connectAsSecond(first)) {
            var frames = new FrameWriter();
            frames.addMessage(MessageType.READ_REQUEST, new ByteWriter().writeSizedBytes(new byte[2 << 20]));

            socket.getOutputStream().write(frames.seal().toByteArray(), 0, 1_000);

            waitUntil(() -> first.getReservedPeerInputBytes() > 0);
            waitUntil(() -> first.getReservedPeerInputBytes() == 0);
        }
    }

    private TestNode startNode(String address) throws IOException {
        return startNode(address, null);
    }

    private TestNode startNode(String address, Path credentialsDirectory) throws IOException {
        TestNode node = startNodeWithoutClusterId(address, credentialsDirectory);
        node.network.setClusterId(CLUSTER_ID);
        return node;
    }

    private TestNode startNodeWithoutClusterId(String address, Path credentialsDirectory) throws IOException {
        var node = new TestNode(
                address,
                new InternodeSettings(port, failureTimeoutNanos, idleTimeoutNanos, MAX_OUTPUT_BYTES),
                new SecuritySettings(credentialsDirectory, true, true));
        nodes.add(node);
        return node;
    }

    /** Returns a connection on which the node has received and answered one request. */
    private Socket connectAsSecond(TestNode first) throws IOException {
        Socket socket = TestNetwork.connect(port);
        var frames = new FrameWriter();
        frames.addMessage(MessageType.READ_REQUEST, new ByteWriter().writeSizedBytes(PAYLOAD));
        socket.getOutputStream()
                .write(new Handshake(CLUSTER_ID.toString(), SECOND, FIRST, "")
                        .encode()
                        .toByteArray());
        assertThat(socket.getInputStream().read()).isNotNegative();
        socket.getOutputStream().write(frames.seal().toByteArray());
        waitUntil(() -> !first.requests.isEmpty());
        return socket;
    }

    private static void exchangeMessage(TestNode sender, Endpoint target) {
        sender.responses.clear();
        waitUntil(() -> sender.send(0, target, PAYLOAD) && !sender.responses.isEmpty());
    }

    private static void assertRefused(TestNode sender, TestNode receiver) {
        sender.send(0, SECOND, PAYLOAD);
        waitUntil(() -> sender.disconnects.contains(SECOND));
        assertThat(receiver.requests).isEmpty();
    }
}
