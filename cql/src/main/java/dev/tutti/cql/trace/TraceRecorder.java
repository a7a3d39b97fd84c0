package dev.tutti.cql.trace;

import dev.tutti.core.runtime.Clock;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.cql.protocol.Frame;
import dev.tutti.cql.protocol.QueryOptions;
import dev.tutti.replication.request.RequestTrace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Collects the {@link StatementTrace} of a running request. Any shard may record events; the rest is confined to the connection's loop. */
public final class TraceRecorder implements RequestTrace {
    /** What a recorder holds at most, by the limits below. */
    public static final int MAX_BYTES = 40 << 10;

    private static final int MAX_EVENT_COUNT = 100;
    private static final int MAX_ACTIVITY_LENGTH = 250;
    private static final int MAX_QUERY_LENGTH = 2_000;

    private final TraceStore store;
    private final Clock clock;
    private final UUID id;
    private final StatementTrace.@Nullable Owner owner;
    private final String clientAddress;
    private final int opcode;
    private final long arrivalNanos;
    private final Map<String, String> parameters = new HashMap<>();
    private final List<StatementTrace.Event> events = new ArrayList<>();
    private int omittedEventCount;
    private boolean isFinished;

    /** @param timeUuid a new one, from which the id is derived */
    public TraceRecorder(
            TraceStore store,
            Clock clock,
            byte[] timeUuid,
            StatementTrace.@Nullable Owner owner,
            String clientAddress,
            int opcode,
            long arrivalNanos) {
        this.store = store;
        this.clock = clock;
        this.owner = owner;
        this.clientAddress = clientAddress;
        this.opcode = opcode;
        this.arrivalNanos = arrivalNanos;
        id = store.createId(timeUuid);
    }

    public UUID getId() {
        return id;
    }

    public void recordQuery(String text) {
        parameters.put("query", abbreviate(text, MAX_QUERY_LENGTH));
    }

    @Override
    public synchronized void recordEvent(String activity) {
        if (isFinished) {
            return;
        }
        if (events.size() < MAX_EVENT_COUNT) {
            appendEvent(abbreviate(activity, MAX_ACTIVITY_LENGTH));
        } else {
            omittedEventCount++;
        }
    }

    /** Stores the trace. Call it before the response is sent, since the client may then ask any node for it. */
    public synchronized void finish(QueryOptions options, @Nullable ErrorCode error) {
        isFinished = true;
        if (omittedEventCount > 0) {
            appendEvent(omittedEventCount + " further events are omitted");
        }
        appendEvent(error == null ? "Sending the result" : "Sending the error " + error);
        if (opcode != Frame.PREPARE) {
            parameters.put("consistency_level", QueryOptions.CONSISTENCY_NAMES.get(options.consistencyCode()));
            parameters.put(
                    "serial_consistency_level", QueryOptions.CONSISTENCY_NAMES.get(options.serialConsistencyCode()));
        }
        if (options.pageSize() > 0) {
            parameters.put("page_size", String.valueOf(options.pageSize()));
        }
        int durationMicros = events.getLast().elapsedMicros();
        store.add(new StatementTrace(
                id,
                owner,
                clientAddress,
                store.getLocalAddress(),
                describeRequest(),
                Map.copyOf(parameters),
                clock.getWallMicros() - durationMicros,
                durationMicros,
                List.copyOf(events)));
    }

    private void appendEvent(String activity) {
        long elapsedMicros = TimeUnit.NANOSECONDS.toMicros(clock.getMonotonicNanos() - arrivalNanos);
        events.add(new StatementTrace.Event(
                activity,
                Math.clamp(elapsedMicros, 0, Integer.MAX_VALUE),
                Thread.currentThread().getName()));
    }

    private String describeRequest() {
        return switch (opcode) {
            case Frame.QUERY -> "Execute CQL3 query";
            case Frame.EXECUTE -> "Execute CQL3 prepared query";
            case Frame.PREPARE -> "Preparing CQL3 query";
            default -> "Execute batch of CQL3 queries";
        };
    }

    private static String abbreviate(String text, int maxLength) {
        if (text.length() <= maxLength) {
            return text;
        }
        return text.substring(0, Character.isLowSurrogate(text.charAt(maxLength)) ? maxLength - 1 : maxLength) + "...";
    }
}
