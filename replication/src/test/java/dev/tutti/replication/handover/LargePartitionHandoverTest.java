package dev.tutti.replication.handover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.ClusterSettings;
import dev.tutti.cluster.StartKind;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.RowMerger;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Rpc;
import dev.tutti.replication.NodeSettings;
import dev.tutti.replication.convergence.TestShard;
import dev.tutti.replication.handover.HandoverProtocol.Outcome;
import dev.tutti.replication.handover.HandoverProtocol.Response;
import dev.tutti.replication.request.RequestSettings;
import dev.tutti.storage.PartitionScanner;
import dev.tutti.storage.StorageEngine;
import dev.tutti.storage.StorageSettings;
import dev.tutti.testkit.simulation.Simulation;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LargePartitionHandoverTest {
    private static final long OLD_TIMESTAMP = 1_000;

    private final TestShard shard = new TestShard(new Simulation(1), 1, StartKind.FOUNDED);
    private final PartitionKey key = PartitionKey.of(shard.getTable().id(), new byte[] {1});
    private final List<Long> sentTimestamps = new ArrayList<>();
    private int scanCount;

    /** A compaction removes the first slice's only row between the scan that chooses its cut and the one that reads it. */
    @Test
    void sendsOlderWritesAfterEmptySlice() {
        byte[] oldRow = createRow(1, OLD_TIMESTAMP, 1);
        byte[] allRows = new RowMerger()
                .mergeRowLists(oldRow, createRow(2, 2 * OLD_TIMESTAMP, UnrepairedScan.MAX_PARTITION_BYTES / 2));
        StorageEngine storage =
                createProxy(StorageEngine.class, (_, _, _) -> createScanner(scanCount++ == 0 ? allRows : oldRow));
        EventLoop loop = shard.context.loop();
        var partition = new UnrepairedPartition(key, shard.getTable(), 0, 0, Long.MIN_VALUE);
        var handover = new LargePartitionHandover(
                loop, loop, storage, createClient(), partition, TestShard.RANGE_COUNT, false);

        assertThat(shard.call(handover::run)).isEqualTo(Outcome.WRITTEN);

        assertThat(sentTimestamps).containsExactly(OLD_TIMESTAMP);
    }

    private HandoverClient createClient() {
        var receiver = new Rpc(
                shard.process.getLoop(Endpoint.CONTROL_SHARD), shard.process.getTransport(Endpoint.CONTROL_SHARD));
        receiver.register(HandoverProtocol.WRITE, (_, request) -> {
            sentTimestamps.add(request.partitions().getFirst().computeTimes().minTimestamp());
            return CompletableFuture.completedFuture(new Response(List.of(Outcome.WRITTEN), "", Map.of(), null));
        });
        var settings = new NodeSettings(
                ClusterSettings.DEFAULT, StorageSettings::createTiny, TestShard.SETTINGS, RequestSettings.DEFAULT);
        return new HandoverClient(
                shard.context.loop(),
                shard.context.rpc(),
                shard.context.getMetadata(),
                0,
                settings,
                List.of(receiver.getLocalEndpoint().address()));
    }

    private PartitionScanner createScanner(byte[] rows) {
        RowCursor row = new RowCursor().reset(rows);
        return createProxy(PartitionScanner.class, (_, method, _) -> switch (method.getName()) {
            case "nextPartition", "close" -> true;
            case "getPartitionKey" -> key;
            case "nextRow" -> row.next();
            case "getRow" -> row;
            default -> throw new UnsupportedOperationException(method.getName());
        });
    }

    private byte[] createRow(int clustering, long timestamp, int valueBytes) {
        var rows = new RowListWriter();
        rows.beginRow(RowKeys.createRegularKey(new byte[] {(byte) clustering}));
        rows.writeCell(1, null, timestamp, Atoms.NO_EXPIRY, new byte[valueBytes], 0, valueBytes);
        rows.endRow();
        var mutation = new Mutation(key, rows.output().toByteArray());
        mutation.assignMarkedHlcTime(timestamp, new AtomCursor());
        return mutation.rows();
    }

    private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
