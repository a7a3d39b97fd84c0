package dev.tutti.integration.differential;

import com.datastax.oss.driver.api.core.AllNodesFailedException;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.ProtocolVersion;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.ColumnDefinition;
import com.datastax.oss.driver.api.core.cql.ColumnDefinitions;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.servererrors.CoordinatorException;
import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.driver.api.core.type.ListType;
import com.datastax.oss.driver.api.core.type.MapType;
import com.datastax.oss.driver.api.core.type.SetType;
import com.datastax.oss.driver.api.core.type.TupleType;
import com.datastax.oss.driver.api.core.type.UserDefinedType;
import com.datastax.oss.driver.api.core.type.codec.TypeCodec;
import com.datastax.oss.driver.api.core.type.codec.registry.CodecRegistry;
import com.datastax.oss.driver.internal.core.type.PrimitiveType;
import com.datastax.oss.protocol.internal.util.Bytes;
import dev.tutti.cql.types.CollectionType;
import dev.tutti.cql.types.CqlType;
import dev.tutti.cql.types.NativeType;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;

/** One of the two servers: runs statements through the stock driver and reduces the answers to comparable text. */
final class ComparedServer implements AutoCloseable {
    /**
     * An answer.
     *
     * @param lines what must be equal: the metadata and the rows' bytes, or the error class
     * @param errorMessage empty on success
     */
    record Outcome(List<String> lines, String errorMessage) {
        boolean isInvalid() {
            return lines.contains("InvalidQueryException");
        }
    }

    static final String INTERNAL_ERROR = "ServerError";

    /** The custom type with which Cassandra describes the min or max of a timeuuid. */
    private static final String LEGACY_TIMEUUID = "'org.apache.cassandra.db.marshal.LegacyTimeUUIDType'";

    private static final int CQL_PORT = 9042;

    private final CqlSession session;

    ComparedServer(String address) {
        session = CqlSession.builder()
                .addContactPoint(new InetSocketAddress(address, CQL_PORT))
                .withLocalDatacenter("dc1")
                .withConfigLoader(DriverConfigLoader.programmaticBuilder()
                        .withString(DefaultDriverOption.PROTOCOL_VERSION, "V4")
                        .withString(DefaultDriverOption.REQUEST_CONSISTENCY, "QUORUM")
                        .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, Duration.ofSeconds(30))
                        .withBoolean(DefaultDriverOption.METADATA_SCHEMA_ENABLED, false)
                        .withBoolean(DefaultDriverOption.REQUEST_LOG_WARNINGS, false)
                        .build())
                .build();
    }

    /** Creates an empty keyspace with three copies, or as many as there are nodes. */
    void recreateKeyspace(String name) {
        int factor = Math.min(3, session.getMetadata().getNodes().size());
        session.execute("DROP KEYSPACE IF EXISTS " + name);
        session.execute("CREATE KEYSPACE " + name
                + " WITH replication = {'class': 'SimpleStrategy', 'replication_factor': " + factor + "}");
    }

    Outcome execute(GeneratedStatement generated) {
        var lines = new ArrayList<String>();
        try {
            Statement<?> statement = generated.markerLiterals().isEmpty()
                    ? SimpleStatement.newInstance(generated.text())
                    : bind(session.prepare(generated.text()), generated.markerLiterals(), lines);
            int pageSize = generated.pageSize() == 0 ? Integer.MAX_VALUE : generated.pageSize();
            ResultSet result = session.execute(
                    statement.setQueryTimestamp(generated.timestampMicros()).setPageSize(pageSize));
            lines.add("columns " + describe(result.getColumnDefinitions()));
            result.forEach(row -> lines.add(formatRow(row)));
            return new Outcome(lines, "");
        } catch (CoordinatorException error) {
            return new Outcome(List.of(error.getClass().getSimpleName()), String.valueOf(error.getMessage()));
        } catch (AllNodesFailedException failure) {
            return new Outcome(List.of(INTERNAL_ERROR), String.valueOf(failure.getMessage()));
        }
    }

    private static BoundStatement bind(PreparedStatement prepared, List<String> literals, List<String> lines) {
        ColumnDefinitions variables = prepared.getVariableDefinitions();
        lines.add("variables " + describe(variables));
        BoundStatement statement = prepared.bind();
        for (int index = 0; index < literals.size(); index++) {
            if (!literals.get(index).equals(GeneratedStatement.UNSET)) {
                statement = statement.setBytesUnsafe(index, encode(variables.get(index), literals.get(index)));
            }
        }
        return statement;
    }

    /** Encodes a literal; one that the driver cannot parse for the variable's type becomes a malformed value. */
    private static ByteBuffer encode(ColumnDefinition variable, String literal) {
        TypeCodec<Object> codec = CodecRegistry.DEFAULT.codecFor(variable.getType());
        try {
            ByteBuffer value = codec.encode(codec.parse(literal), ProtocolVersion.V4);
            if (value == null || variable.getType() instanceof PrimitiveType) {
                return value;
            }
            // Cassandra does not sort bound sets and maps within tuples or descending keys, and then misorders them.
            CqlType type = convertType(variable.getType());
            return ByteBuffer.wrap(type.validate(Bytes.getArray(value)));
        } catch (IllegalArgumentException | NullPointerException _) {
            return ByteBuffer.wrap(new byte[] {0, 0, 1});
        }
    }

    private static CqlType convertType(DataType type) {
        return switch (type) {
            case ListType list -> CollectionType.listOf(convertType(list.getElementType()));
            case SetType set -> CollectionType.setOf(convertType(set.getElementType()));
            case MapType map -> CollectionType.mapOf(convertType(map.getKeyType()), convertType(map.getValueType()));
            case TupleType tuple -> convertComponents(tuple.getComponentTypes());
            case UserDefinedType userType -> convertComponents(userType.getFieldTypes());
            default -> NativeType.findByName(type.asCql(false, true)).orElseThrow();
        };
    }

    private static CqlType convertComponents(List<DataType> types) {
        return new dev.tutti.cql.types.TupleType(
                types.stream().map(ComparedServer::convertType).toList());
    }

    private static List<String> describe(ColumnDefinitions columns) {
        return StreamSupport.stream(columns.spliterator(), false)
                .map(column -> column.getName().asInternal() + " "
                        + column.getType().asCql(false, true).replace(LEGACY_TIMEUUID, "timeuuid")
                        + (column.getType() instanceof UserDefinedType type ? type.getFieldNames() : ""))
                .toList();
    }

    private static String formatRow(Row row) {
        return IntStream.range(0, row.size())
                .mapToObj(index -> formatValue(row, index))
                .toList()
                .toString();
    }

    private static String formatValue(Row row, int index) {
        if (row.isNull(index)) {
            return "null";
        }
        if (!row.getColumnDefinitions().get(index).getName().asInternal().startsWith("ttl(")) {
            return Bytes.toHexString(row.getBytesUnsafe(index));
        }
        Object value = row.getObject(index);
        return (value instanceof List<?> items ? items : List.of(value))
                .stream()
                        .map(seconds -> seconds == null ? -1 : (Integer) seconds / StatementGenerator.TTL_STEP_SECONDS)
                        .toList()
                        .toString();
    }

    @Override
    public void close() {
        session.close();
    }
}
