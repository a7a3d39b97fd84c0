package dev.tutti.bench.varied;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BatchableStatement;
import com.datastax.oss.driver.api.core.cql.BoundStatementBuilder;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import dev.tutti.bench.client.SessionPool;
import dev.tutti.bench.workload.RowValues;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Binds the statements of one table in one session. Thread-safe. */
final class Statements {
    final CqlSession session;
    private final VariedSpec workload;
    private final Map<WriteKind, Template> writes = new EnumMap<>(WriteKind.class);
    private final Map<WriteKind, Template> preloadWrites = new EnumMap<>(WriteKind.class);
    private final Map<ReadKind, Template> reads = new EnumMap<>(ReadKind.class);

    private record Template(PreparedStatement prepared, boolean isPrepared) {}

    Statements(CqlSession session, String tableName, VariedTable table, VariedSpec workload) {
        this.session = session;
        this.workload = workload;
        var cql = new TableCql(table.spec);
        String usingTtl = table.spec.ttlSeconds() == 0 ? "" : " USING TTL " + table.spec.ttlSeconds();
        for (WriteKind kind : WriteKind.values()) {
            if (kind.isApplicable(table.spec)) {
                writes.put(kind, prepare(cql.formatWrite(kind, tableName, usingTtl), workload.isPrepared));
                preloadWrites.put(
                        kind,
                        prepare(cql.formatWrite(kind, tableName, " USING TIMESTAMP " + table.startVersion), true));
            }
        }
        for (ReadKind kind : ReadKind.values()) {
            if (kind.isApplicable(table.spec)) {
                reads.put(kind, prepare(cql.formatRead(kind, tableName, table.mix), workload.isPrepared));
            }
        }
    }

    private Template prepare(String text, boolean isPrepared) {
        return new Template(SessionPool.prepare(session, text), isPrepared);
    }

    /** @param isPreload whether the write must not expire, and is backdated to the table's start version */
    BatchableStatement<?> bindWrite(WriteKind kind, boolean isPreload, List<ByteBuffer> values) {
        return bind((isPreload ? preloadWrites : writes).get(kind), values);
    }

    BatchableStatement<?> bindRead(ReadKind kind, List<ByteBuffer> values) {
        return bind(reads.get(kind), values);
    }

    private BatchableStatement<?> bind(@Nullable Template template, List<ByteBuffer> values) {
        PreparedStatement prepared = Objects.requireNonNull(template).prepared();
        if (!template.isPrepared()) {
            // Like an application's, such a statement has no routing key.
            return SimpleStatement.newInstance(prepared.getQuery(), values.toArray())
                    .setIdempotent(prepared.getQuery().startsWith("SELECT"));
        }
        BoundStatementBuilder builder = prepared.boundStatementBuilder();
        for (int index = 0; index < values.size(); index++) {
            builder = builder.setBytesUnsafe(index, values.get(index));
        }
        if (!workload.isTokenAware) {
            builder = builder.setRoutingKey(RowValues.encodeLong(System.nanoTime()));
        }
        return builder.build();
    }
}
