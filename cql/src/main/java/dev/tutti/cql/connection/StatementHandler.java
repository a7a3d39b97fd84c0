package dev.tutti.cql.connection;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.cql.RequestObserver.RequestKind;
import dev.tutti.cql.driver.DriverProfile;
import dev.tutti.cql.driver.PreparedIds;
import dev.tutti.cql.execution.BoundStatement;
import dev.tutti.cql.execution.Plan;
import dev.tutti.cql.execution.Planner;
import dev.tutti.cql.execution.ResultKind;
import dev.tutti.cql.execution.Session;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.execution.StatementContext;
import dev.tutti.cql.execution.StatementRunner;
import dev.tutti.cql.parser.StatementParser;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.cql.protocol.Frame;
import dev.tutti.cql.protocol.QueryOptions;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.statement.CompiledStatement;
import dev.tutti.cql.statement.StatementCache;
import dev.tutti.cql.statement.StatementId;
import dev.tutti.cql.trace.TraceRecorder;
import dev.tutti.cql.write.BatchPlan;
import dev.tutti.cql.write.BatchType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves one connection's QUERY, PREPARE, EXECUTE and BATCH requests. Confined to its loop. */
final class StatementHandler {
    private static final int TEXT_ENTRY = 0;
    private static final int PREPARED_ENTRY = 1;

    private final NodeCqlService service;
    private final StatementCache statements;
    private final Session session;
    private final PreparedIds preparedIds;

    StatementHandler(NodeCqlService service, Session session, DriverProfile driver) {
        this.service = service;
        this.session = session;
        statements = service.getStatements();
        preparedIds = driver.createPreparedIds(session.getShard().getLoop(), statements);
    }

    void close() {
        preparedIds.close();
    }

    /** Answers the request, now or later, whatever its body holds. It has waited for waitNanos to start. */
    void handle(int flags, int streamId, int opcode, int shape, ByteReader body, long waitNanos) {
        preparedIds.recordWait(waitNanos);
        var context = new StatementContext(session, streamId, shape, waitNanos);
        Planner planner;
        try {
            boolean isTraced = (flags & Frame.TRACING_FLAG) != 0;
            context.reserveBody(body.remaining() + (isTraced ? TraceRecorder.MAX_BYTES : 0));
            if (isTraced) {
                context.startTrace(opcode, session.getResponses().getRemoteAddress());
            }
            planner = switch (opcode) {
                case Frame.EXECUTE -> decodeExecute(context, body);
                case Frame.QUERY -> decodeQuery(context, body);
                case Frame.PREPARE -> decodePrepare(body);
                default -> decodeBatch(context, body);
            };
        } catch (RuntimeException exception) {
            context.refuse(
                    exception instanceof MalformedDataException cause ? CqlException.malformed(cause) : exception);
            return;
        }
        StatementRunner.run(context, planner);
    }

    private Planner decodeExecute(StatementContext context, ByteReader body) {
        StatementId id = StatementId.read(body);
        context.setOptions(QueryOptions.read(body));
        return new PreparedExecution(this, id);
    }

    /** Under the launcher's flags, creating a lambda that captures values is a native call; see journal/measurements/cpu-per-operation.md. */
    private record PreparedExecution(StatementHandler handler, StatementId id) implements Planner {
        @Override
        public void plan(StatementAttempt attempt) {
            handler.executePrepared(attempt, id);
        }
    }

    private void executePrepared(StatementAttempt attempt, StatementId id) {
        int textLength = statements.getOutdatedTextLength(id.key());
        if (textLength == 0) {
            bindAndExecute(attempt, id);
        } else {
            recompile(attempt, textLength, List.of(id), () -> bindAndExecute(attempt, id));
        }
    }

    /** Compiles statements for the current schema off the loop, so that continuation finds them in the cache. */
    private void recompile(StatementAttempt attempt, int maxTextLength, List<StatementId> ids, Runnable continuation) {
        compile(
                attempt,
                maxTextLength,
                () -> ids.stream().map(id -> statements.findPrepared(id.key())).toList(),
                _ -> continuation.run());
    }

    private void bindAndExecute(StatementAttempt attempt, StatementId id) {
        QueryOptions options = attempt.getOptions();
        CompiledStatement statement = preparedIds.requireStatement(id, options.skipsMetadata(), false);
        if (id.resultVersion() != statement.id().resultVersion()) {
            attempt.requireResultMetadata();
        }
        byte[] @Nullable [] values = statement.bind(options.values(), options.valueNames());
        preparedIds.checkFields(id, statement, values, false);
        attempt.getContext().recordPreparedTextLength(statement.text().length());
        execute(attempt, statement.text(), statement.plan(), values);
    }

    private Planner decodeQuery(StatementContext context, ByteReader body) {
        String text = Wire.readLongString(body);
        context.setOptions(QueryOptions.read(body));
        return new SimpleExecution(this, text, session.getKeyspaceName());
    }

    private record SimpleExecution(
            StatementHandler handler, String text, @Nullable String keyspaceName) implements Planner {
        @Override
        public void plan(StatementAttempt attempt) {
            var binding = new SimpleBinding(this, attempt, attempt.getOptions());
            compile(attempt, text.length(), binding, binding);
        }
    }

    /** The compilation of a QUERY, and its continuation. */
    private record SimpleBinding(SimpleExecution query, StatementAttempt attempt, QueryOptions options)
            implements Supplier<BoundStatement>, Consumer<BoundStatement> {
        @Override
        public BoundStatement get() {
            return query.handler.statements.bindSimple(
                    query.text, query.keyspaceName, options.values(), options.valueNames());
        }

        @Override
        public void accept(BoundStatement bound) {
            query.handler.execute(attempt, query.text, bound.plan(), bound.values());
        }
    }

    /** Runs a compilation, off the loop if its text is long, and then the continuation on the loop. */
    private static <T> void compile(
            StatementAttempt attempt, long textLength, Supplier<T> compilation, Consumer<T> continuation) {
        StatementContext context = attempt.getContext();
        context.setTextLength(textLength);
        if (textLength <= StatementCache.MAX_INLINE_TEXT_LENGTH) {
            continuation.accept(compilation.get());
        } else {
            long byteCount = StatementParser.estimateMemoryBytes(textLength);
            attempt.continueAfter(
                    context.holdSlotsDuring(context.getMemory().compileOnWorker(byteCount, compilation)), continuation);
        }
    }

    private void execute(StatementAttempt attempt, String text, Plan plan, byte[] @Nullable [] values) {
        traceQuery(attempt, text, plan);
        begin(attempt, plan.getKind(), plan.getDescription());
        attempt.setValues(values);
        plan.execute(attempt);
    }

    /** A statement other than a read or write may hold a password, so its text is not kept. */
    private static void traceQuery(StatementAttempt attempt, String text, Plan plan) {
        TraceRecorder trace = attempt.getContext().getTrace();
        if (trace != null && plan.getKind() != RequestKind.OTHER) {
            trace.recordQuery(text);
        }
    }

    private void begin(StatementAttempt attempt, RequestKind kind, String description) {
        attempt.getContext().describe(kind, description);
        if (kind != RequestKind.OTHER && service.isRefusingRequests()) {
            throw new CqlException(ErrorCode.IS_BOOTSTRAPPING, "The node is draining; nothing was executed");
        }
    }

    private Planner decodePrepare(ByteReader body) {
        String text = Wire.readLongString(body);
        String keyspaceName = session.getKeyspaceName();
        return attempt -> compile(attempt, text.length(), () -> statements.prepare(text, keyspaceName), statement -> {
            traceQuery(attempt, text, statement.plan());
            preparedIds.checkPrepare(statement);
            attempt.complete(ResultKind.PREPARED, output -> preparedIds.writePrepared(statement, output));
        });
    }

    private Planner decodeBatch(StatementContext context, ByteReader body) {
        BatchType type = BatchType.fromCode(body.readUnsignedByte());
        int entryCount = body.readUnsignedShort();
        BatchPlan.checkStatementCount(entryCount);
        var entries = new ArrayList<BatchEntry>();
        while (entries.size() < entryCount) {
            entries.add(readBatchEntry(body));
        }
        context.setOptions(QueryOptions.readForBatch(body));
        return new BatchExecution(this, type, entries);
    }

    private record BatchExecution(StatementHandler handler, BatchType type, List<BatchEntry> entries)
            implements Planner {
        @Override
        public void plan(StatementAttempt attempt) {
            handler.executeBatch(attempt, type, entries);
        }
    }

    private void executeBatch(StatementAttempt attempt, BatchType type, List<BatchEntry> entries) {
        begin(attempt, RequestKind.WRITE, BatchPlan.DESCRIPTION);
        int maxTextLength = 0;
        for (int index = 0; index < entries.size(); index++) {
            if (entries.get(index) instanceof PreparedEntry entry) {
                maxTextLength = Math.max(
                        maxTextLength,
                        statements.getOutdatedTextLength(entry.id().key()));
            }
        }
        if (maxTextLength == 0) {
            bindAndExecuteBatch(attempt, type, entries);
            return;
        }
        List<StatementId> ids = entries.stream()
                .flatMap(entry -> entry instanceof PreparedEntry prepared ? Stream.of(prepared.id()) : Stream.empty())
                .distinct()
                .toList();
        recompile(attempt, maxTextLength, ids, () -> bindAndExecuteBatch(attempt, type, entries));
    }

    private void bindAndExecuteBatch(StatementAttempt attempt, BatchType type, List<BatchEntry> entries) {
        var bound = new BoundStatement[entries.size()];
        long textLength = 0;
        for (int index = 0; index < bound.length; index++) {
            switch (entries.get(index)) {
                case PreparedEntry entry -> bound[index] = bindPreparedEntry(attempt, entry);
                case TextEntry entry -> textLength += entry.text().length();
            }
        }
        var binding = new BatchBinding(this, attempt, type, entries, bound);
        compile(attempt, textLength, binding, binding);
    }

    /** The compilation of a BATCH request's texts, and its continuation. */
    private record BatchBinding(
            StatementHandler handler,
            StatementAttempt attempt,
            BatchType type,
            List<BatchEntry> entries,
            BoundStatement[] bound)
            implements Supplier<List<BoundStatement>>, Consumer<List<BoundStatement>> {
        @Override
        public List<BoundStatement> get() {
            return handler.bindTextEntries(entries, bound);
        }

        @Override
        public void accept(List<BoundStatement> statements) {
            BatchPlan.executeAll(attempt, type, statements);
        }
    }

    /** A statement of a BATCH request. */
    private sealed interface BatchEntry {}

    private record PreparedEntry(StatementId id, byte[] @Nullable [] values) implements BatchEntry {}

    private record TextEntry(String text, @Nullable String keyspaceName, byte[] @Nullable [] values)
            implements BatchEntry {}

    private BatchEntry readBatchEntry(ByteReader body) {
        return switch (body.readUnsignedByte()) {
            case TEXT_ENTRY ->
                new TextEntry(
                        Wire.readLongString(body), session.getKeyspaceName(), QueryOptions.readValues(body, null));
            case PREPARED_ENTRY -> new PreparedEntry(StatementId.read(body), QueryOptions.readValues(body, null));
            default -> throw CqlException.protocol("Unknown kind of batch entry");
        };
    }

    private BoundStatement bindPreparedEntry(StatementAttempt attempt, PreparedEntry entry) {
        CompiledStatement statement = preparedIds.requireStatement(entry.id(), false, true);
        preparedIds.checkFields(entry.id(), statement, statement.bind(entry.values(), List.of()), true);
        attempt.getContext().recordPreparedTextLength(statement.text().length());
        return new BoundStatement(statement.plan(), entry.values());
    }

    /** Completes bound, which has the prepared entries already. It may run on any thread. */
    private List<BoundStatement> bindTextEntries(List<BatchEntry> entries, BoundStatement[] bound) {
        for (int index = 0; index < bound.length; index++) {
            if (entries.get(index) instanceof TextEntry entry) {
                bound[index] = statements.bindSimple(entry.text(), entry.keyspaceName(), entry.values(), List.of());
            }
        }
        return Arrays.asList(bound);
    }
}
