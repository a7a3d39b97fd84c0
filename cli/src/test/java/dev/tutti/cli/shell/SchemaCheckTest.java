package dev.tutti.cli.shell;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.ColumnDefinition;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.detach.AttachmentPoint;
import com.datastax.oss.driver.api.core.metadata.Metadata;
import com.datastax.oss.driver.api.core.metadata.schema.ColumnMetadata;
import com.datastax.oss.driver.api.core.metadata.schema.KeyspaceMetadata;
import com.datastax.oss.driver.api.core.type.DataTypes;
import com.datastax.oss.driver.internal.core.cql.DefaultColumnDefinition;
import com.datastax.oss.driver.internal.core.cql.DefaultColumnDefinitions;
import com.datastax.oss.driver.internal.core.metadata.schema.DefaultColumnMetadata;
import com.datastax.oss.driver.internal.core.metadata.schema.DefaultTableMetadata;
import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.response.result.ColumnSpec;
import com.datastax.oss.protocol.internal.response.result.RawType;
import dev.tutti.cli.support.Login;
import java.io.PrintWriter;
import java.io.Writer;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaCheckTest {
    @ParameterizedTest
    @ValueSource(strings = {"COPY test.t TO '%s'", "COPY test.t FROM '%s' WITH HEADER = false"})
    void refusesCopyIfSchemaOfConnectedNodeLacksColumn(String template, @TempDir Path directory) {
        var output = new PrintWriter(Writer.nullWriter());
        var runner = new ShellExecutor(
                new ShellSession(Login.NONE, (_, _) -> createStaleSession("id", "title", "note")),
                output,
                output,
                () -> true);

        assertThatThrownBy(() -> runner.runStatement(template.formatted(directory.resolve("t.csv"))))
                .hasMessageContaining("lacks the column note");
    }

    @Test
    void refusesImportWithoutHeaderIfTableWasCreatedAgainWithAnotherKey() {
        var output = new PrintWriter(Writer.nullWriter());
        var runner = new ShellExecutor(
                new ShellSession(Login.NONE, (_, _) -> createStaleSession("title", "id")), output, output, () -> true);

        assertThatThrownBy(() -> runner.runStatement("COPY test.t FROM 't.csv' WITH HEADER = false"))
                .hasMessageContaining("has the columns [title, id]");
    }

    /** Its schema has the key id and the column title. */
    private static CqlSession createStaleSession(String... resultColumnNames) {
        var keyspaceName = CqlIdentifier.fromInternal("test");
        var tableName = CqlIdentifier.fromInternal("t");
        ColumnMetadata key = new DefaultColumnMetadata(
                keyspaceName, tableName, CqlIdentifier.fromInternal("id"), DataTypes.INT, false);
        ColumnMetadata title = new DefaultColumnMetadata(
                keyspaceName, tableName, CqlIdentifier.fromInternal("title"), DataTypes.INT, false);
        var table = new DefaultTableMetadata(
                keyspaceName,
                tableName,
                null,
                false,
                false,
                List.of(key),
                Map.of(),
                Map.of(key.getName(), key, title.getName(), title),
                Map.of(),
                Map.of());
        var keyspace = createStub(KeyspaceMetadata.class, Map.of("getTable", Optional.of(table)));
        var schema = createStub(Metadata.class, Map.of("getKeyspace", Optional.of(keyspace)));
        var columns = DefaultColumnDefinitions.valueOf(
                Stream.of(resultColumnNames).map(SchemaCheckTest::createColumn).toList());
        var result = createStub(ResultSet.class, Map.of("getColumnDefinitions", columns));
        return createStub(
                CqlSession.class,
                Map.of(
                        "refreshSchemaAsync",
                        CompletableFuture.completedFuture(schema),
                        "execute",
                        result,
                        "isClosed",
                        false));
    }

    private static <T> T createStub(Class<T> type, Map<String, Object> resultsByMethodName) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, _) -> Objects.requireNonNull(resultsByMethodName.get(method.getName()), method::toString)));
    }

    private static ColumnDefinition createColumn(String name) {
        RawType type = RawType.PRIMITIVES.get(ProtocolConstants.DataType.INT);
        return new DefaultColumnDefinition(new ColumnSpec("test", "t", name, 0, type), AttachmentPoint.NONE);
    }
}
