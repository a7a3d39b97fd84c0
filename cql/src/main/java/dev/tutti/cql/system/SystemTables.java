package dev.tutti.cql.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tutti.cluster.MetadataView;
import dev.tutti.cluster.change.SchemaChange.ColumnDefinition;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.ColumnMetadata;
import dev.tutti.cluster.metadata.GracePolicy;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.metadata.TableOptions;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.cql.TableSizeSource;
import dev.tutti.cql.parser.CqlParser.CreateTableContext;
import dev.tutti.cql.parser.CqlParser.TableNameContext;
import dev.tutti.cql.parser.StatementParser;
import dev.tutti.cql.parser.Syntax;
import dev.tutti.cql.schema.PartitionSource;
import dev.tutti.cql.schema.SchemaCatalog;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.schema.TableDefinition;
import dev.tutti.cql.schema.TypeScope;
import dev.tutti.cql.types.Values;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The definitions of the tables that drivers read, and their content, which is cached per epoch. Thread-safe. */
public final class SystemTables {
    /** The Cassandra release whose behaviour drivers are told to expect. */
    static final String RELEASE_VERSION = "5.0.0";

    public static final String CQL_VERSION = "3.4.7";

    private static final String DEFINITIONS_RESOURCE = "system_tables.cql";
    private static final List<Table> TABLES = loadDefinitions();

    private record CachedContent(long epoch, RingView view, SystemTableContent content) {}

    private record ContentKey(int tableId, boolean hasTokensPerRange, boolean hasRemoteNodes) {}

    private final MetadataView cluster;
    private final int clientPort;
    private final SizeEstimates sizeEstimates;
    private final Map<ContentKey, CachedContent> contents = new ConcurrentHashMap<>();
    private volatile SchemaCatalog catalog;
    private volatile TokenColumns tokens;

    public SystemTables(MetadataView cluster, int clientPort, TableSizeSource tableSizes) {
        sizeEstimates = new SizeEstimates(cluster, tableSizes);
        this.cluster = cluster;
        this.clientPort = clientPort;
        catalog = new SchemaCatalog(cluster.getMetadata(), TABLES);
        tokens = new TokenColumns(cluster.getMetadata());
        // The control loop encodes them before any driver learns of the change and makes a shard read them.
        cluster.addMetadataListener(this::updateTokens);
    }

    private TokenColumns updateTokens(ClusterMetadata metadata) {
        TokenColumns current = tokens;
        if (!current.isValidAt(metadata)) {
            current = new TokenColumns(metadata);
            tokens = current;
        }
        return current;
    }

    /** Returns the catalog of the latest schema that this node has. */
    public SchemaCatalog getCatalog() {
        ClusterMetadata metadata = cluster.getMetadata();
        SchemaCatalog current = catalog;
        if (current.getSchemaEpoch() != SchemaCatalog.getSchemaEpoch(metadata)) {
            current = new SchemaCatalog(metadata, TABLES);
            catalog = current;
        }
        return current;
    }

    /** Returns table as a client with that view of the ring sees it. The future is complete unless the content is computed off the loop. */
    public CompletableFuture<PartitionSource> getContent(Table table, RingView view, EventLoop loop) {
        return table.getName().equals("size_estimates")
                ? sizeEstimates.getContent(table, loop)
                : CompletableFuture.completedFuture(getMetadataContent(table, view));
    }

    private PartitionSource getMetadataContent(Table table, RingView view) {
        ClusterMetadata metadata = cluster.getMetadata();
        boolean isSchemaTable = table.getKeyspaceName().equals("system_schema");
        // The epochs of a failure leave the schema as it is, and drivers read all of it just then.
        long epoch = isSchemaTable ? SchemaCatalog.getSchemaEpoch(metadata) : metadata.getEpoch();
        var key = new ContentKey(
                table.getId(), view.hasTokensPerRange(), !view.remoteNodeIds().isEmpty());
        CachedContent cached = contents.get(key);
        if (cached == null || cached.epoch() != epoch || !cached.view().equals(view)) {
            var content = new SystemTableContent(table);
            createRows(table, metadata, view).forEach(content::addRow);
            cached = new CachedContent(epoch, view, content);
            contents.put(key, cached);
        }
        return cached.content();
    }

    private Stream<Map<String, byte[]>> createRows(Table table, ClusterMetadata metadata, RingView view) {
        return switch (table.getKeyspaceName() + "." + table.getName()) {
            case "system.local" ->
                new NodeRows(metadata, updateTokens(metadata), clientPort, view)
                        .createLocalRows(cluster.getLocalNodeId());
            case "system.peers", "system.peers_v2" ->
                new NodeRows(metadata, updateTokens(metadata), clientPort, view)
                        .createPeerRows(cluster.getLocalNodeId());
            case "system_schema.keyspaces" -> SchemaRows.createKeyspaceRows(getCatalog());
            case "system_schema.tables" -> SchemaRows.createTableRows(getCatalog());
            case "system_schema.types" -> SchemaRows.createTypeRows(getCatalog());
            case "system_schema.columns" -> SchemaRows.createColumnRows(getCatalog());
            case "system_schema.dropped_columns" -> SchemaRows.createDroppedColumnRows(getCatalog());
            default -> Stream.of();
        };
    }

    private static List<Table> loadDefinitions() {
        try (var resource = requireNonNull(SystemTables.class.getResourceAsStream(DEFINITIONS_RESOURCE))) {
            var tables = new ArrayList<Table>();
            for (String text :
                    new String(resource.readAllBytes(), UTF_8).strip().split(";", 0)) {
                tables.add(createTable(
                        -1 - tables.size(), StatementParser.parseStatement(text).createTable()));
            }
            return List.copyOf(tables);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static Table createTable(int tableId, CreateTableContext statement) {
        var columns = new ArrayList<ColumnMetadata>();
        for (ColumnDefinition column :
                TableDefinition.parse(statement, TypeScope.SYSTEM).columns()) {
            long position = columns.stream()
                    .filter(earlier -> earlier.kind() == column.kind())
                    .count();
            columns.add(new ColumnMetadata(
                    ColumnMetadata.FIRST_ID + columns.size(),
                    column.name(),
                    column.kind(),
                    column.kind().isPrimaryKey() ? (int) position : -1,
                    column.type(),
                    column.isDescending()));
        }
        TableNameContext name = statement.tableName();
        var metadata = new TableMetadata(
                tableId,
                UUID.nameUUIDFromBytes(Values.ofText(name.getText())),
                0,
                Syntax.getName(name.name),
                columns,
                List.of(),
                List.of(),
                TableOptions.DEFAULT,
                new GracePolicy(0, 0, Long.MIN_VALUE),
                0);
        return new Table(Syntax.getName(name.keyspace), metadata, TypeScope.SYSTEM);
    }
}
