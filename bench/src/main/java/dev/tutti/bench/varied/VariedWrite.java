package dev.tutti.bench.varied;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.BatchableStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import dev.tutti.bench.client.DriverErrors;
import dev.tutti.bench.workload.RowValues;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;

/** Builds and sends one request that writes one table, and reports it to the table's checker. Not thread-safe. */
final class VariedWrite {
    /** Cassandra refuses a batch of 50 KiB over several partitions. */
    private static final int MAX_PARTITIONS_BATCH_BYTES = 24 << 10;

    private static final int MAX_DELETED_ROW_COUNT = 8;

    private final VariedTable table;
    private final Statements statements;
    private final long version;
    private final List<BatchableStatement<?>> entries = new ArrayList<>(1);
    private final List<Change> changes = new ArrayList<>(2);
    private BatchType batchType = BatchType.UNLOGGED;
    private long timestamp;
    private int byteCount;

    /** Sets the registers from start to end, exclusive, to version. */
    private record Change(int start, int end, long version) {}

    /** @param version an insert version; a delete uses the next one. The table's start version makes a preload. */
    VariedWrite(VariedTable table, Statements statements, long version) {
        this.table = table;
        this.statements = statements;
        this.version = version;
        timestamp = version;
    }

    /** Adds a write of kind to a random part of partition; a batch over partitions takes further ones from partitions. */
    void add(WriteKind kind, IntSupplier partitions, RandomGenerator random) {
        int partition = partitions.getAsInt();
        int rowCount = table.getRowCount(partition);
        int row = random.nextInt(rowCount);
        int main = table.getMainRegister(partition, row);
        switch (kind) {
            case INSERT -> addInsert(partition, row);
            case UPDATE_DETAILS -> {
                var values = new ArrayList<ByteBuffer>();
                addCells(table.spec.detailCells(), partition, main + 1, values);
                addEntry(kind, values, partition, row);
            }
            case UPDATE_STATIC -> addStatic(partition);
            case ADD_ELEMENT, DELETE_ELEMENT ->
                addElement(kind, partition, row, random.nextInt(table.spec.elementCount()));
            case BATCH -> {
                batchType = table.mix.isBatchLogged() ? BatchType.LOGGED : BatchType.UNLOGGED;
                for (int index = 0; index < Math.min(rowCount, table.mix.batchRowCount()); index++) {
                    addInsert(partition, (row + index) % rowCount);
                }
            }
            case PARTITIONS_BATCH -> addPartitionsBatch(partition, partitions, random);
            case DELETE_DETAILS -> {
                addDeletion(main + 1, main + 2);
                addEntry(kind, new ArrayList<>(), partition, row);
            }
            case DELETE_ROW -> addRowDeletion(partition, row);
            case DELETE_RANGE -> addRangeDeletion(partition, row, 1 + random.nextInt(MAX_DELETED_ROW_COUNT));
            case DELETE_PARTITION -> {
                // Large partitions are deleted as much more rarely, or inserts could not keep them filled.
                if (row < MAX_DELETED_ROW_COUNT) {
                    addPartitionDeletion(partition);
                } else {
                    addRowDeletion(partition, row);
                }
            }
        }
    }

    void addInsert(int partition, int row) {
        int main = table.getMainRegister(partition, row);
        var values = new ArrayList<ByteBuffer>();
        addCells(table.spec.mainCells(), partition, main, values);
        if (!table.spec.detailCells().isEmpty()) {
            addCells(table.spec.detailCells(), partition, main + 1, values);
        }
        int elementCount = table.spec.elementCount();
        if (elementCount > 0) {
            int presentCount = 1 + Math.floorMod(table.hashRegister(partition, main, version), elementCount);
            int first = table.getElementRegister(partition, row, 0);
            values.add(encodeElements(partition, row, 0, presentCount, table.spec.isMap()));
            changes.add(new Change(first, first + presentCount, version));
            // Replacing a collection deletes its elements just below the timestamp.
            changes.add(new Change(first + presentCount, first + elementCount, version - 1));
        }
        addEntry(WriteKind.INSERT, values, partition, row);
    }

    void addStatic(int partition) {
        var values = new ArrayList<ByteBuffer>();
        addCells(VariedTable.STATIC_CELLS, partition, table.getStaticRegister(partition), values);
        table.keys.addPartitionKey(partition, values);
        bindEntry(WriteKind.UPDATE_STATIC, values);
    }

    int getByteCount() {
        return byteCount;
    }

    private void addPartitionsBatch(int firstPartition, IntSupplier partitions, RandomGenerator random) {
        for (int partition = firstPartition; entries.size() < table.mix.keyCount(); partition = partitions.getAsInt()) {
            int changeCount = changes.size();
            addInsert(partition, random.nextInt(table.getRowCount(partition)));
            if (entries.size() > 1 && byteCount > MAX_PARTITIONS_BATCH_BYTES) {
                entries.removeLast();
                changes.subList(changeCount, changes.size()).clear();
                return;
            }
        }
    }

    private void addElement(WriteKind kind, int partition, int row, int element) {
        int register = table.getElementRegister(partition, row, element);
        var values = new ArrayList<ByteBuffer>();
        if (kind == WriteKind.ADD_ELEMENT && table.spec.isMap()) {
            values.add(table.spec.elementType().encode(element));
            values.add(encodeMapValue(partition, register));
        } else {
            values.add(encodeElements(partition, row, element, element + 1, false));
        }
        if (kind == WriteKind.ADD_ELEMENT) {
            changes.add(new Change(register, register + 1, version));
        } else {
            addDeletion(register, register + 1);
        }
        addEntry(kind, values, partition, row);
    }

    private ByteBuffer encodeElements(int partition, int row, int start, int end, boolean isMap) {
        var items = new ArrayList<ByteBuffer>();
        for (int element = start; element < end; element++) {
            items.add(table.spec.elementType().encode(element));
            if (isMap) {
                items.add(encodeMapValue(partition, table.getElementRegister(partition, row, element)));
            }
        }
        ByteBuffer collection =
                ByteBuffer.allocate(Integer.BYTES + countBytes(items)).putInt(end - start);
        items.forEach(item -> collection.putInt(item.remaining()).put(item));
        return collection.flip();
    }

    private ByteBuffer encodeMapValue(int partition, int register) {
        return RowValues.encodeVersion(version, table.hashRegister(partition, register, version));
    }

    private void addRowDeletion(int partition, int row) {
        addDeletion(table.getMainRegister(partition, row), table.getMainRegister(partition, row + 1));
        addEntry(WriteKind.DELETE_ROW, new ArrayList<>(), partition, row);
    }

    private void addRangeDeletion(int partition, int row, int maxRowCount) {
        int endRow = table.getSliceEnd(partition, row, maxRowCount);
        addDeletion(table.getMainRegister(partition, row), table.getMainRegister(partition, endRow));
        bindEntry(WriteKind.DELETE_RANGE, table.keys.encodeSlice(partition, row, endRow));
    }

    private void addPartitionDeletion(int partition) {
        addDeletion(table.getStaticRegister(partition), table.getStaticRegister(partition + 1));
        var values = new ArrayList<ByteBuffer>();
        table.keys.addPartitionKey(partition, values);
        bindEntry(WriteKind.DELETE_PARTITION, values);
    }

    private void addDeletion(int start, int end) {
        timestamp = version + 1;
        changes.add(new Change(start, end, timestamp));
    }

    private void addCells(List<CellType> types, int partition, int register, List<ByteBuffer> values) {
        table.addCells(types, table.hashRegister(partition, register, version), version, values);
        changes.add(new Change(register, register + 1, version));
    }

    private void addEntry(WriteKind kind, List<ByteBuffer> values, int partition, int row) {
        table.keys.addPartitionKey(partition, values);
        table.keys.addClustering(row, values);
        bindEntry(kind, values);
    }

    private void bindEntry(WriteKind kind, List<ByteBuffer> values) {
        byteCount += countBytes(values);
        entries.add(statements.bindWrite(kind, version == table.startVersion, values));
    }

    private static int countBytes(List<ByteBuffer> values) {
        int count = 0;
        for (ByteBuffer value : values) {
            count += Integer.BYTES + value.remaining();
        }
        return count;
    }

    CompletionStage<?> send(ConsistencyLevel consistency) {
        forEachRegister(this::recordIssue);
        Statement<?> request =
                entries.size() == 1 ? entries.getFirst() : BatchStatement.newInstance(batchType, entries);
        // The server takes a default timestamp for the client's clock, so that of a preload must stay the present.
        Statement<?> timedRequest = version == table.startVersion ? request : request.setQueryTimestamp(timestamp);
        return statements
                .session
                .executeAsync(timedRequest.setConsistencyLevel(consistency))
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        forEachRegister(table.checker::recordAcknowledgement);
                    } else if (DriverErrors.isRefusal(failure) && version != table.startVersion) {
                        forEachRegister(this::recordRefusal);
                    }
                });
    }

    /** A register that only the preload filled does not count as written. */
    private void recordIssue(int register, long issuedVersion) {
        if (issuedVersion != table.startVersion) {
            table.checker.recordIssue(register, issuedVersion);
        }
    }

    /** A set's element does not show which write added it. */
    private void recordRefusal(int register, long refusedVersion) {
        if (!table.isSetElement(register)) {
            table.checker.recordRefusal(register, refusedVersion);
        }
    }

    private interface RegisterAction {
        void apply(int register, long version);
    }

    private void forEachRegister(RegisterAction action) {
        for (Change change : changes) {
            for (int register = change.start(); register < change.end(); register++) {
                action.apply(register, change.version());
            }
        }
    }
}
