package ycsb;

import static java.util.stream.Collectors.joining;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.Vector;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import site.ycsb.ByteIterator;
import site.ycsb.DB;
import site.ycsb.Status;
import site.ycsb.StringByteIterator;

/**
 * Connects YCSB to a CQL cluster through the Java driver 4, and creates {@code ycsb.usertable}. All instances share one
 * session. Properties: {@code host}, {@code consistency}, {@code replicationfactor} and {@code tableoptions}.
 */
public final class CqlBinding extends DB {
    private static final List<String> FIELDS =
            IntStream.range(0, 10).mapToObj(index -> "field" + index).toList();
    private static final Map<String, PreparedStatement> STATEMENTS = new ConcurrentHashMap<>();
    private static CqlSession session;

    @Override
    public void init() {
        connect(getProperties());
    }

    private static synchronized void connect(Properties properties) {
        if (session != null) {
            return;
        }
        session = CqlSession.builder()
                .addContactPoint(new InetSocketAddress(properties.getProperty("host"), 9042))
                .withConfigLoader(DriverConfigLoader.programmaticBuilder()
                        .withString(DefaultDriverOption.LOAD_BALANCING_POLICY_CLASS, "DcInferringLoadBalancingPolicy")
                        .withString(DefaultDriverOption.REQUEST_CONSISTENCY, properties.getProperty("consistency", "QUORUM"))
                        .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, Duration.ofSeconds(12))
                        .build())
                .build();
        session.execute("CREATE KEYSPACE IF NOT EXISTS ycsb WITH replication = {'class': 'SimpleStrategy', "
                + "'replication_factor': " + properties.getProperty("replicationfactor", "3") + "}");
        session.execute("CREATE TABLE IF NOT EXISTS ycsb.usertable (y_id text PRIMARY KEY, "
                + FIELDS.stream().map(field -> field + " text").collect(joining(", ")) + ") "
                + properties.getProperty("tableoptions", ""));
    }

    @Override
    public Status read(String table, String key, Set<String> fields, Map<String, ByteIterator> result) {
        Status status = execute(formatSelect(fields) + "y_id = ?", List.of(key), row -> copyFields(row, fields, result));
        return status.isOk() && result.isEmpty() ? Status.NOT_FOUND : status;
    }

    @Override
    public Status scan(
            String table, String key, int count, Set<String> fields, Vector<HashMap<String, ByteIterator>> result) {
        return execute(formatSelect(fields) + "token(y_id) >= token(?) LIMIT ?", List.of(key, count), row -> {
            result.add(new HashMap<>());
            copyFields(row, fields, result.getLast());
        });
    }

    @Override
    public Status update(String table, String key, Map<String, ByteIterator> values) {
        return write("UPDATE ycsb.usertable SET " + String.join(" = ?, ", values.keySet()) + " = ? WHERE y_id = ?", key, values);
    }

    @Override
    public Status insert(String table, String key, Map<String, ByteIterator> values) {
        String columns = String.join(", ", values.keySet());
        return write("INSERT INTO ycsb.usertable (" + columns + ", y_id) VALUES (" + "?, ".repeat(values.size()) + "?)", key, values);
    }

    @Override
    public Status delete(String table, String key) {
        return write("DELETE FROM ycsb.usertable WHERE y_id = ?", key, Map.of());
    }

    private static String formatSelect(Set<String> fields) {
        return "SELECT " + (fields == null ? "*" : String.join(", ", fields)) + " FROM ycsb.usertable WHERE ";
    }

    private static void copyFields(Row row, Set<String> fields, Map<String, ByteIterator> target) {
        for (String field : fields == null ? FIELDS : fields) {
            target.put(field, new StringByteIterator(row.getString(field)));
        }
    }

    /** Binds the values, then the key. */
    private static Status write(String cql, String key, Map<String, ByteIterator> values) {
        var arguments = new ArrayList<Object>();
        values.values().forEach(value -> arguments.add(value.toString()));
        arguments.add(key);
        return execute(cql, arguments, _ -> {});
    }

    private static Status execute(String cql, List<Object> arguments, Consumer<Row> rowConsumer) {
        try {
            session.execute(STATEMENTS.computeIfAbsent(cql, session::prepare).bind(arguments.toArray()))
                    .forEach(rowConsumer);
            return Status.OK;
        } catch (DriverException e) {
            return new Status(e.getClass().getSimpleName(), e.getMessage());
        }
    }
}
