package dev.tutti.cql.system;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.cql.schema.PartitionSource;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.trace.StatementTrace;
import dev.tutti.cql.trace.TraceStore;
import dev.tutti.cql.types.TimeUuids;
import dev.tutti.cql.types.Values;
import dev.tutti.replication.request.PartitionPage;
import dev.tutti.replication.request.RangeScanCommand;
import dev.tutti.replication.request.ReplicaBinding;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import java.net.InetAddress;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table of system_traces, as one statement reads it. A read by key finds the trace of any node, and a scan those of this
 * node. Confined to loop.
 *
 * @param visibility tests whether the client may read a trace
 */
public record TraceSource(
        Table table, TraceStore traces, Predicate<StatementTrace> visibility, EventLoop loop, int clientPort)
        implements PartitionSource {
    public static final String KEYSPACE_NAME = "system_traces";

    private static final int UUID_LENGTH = 2 * Long.BYTES;
    private static final long TICKS_PER_MICROSECOND = 10;

    /** One statement fetches one trace at a time. */
    @Override
    public boolean tryReserveReadAhead() {
        return false;
    }

    @Override
    public void read(ReadCommand command, @Nullable ReplicaBinding binding, RequestCallback<ReadResult> callback) {
        byte[] key = command.key().bytes();
        if (key.length != UUID_LENGTH) {
            callback.onSuccess(ReadResult.EMPTY);
            return;
        }
        var id = new UUID(Bytes.getLong(key, 0), Bytes.getLong(key, Long.BYTES));
        traces.fetchTrace(id, loop, new RequestCallback<>() {
            @Override
            public void onSuccess(Optional<StatementTrace> trace) {
                var content = new SystemTableContent(table);
                trace.filter(visibility).stream()
                        .flatMap(TraceSource.this::createRows)
                        .forEach(content::addRow);
                content.read(command, binding, callback);
            }

            @Override
            public void onFailure(RequestFailure failure) {
                callback.onFailure(failure);
            }
        });
    }

    @Override
    public void listPartitions(RangeScanCommand command, RequestCallback<PartitionPage> callback) {
        callback.onSuccess(SystemTableContent.listKeys(
                command,
                traces.listLocalTraces().stream()
                        .filter(visibility)
                        .map(trace -> table.createPartitionKey(new byte[][] {Values.ofUuid(trace.id())}))
                        .sorted()));
    }

    private Stream<Map<String, byte[]>> createRows(StatementTrace trace) {
        return table.getName().equals("sessions")
                ? Stream.of(createSessionRow(trace))
                : IntStream.range(0, trace.events().size()).mapToObj(index -> createEventRow(trace, index));
    }

    private Map<String, byte[]> createSessionRow(StatementTrace trace) {
        return Map.of(
                "session_id", Values.ofUuid(trace.id()),
                "client", encodeAddress(trace.clientAddress()),
                "command", Values.ofText("QUERY"),
                "coordinator", encodeAddress(trace.coordinatorAddress()),
                "coordinator_port", Values.ofInt(clientPort),
                "duration", Values.ofInt(trace.durationMicros()),
                "parameters", SchemaRows.encodeMap(trace.parameters()),
                "request", Values.ofText(trace.request()),
                "started_at", Values.ofLong(TimeUnit.MICROSECONDS.toMillis(trace.startMicros())));
    }

    /** The index in the event's id orders the events of one microsecond. */
    private Map<String, byte[]> createEventRow(StatementTrace trace, int index) {
        StatementTrace.Event event = trace.events().get(index);
        long ticks = (trace.startMicros() + event.elapsedMicros()) * TICKS_PER_MICROSECOND + index;
        return Map.of(
                "session_id", Values.ofUuid(trace.id()),
                "event_id", TimeUuids.create(ticks, trace.id().getLeastSignificantBits()),
                "activity", Values.ofText(event.activity()),
                "source", encodeAddress(trace.coordinatorAddress()),
                "source_elapsed", Values.ofInt(event.elapsedMicros()),
                "source_port", Values.ofInt(clientPort),
                "thread", Values.ofText(event.threadName()));
    }

    /** The scope of an IPv6 address may name an interface that only the coordinator has. */
    private static byte[] encodeAddress(String address) {
        return InetAddress.ofLiteral(address.replaceFirst("%.*", "")).getAddress();
    }
}
