package dev.tutti.cql.connection;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.WorkClass;
import dev.tutti.cql.RequestObserver.RequestKind;
import dev.tutti.cql.execution.BoundStatement;
import dev.tutti.cql.execution.Plan;
import dev.tutti.cql.execution.Planner;
import dev.tutti.cql.execution.Request;
import dev.tutti.cql.execution.ResultKind;
import dev.tutti.cql.execution.Session;
import dev.tutti.cql.parser.StatementParser;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.cql.protocol.Frame;
import dev.tutti.cql.protocol.QueryOptions;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.statement.CompiledStatement;
import dev.tutti.cql.statement.StatementCache;
import dev.tutti.cql.statement.StatementId;
import dev.tutti.cql.write.BatchPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves one connection's QUERY, PREPARE, EXECUTE and BATCH requests. Confined to its loop. */
final class StatementHandler {
    /** Longer text is compiled on another thread, because parsing takes up to 1 microsecond per character. */
    private static final int MAX_INLINE_TEXT_LENGTH = 4_096;

    /** A compilation that has waited this long for memory is refused. */
    private static final long MEMORY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final int LOGGED_BATCH = 0;
    private static final int UNLOGGED_BATCH = 1;
    private static final int COUNTER_BATCH = 2;
    private static final int TEXT_ENTRY = 0;
    private static final int PREPARED_ENTRY = 1;

    private final NodeCqlService service;
    private final StatementCache statements;
    private final Session session;
    private final DriverKind driver;
    private final PreparedIds preparedIds;
    private final RetryGuard retryGuard;

    /** Those of this connection, since another session's execution can take the node's record. */
    private final UnpreparedAttempts unpreparedAttempts = new UnpreparedAttempts();

    StatementHandler(NodeCqlService service, EventLoop loop, Session session, DriverKind driver) {
        this.service = service;
        this.session = session;
        this.driver = driver;
        statements = service.getStatements();
        preparedIds = new PreparedIds(loop, statements, driver);
        retryGuard = new RetryGuard(driver);
    }

    void close() {
        preparedIds.close();
    }

    /** Answers the request, now or later, whatever its body holds. */
    void handle(int flags, int streamId, int opcode, ByteReader body) {
        long requestIndex = preparedIds.noteRequest(streamId);
        var request = new Request(session, streamId);
        if (!request.tryAdmit()) {
            return;
        }
        try {
            request.reserveBody(body.remaining());
            if ((flags & Frame.TRACING_FLAG) != 0) {
                request.addWarning("Tutti does not support tracing");
            }
            switch (opcode) {
                case Frame.EXECUTE -> handleExecute(request, body);
                case Frame.QUERY -> handleQuery(request, body);
                case Frame.PREPARE -> handlePrepare(request, body, requestIndex);
                default -> handleBatch(request, body);
            }
        } catch (MalformedDataException exception) {
            request.fail(CqlException.malformed(exception));
        } catch (RuntimeException | StackOverflowError exception) {
            request.fail(exception);
        }
    }

    private void handleExecute(Request request, ByteReader body) {
        StatementId id = StatementId.read(body);
        QueryOptions options = QueryOptions.read(body);
        request.recordClientTimestamp(options.timestampMicros());
        request.plan(new PreparedExecution(this, id, options));
    }

    /** Under the launcher's flags, creating a lambda that captures values is a native call; see journal/measurements/cpu-per-operation.md. */
    private record PreparedExecution(StatementHandler handler, StatementId id, QueryOptions options)
            implements Planner {
        @Override
        public void accept(Request request) {
            handler.executePrepared(request, id, options);
        }

        @Override
        public CqlException convertError(Request request, CqlException error) {
            if (error.getCode() == ErrorCode.UNPREPARED) {
                handler.unpreparedAttempts.recordUnprepared(request, id);
                handler.service.getUnpreparedAttempts().recordUnprepared(request, id);
            }
            CompiledStatement statement = handler.statements.findCached(id.key());
            return statement == null ? error : handler.retryGuard.convertError(request, statement.text(), error);
        }
    }

    private record SimpleExecution(
            StatementHandler handler, String text, @Nullable String keyspaceName, QueryOptions options)
            implements Planner {
        @Override
        public void accept(Request request) {
            handler.executeSimple(request, text, keyspaceName, options);
        }

        @Override
        public CqlException convertError(Request request, CqlException error) {
            return handler.retryGuard.convertError(request, text, error);
        }
    }

    private void executePrepared(Request request, StatementId id, QueryOptions options) {
        CompiledStatement statement =
                preparedIds.requireStatement(id, !options.skipsMetadata() || driver.prefersResultColumns(), false);
        request.setOptions(options, id.resultVersion() == statement.id().resultVersion());
        byte[] @Nullable [] values = statement.bind(options.values(), options.valueNames());
        preparedIds.checkFields(id, statement, values, false);
        if (statement.plan().getKind() == RequestKind.OTHER) {
            unpreparedAttempts.restoreSendTime(request, id);
            service.getUnpreparedAttempts().restoreSendTime(request, id);
        }
        execute(request, statement.plan(), values);
    }

    private void handleQuery(Request request, ByteReader body) {
        String text = Wire.readLongString(body);
        QueryOptions options = QueryOptions.read(body);
        request.recordClientTimestamp(options.timestampMicros());
        String keyspaceName = session.getKeyspaceName();
        request.plan(new SimpleExecution(this, text, keyspaceName, options));
    }

    private void executeSimple(Request request, String text, @Nullable String keyspaceName, QueryOptions options) {
        request.setOptions(options, true);
        compile(
                request,
                text.length(),
                () -> statements.bindSimple(text, keyspaceName, options.values(), options.valueNames()),
                bound -> execute(request, bound.plan(), bound.values()));
    }

    /** Runs a compilation, off the loop if its text is long, and then the continuation on the loop. */
    private static <T> void compile(
            Request request, long textLength, Supplier<T> compilation, Consumer<T> continuation) {
        if (textLength <= MAX_INLINE_TEXT_LENGTH) {
            continuation.accept(compilation.get());
        } else {
            EventLoop loop = request.getShard().getLoop();
            long byteCount = StatementParser.estimateMemoryBytes(textLength);
            request.continueAfter(
                    loop.callReservedWithin(
                            MemoryPool.SCRATCH,
                            byteCount,
                            MEMORY_TIMEOUT_NANOS,
                            () -> request.getSession().isClosed()
                                    ? CompletableFuture.failedFuture(Session.createClosedError())
                                    : loop.submitBlocking(WorkClass.BACKGROUND, () -> compileOnWorker(compilation)),
                            () -> CompletableFuture.failedFuture(CqlException.outOfMemory(byteCount))),
                    continuation);
        }
    }

    /** An Error on a worker would stop the node. A compilation changes nothing, so it ends only its request. */
    private static <T> T compileOnWorker(Supplier<T> compilation) {
        try {
            return compilation.get();
        } catch (StackOverflowError error) {
            throw new IllegalStateException("the compilation overflowed the stack", error);
        }
    }

    private void execute(Request request, Plan plan, byte[] @Nullable [] values) {
        begin(request, plan.getKind(), plan.getDescription());
        request.setValues(values);
        plan.execute(request);
    }

    private void begin(Request request, RequestKind kind, String description) {
        request.describe(kind, description);
        if (kind != RequestKind.OTHER && service.isRefusingRequests()) {
            throw new CqlException(ErrorCode.IS_BOOTSTRAPPING, "The node is draining; nothing was executed");
        }
    }

    private void handlePrepare(Request request, ByteReader body, long requestIndex) {
        String text = Wire.readLongString(body);
        String keyspaceName = session.getKeyspaceName();
        request.plan(planned -> prepare(planned, text, keyspaceName, requestIndex));
    }

    private void prepare(Request request, String text, @Nullable String keyspaceName, long requestIndex) {
        compile(request, text.length(), () -> statements.prepare(text, keyspaceName), statement -> {
            CompletableFuture<Void> wait = preparedIds.checkPrepare(statement, request.getStreamId(), requestIndex);
            if (wait != null) {
                request.continueAfter(wait, _ -> prepare(request, text, keyspaceName, requestIndex));
                return;
            }
            preparedIds.writePrepared(statement, request.beginResult(ResultKind.PREPARED));
            request.complete();
        });
    }

    private void handleBatch(Request request, ByteReader body) {
        boolean isLogged = switch (body.readUnsignedByte()) {
            case LOGGED_BATCH -> true;
            case UNLOGGED_BATCH -> false;
            case COUNTER_BATCH -> throw CqlException.unsupported("counter batches");
            default -> throw CqlException.protocol("Unknown batch type");
        };
        int entryCount = body.readUnsignedShort();
        BatchPlan.checkStatementCount(entryCount);
        var entries = new ArrayList<BatchEntry>();
        while (entries.size() < entryCount) {
            entries.add(readBatchEntry(body));
        }
        QueryOptions options = QueryOptions.readForBatch(body);
        request.recordClientTimestamp(options.timestampMicros());
        request.plan(planned -> executeBatch(planned, isLogged, entries, options));
    }

    private void executeBatch(Request request, boolean isLogged, List<BatchEntry> entries, QueryOptions options) {
        begin(request, RequestKind.WRITE, BatchPlan.DESCRIPTION);
        request.setOptions(options, false);
        List<Supplier<BoundStatement>> binders =
                entries.stream().map(entry -> entry.resolver().get()).toList();
        compile(
                request,
                entries.stream().mapToLong(BatchEntry::textLength).sum(),
                () -> binders.stream().map(Supplier::get).toList(),
                bound -> BatchPlan.executeAll(request, isLogged, bound));
    }

    /**
     * A statement of a BATCH request.
     *
     * @param textLength 0 if it is prepared
     * @param resolver runs on the loop, once per plan, and returns a binder that may run on any thread
     */
    private record BatchEntry(int textLength, Supplier<Supplier<BoundStatement>> resolver) {}

    private BatchEntry readBatchEntry(ByteReader body) {
        return switch (body.readUnsignedByte()) {
            case TEXT_ENTRY -> {
                String text = Wire.readLongString(body);
                String keyspaceName = session.getKeyspaceName();
                byte[] @Nullable [] values = QueryOptions.readValues(body, null);
                yield new BatchEntry(
                        text.length(), () -> () -> statements.bindSimple(text, keyspaceName, values, List.of()));
            }
            case PREPARED_ENTRY -> {
                StatementId id = StatementId.read(body);
                byte[] @Nullable [] values = QueryOptions.readValues(body, null);
                yield new BatchEntry(0, () -> {
                    CompiledStatement statement = preparedIds.requireStatement(id, true, true);
                    preparedIds.checkFields(id, statement, statement.bind(values, List.of()), true);
                    return () -> new BoundStatement(statement.plan(), values);
                });
            }
            default -> throw CqlException.protocol("Unknown kind of batch entry");
        };
    }
}
