package dev.tutti.cql.schema;

import dev.tutti.cluster.metadata.ColumnKind;
import dev.tutti.cluster.metadata.ColumnMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.metadata.TypeMetadata;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowKeys;
import dev.tutti.cql.parser.Syntax;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.types.Values;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A version of a table's definition with resolved types, and the encodings of its keys. Immutable. */
public final class Table {
    /** Without omitted components, an ordered encoding is less than three times as long as its value. */
    private static final int MAX_ENCODED_KEY_LENGTH = 4 * Wire.MAX_SHORT_LENGTH;

    /** Twenty years. */
    public static final int MAX_TTL_SECONDS = 20 * 365 * 24 * 60 * 60;

    private final String keyspaceName;
    private final TableMetadata metadata;
    private final TypeScope types;
    private final List<TypeMetadata> usedTypes;
    private final List<Column> columns;
    private final Map<String, Column> columnsByName = new HashMap<>();
    private final List<Column> partitionKey;
    private final List<Column> clustering;
    private final Column[] clusteringArray;
    private final int columnIdLimit;
    private final boolean hasCounters;

    public Table(String keyspaceName, TableMetadata metadata, TypeScope types) {
        this.types = types;
        usedTypes = types.createGraph()
                .collectTypes(
                        metadata.columns().stream().map(ColumnMetadata::type).toList());
        this.keyspaceName = keyspaceName;
        this.metadata = metadata;
        columns = metadata.columns().stream()
                .map(column -> new Column(
                        column.id(),
                        column.name(),
                        column.kind(),
                        column.position(),
                        types.parseType(column.type()),
                        column.isDescending()))
                .sorted(Comparator.comparing(Column::kind)
                        .thenComparingInt(Column::position)
                        // As in Cassandra, a name that begins outside ASCII precedes the others.
                        .thenComparing(column -> column.name().compareTo("\u0080") < 0)
                        .thenComparing(column -> Values.ofText(column.name()), Arrays::compareUnsigned))
                .toList();
        columns.forEach(column -> columnsByName.put(column.name(), column));
        hasCounters = metadata.hasCounters();
        partitionKey = getColumns(ColumnKind.PARTITION_KEY);
        clustering = getColumns(ColumnKind.CLUSTERING);
        clusteringArray = clustering.toArray(Column[]::new);
        columnIdLimit = columns.stream().mapToInt(Column::id).max().orElseThrow() + 1;
    }

    public int getId() {
        return metadata.id();
    }

    /** Returns a number that identifies the table from its creation to its drop, across TRUNCATE. */
    public long getUuidHash() {
        return metadata.uuid().getMostSignificantBits() ^ metadata.uuid().getLeastSignificantBits();
    }

    public String getKeyspaceName() {
        return keyspaceName;
    }

    public String getName() {
        return metadata.name();
    }

    public TableMetadata getMetadata() {
        return metadata;
    }

    /** Returns the user-defined types of the table's keyspace. */
    public TypeScope getTypes() {
        return types;
    }

    /** Returns the user-defined types within the columns, at any depth. */
    public List<TypeMetadata> getUsedTypes() {
        return usedTypes;
    }

    /** Returns the columns in the order of {@code SELECT *}. */
    public List<Column> getColumns() {
        return columns;
    }

    private List<Column> getColumns(ColumnKind kind) {
        return List.copyOf(
                columns.stream().filter(column -> column.kind() == kind).toList());
    }

    public List<Column> getPartitionKey() {
        return partitionKey;
    }

    public List<Column> getClustering() {
        return clustering;
    }

    /** The same for a loop over rows. Do not modify the array. */
    public Column[] getClusteringArray() {
        return clusteringArray;
    }

    /** If so, all columns outside the primary key are counters. */
    public boolean hasCounters() {
        return hasCounters;
    }

    /** Returns a number above every column's id. */
    public int getColumnIdLimit() {
        return columnIdLimit;
    }

    public Column requireColumn(int columnId) {
        for (Column column : columns) {
            if (column.id() == columnId) {
                return column;
            }
        }
        throw CqlException.invalid("Undefined column id " + columnId + " in table " + this);
    }

    public Column requireColumn(String name) {
        Column column = columnsByName.get(name);
        if (column == null) {
            throw CqlException.invalid("Undefined column name " + Syntax.formatName(name) + " in table " + this);
        }
        return column;
    }

    /** Serializes the values of the partition key's columns as drivers do for routing. */
    public static byte[] serializePartitionKey(byte[][] values) {
        if (values.length == 1) {
            return values[0];
        }
        var key = new ByteWriter();
        for (byte[] value : values) {
            Wire.writeShortBytes(key, value);
            key.writeByte(0);
        }
        return key.toByteArray();
    }

    public PartitionKey createPartitionKey(byte[][] values) {
        byte[] key = serializePartitionKey(values);
        if (key.length == 0) {
            throw CqlException.invalid("Key may not be empty");
        }
        if (key.length > Wire.MAX_SHORT_LENGTH) {
            throw CqlException.limitExceeded("Key length", key.length, Wire.MAX_SHORT_LENGTH);
        }
        return PartitionKey.of(getId(), key);
    }

    /** Encodes values of the first clustering columns as a row key, or as the prefix of row keys. */
    public byte[] createRowKey(byte[][] values) {
        int valueByteCount = 0;
        for (byte[] value : values) {
            valueByteCount += value.length;
        }
        if (valueByteCount > Wire.MAX_SHORT_LENGTH) {
            throw CqlException.limitExceeded("Key length", valueByteCount, Wire.MAX_SHORT_LENGTH);
        }
        var key = new ByteWriter(1 + valueByteCount + 2 * values.length).writeByte(RowKeys.REGULAR);
        for (int index = 0; index < values.length; index++) {
            clustering.get(index).appendToRowKey(values[index], key);
        }
        checkEncodedKeyLength(key.length());
        return key.toByteArray();
    }

    /** Refuses the ordered encoding of a row key or an element's key that omitted tuple components have inflated. */
    public static void checkEncodedKeyLength(int length) {
        if (length > MAX_ENCODED_KEY_LENGTH) {
            throw CqlException.limitExceeded(
                    "Key length, with omitted tuple components,", length, MAX_ENCODED_KEY_LENGTH);
        }
    }

    @Override
    public String toString() {
        return Syntax.formatName(keyspaceName) + "." + Syntax.formatName(getName());
    }
}
