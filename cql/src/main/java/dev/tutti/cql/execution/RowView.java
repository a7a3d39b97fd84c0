package dev.tutti.cql.execution;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowKeys;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.types.CollectionType;
import dev.tutti.cql.types.CqlType;
import dev.tutti.cql.types.UserType;
import dev.tutti.replication.request.counter.CounterCells;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.BiConsumer;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A reusable cursor over the live rows of a read result, which copies column values to a response without creating
 * objects. Not thread-safe.
 */
public final class RowView {
    private static final int SLOT_LENGTH = 3;
    private static final int SOURCE = 0;
    private static final int LOCATION = 1;
    private static final int LAST_ROW_NUMBER = 2;
    private static final int IN_ROWS = 0;
    private static final int IN_CLUSTERING = 1;
    private static final int IN_PARTITION_KEY = 2;

    private static final int SKIPPED_BYTES_PER_COST = 64;

    private final RowCursor row = new RowCursor();
    private final AtomCursor atom = new AtomCursor();
    private final ByteReader keyReader = new ByteReader();
    private final ByteWriter invertedKey = new ByteWriter();
    private final ByteWriter clusteringValues = new ByteWriter();
    private final IntArrayList reversedRowOffsets = new IntArrayList();

    /**
     * One slot per column id: the array that holds the value, its offset and length there, and the number of the last
     * row for which it is valid. Row numbers only grow, so moving to the next row clears nothing.
     */
    private long[] slots = {};

    /** By clustering position: where the column's encoding ends within the row key. */
    private int[] clusteringEnds = {};

    private Column[] clustering = {};
    private byte[] partitionKey = Bytes.EMPTY;
    private byte[] rows = Bytes.EMPTY;

    /** The command, if it has element slices. The rows may have some cells outside them, without their values. */
    private @Nullable ReadCommand slicedCommand;

    private int lastKeyColumnId;
    private long nowSeconds;
    private boolean isReversed;
    private long rowNumber;

    /** Above the numbers of all rows of the result, so that the partition key and static values outlast them. */
    private long lastRowNumber;

    private int staticBodyOffset;
    private int staticBodyLength;
    private boolean hasLiveStaticRow;
    private boolean isAtRegularRow;

    /** Whether the current row's key has not been decoded yet. Many statements select none of its columns. */
    private boolean hasEncodedClustering;

    /** If so, {@link #next} decodes each key, which is faster than doing so on demand. */
    private boolean selectsClustering;

    /** Positions the view before the first row of a row list that answers command. */
    public void open(Table table, ReadCommand command, byte[] newRows) {
        int idLimit = table.getColumnIdLimit();
        if (clusteringEnds.length < idLimit) {
            slots = new long[idLimit * SLOT_LENGTH];
            clusteringEnds = new int[idLimit];
        }
        rowNumber = lastRowNumber + 1;
        lastRowNumber = rowNumber + newRows.length + 1;
        clustering = table.getClusteringArray();
        lastKeyColumnId = clustering.length == 0 ? 0 : clustering[clustering.length - 1].id();
        selectsClustering = false;
        for (Column column : clustering) {
            selectsClustering |= !command.isUnselected(column.id());
        }
        partitionKey = command.key().bytes();
        rows = newRows;
        slicedCommand = command.elementSlices().isEmpty() ? null : command;
        nowSeconds = command.nowSeconds();
        isReversed = command.isReversed();
        locatePartitionKey(table.getPartitionKey());
        readHeader();
        reversedRowOffsets.clear();
        while (isReversed && row.next()) {
            reversedRowOffsets.addInt(row.rowOffset());
        }
    }

    private void locatePartitionKey(List<Column> columns) {
        if (columns.size() == 1) {
            setValue(columns.getFirst().id(), IN_PARTITION_KEY, 0, partitionKey.length, lastRowNumber);
            return;
        }
        keyReader.reset(partitionKey, 0, partitionKey.length);
        for (int index = 0; index < columns.size(); index++) {
            int length = keyReader.readUnsignedShort();
            setValue(columns.get(index).id(), IN_PARTITION_KEY, keyReader.skip(length + 1), length, lastRowNumber);
        }
    }

    /** Loads the static row, and leaves the cursor before the first regular row. */
    private void readHeader() {

        staticBodyLength = 0;
        staticBodyOffset = 0;
        hasLiveStaticRow = false;
        isAtRegularRow = false;
        hasEncodedClustering = false;
        for (row.reset(rows); row.next(); ) {
            if (row.isRegular()) {
                moveBefore(row.rowOffset());
                return;
            }
            if (row.keyKind() == RowKeys.STATIC) {
                staticBodyOffset = row.bodyOffset();
                staticBodyLength = row.bodyLength();
                hasLiveStaticRow = loadCells(lastRowNumber);
            }
        }
    }

    private void moveBefore(int rowOffset) {
        row.reset(rows, rowOffset, rows.length - rowOffset);
    }

    /**
     * Moves to the next live row in the direction of the read. Once this returns false, the view shows the partition
     * key and the static columns, and null in all others.
     */
    public boolean next() {
        while (advance()) {
            rowNumber++;
            if (loadCells(rowNumber)) {
                hasEncodedClustering = true;
                if (selectsClustering) {
                    loadClustering();
                }
                isAtRegularRow = true;
                return true;
            }
        }
        rowNumber++;
        isAtRegularRow = false;
        hasEncodedClustering = false;
        return false;
    }

    private boolean advance() {
        if (isReversed) {
            moveBefore(reversedRowOffsets.isEmpty() ? rows.length : reversedRowOffsets.popInt());
        }
        return row.next();
    }

    /**
     * Returns whether the row has a live atom. Columns that a newer schema added count, but are not shown. A cell of a
     * clustering column only holds the exact form of its value, and does not count. The newest one is shown.
     */
    private boolean loadCells(long validRowNumber) {
        boolean isLive = false;
        int keyColumnId = Atoms.ROW_MARKER_COLUMN;
        long keyTimestamp = Long.MIN_VALUE;
        boolean hasAtom = atom.reset(row).next();
        while (hasAtom) {
            int columnId = atom.columnId();
            boolean isAtomLive = atom.isLive(nowSeconds);
            if (isAtomLive && (columnId > lastKeyColumnId || columnId == Atoms.ROW_MARKER_COLUMN)) {
                isLive = true;
                if (columnId < clusteringEnds.length) {
                    setValue(columnId, IN_ROWS, atom.valueOffset(), atom.valueLength(), validRowNumber);
                }
            } else if (isAtomLive && (columnId != keyColumnId || atom.timestamp() >= keyTimestamp)) {
                keyColumnId = columnId;
                keyTimestamp = atom.timestamp();
                setValue(columnId, IN_ROWS, atom.valueOffset(), atom.valueLength(), validRowNumber);
            }
            // One live element stands for its collection.
            boolean isLiveElement = isAtomLive && atom.hasPath() && columnId > lastKeyColumnId;
            hasAtom = isLiveElement ? atom.nextFromColumn(columnId + 1) : atom.next();
        }
        return isLive;
    }

    private void loadClustering() {
        hasEncodedClustering = false;
        clusteringValues.clear();
        int keyPosition = 1;
        for (int index = 0; index < clustering.length; index++) {
            Column column = clustering[index];
            int remainingLength = row.keyLength() - keyPosition;
            keyReader.reset(rows, row.keyOffset() + keyPosition, remainingLength);
            if (column.isDescending()) {
                invertRemainingKey();
            }
            int start = clusteringValues.length();
            column.type().decodeOrdered(keyReader, clusteringValues);
            if (slots[column.id() * SLOT_LENGTH + LAST_ROW_NUMBER] != rowNumber) {
                setValue(column.id(), IN_CLUSTERING, start, clusteringValues.length() - start, rowNumber);
            }
            keyPosition += remainingLength - keyReader.remaining();
            clusteringEnds[index] = keyPosition;
        }
    }

    private void invertRemainingKey() {
        int length = keyReader.remaining();
        invertedKey.clear().reserve(length);
        byte[] inverted = invertedKey.array();
        for (int index = 0, offset = keyReader.position(); index < length; index++) {
            inverted[index] = (byte) ~rows[offset + index];
        }
        keyReader.reset(inverted, 0, length);
    }

    private void setValue(int columnId, int source, int offset, int length, long validRowNumber) {
        int slot = columnId * SLOT_LENGTH;
        slots[slot + SOURCE] = source;
        slots[slot + LOCATION] = (long) offset << Integer.SIZE | length;
        slots[slot + LAST_ROW_NUMBER] = validRowNumber;
    }

    public boolean hasLiveStaticRow() {
        return hasLiveStaticRow;
    }

    public boolean isAtRegularRow() {
        return isAtRegularRow;
    }

    public boolean hasRowMarker() {
        return slots[Atoms.ROW_MARKER_COLUMN * SLOT_LENGTH + LAST_ROW_NUMBER] == rowNumber;
    }

    public byte[] copyRowKey() {
        return row.copyKey();
    }

    /** Returns the part of the row key that holds the first columnCount clustering columns; empty without a row. */
    public byte[] copyRowKeyPrefix(int columnCount) {
        if (hasEncodedClustering) {
            loadClustering();
        }
        return isAtRegularRow
                ? Arrays.copyOfRange(rows, row.keyOffset(), row.keyOffset() + clusteringEnds[columnCount - 1])
                : Bytes.EMPTY;
    }

    /** Appends the column's value as [bytes]. */
    public void writeValue(Column column, ByteWriter output) {
        if (!column.type().isMultiCell()) {
            writeCell(column.id(), output);
            return;
        }
        int fieldOffset = Wire.beginBytes(output);
        boolean hasCell = switch (column.type()) {
            case UserType type -> writeFields(column, type, output, this::writeCellValue);
            case CollectionType type -> writeCollection(column, type, output);
            default -> writeCounter(column, output);
        };
        Wire.endBytes(output, fieldOffset);
        if (!hasCell) {
            output.truncate(fieldOffset);
            output.writeInt(Wire.NULL_LENGTH);
        }
    }

    /** Returns whether the counter has a cell. */
    private boolean writeCounter(Column column, ByteWriter output) {
        long sum = 0;
        boolean hasCell = false;
        for (openCells(column); nextCell(column); hasCell = true) {
            sum += CounterCells.getSum(atom);
        }
        output.writeLong(sum);
        return hasCell;
    }

    private void writeCellValue(AtomCursor cell, ByteWriter output) {
        output.writeInt(cell.valueLength()).writeBytes(rows, cell.valueOffset(), cell.valueLength());
    }

    /**
     * Appends [bytes] for each field of a non-frozen column: what cellWriter appends for its cell, or null. Returns
     * whether any field has a cell. Fields that a newer schema added are not shown.
     */
    public boolean writeFields(
            Column column, UserType type, ByteWriter output, BiConsumer<AtomCursor, ByteWriter> cellWriter) {
        openCells(column);
        boolean hasAnyCell = false;
        boolean hasCell = nextCell(column);
        for (int index = 0; index < type.getFieldCount(); index++) {
            if (hasCell && getFieldIndex() == index) {
                cellWriter.accept(atom, output);
                hasAnyCell = true;
                hasCell = nextCell(column);
            } else {
                output.writeInt(Wire.NULL_LENGTH);
            }
        }
        return hasAnyCell;
    }

    /** Returns the index of the field whose cell {@link #nextCell} has reached. */
    public int getFieldIndex() {
        return Bytes.getShort(rows, atom.pathOffset());
    }

    /** Appends as [bytes] the value of a column that is one cell. */
    public void writeCell(int columnId, ByteWriter output) {
        int slot = columnId * SLOT_LENGTH;
        if (!locateValue(columnId)) {
            output.writeInt(Wire.NULL_LENGTH);
            return;
        }
        long location = slots[slot + LOCATION];
        int length = (int) location;
        int start = output.reserve(Integer.BYTES + Math.max(length, Bytes.SHORT_COPY_BYTES));
        byte[] target = output.array();
        Bytes.putInt(target, start, length);
        Bytes.copyShort(getSource(slot), (int) (location >>> Integer.SIZE), target, start + Integer.BYTES, length);
        output.truncate(start + Integer.BYTES + length);
    }

    /** Returns a reader of the value of a column that is one cell; a null value is empty. */
    public ByteReader openValue(int columnId) {
        int slot = columnId * SLOT_LENGTH;
        if (!locateValue(columnId)) {
            return new ByteReader(Bytes.EMPTY);
        }
        long location = slots[slot + LOCATION];
        return new ByteReader(getSource(slot), (int) (location >>> Integer.SIZE), (int) location);
    }

    /** Returns whether the column has a value, which its slot then locates. */
    private boolean locateValue(int columnId) {
        int index = columnId * SLOT_LENGTH + LAST_ROW_NUMBER;
        if (slots[index] < rowNumber && hasEncodedClustering) {
            loadClustering();
        }
        return slots[index] >= rowNumber;
    }

    private byte[] getSource(int slot) {
        return switch ((int) slots[slot + SOURCE]) {
            case IN_ROWS -> rows;
            case IN_CLUSTERING -> clusteringValues.array();
            default -> partitionKey;
        };
    }

    /** Returns whether the collection has an entry. */
    private boolean writeCollection(Column column, CollectionType type, ByteWriter output) {
        int countOffset = output.reserve(Integer.BYTES);
        int entryCount = 0;
        CqlType keyType = type.getKeyType();
        boolean isLossy = keyType.hasLossyOrder();
        for (openCells(column); nextCell(column); entryCount++) {
            if (type.kind() == CollectionType.Kind.LIST) {
                writeCellValue(atom, output);
                continue;
            }
            boolean isKeyInCell = isLossy || (type.kind() == CollectionType.Kind.SET && atom.valueLength() > 0);
            int keyFieldLength = isKeyInCell ? Integer.BYTES + Bytes.getInt(rows, atom.valueOffset()) : 0;
            if (isKeyInCell) {
                output.writeBytes(rows, atom.valueOffset(), keyFieldLength);
            } else {
                int keyOffset = Wire.beginBytes(output);
                keyType.decodeOrdered(keyReader.reset(rows, atom.pathOffset(), atom.pathLength()), output);
                Wire.endBytes(output, keyOffset);
            }
            if (type.kind() == CollectionType.Kind.MAP) {
                int valueLength = atom.valueLength() - keyFieldLength;
                output.writeInt(valueLength).writeBytes(rows, atom.valueOffset() + keyFieldLength, valueLength);
            }
        }
        Bytes.putInt(output.array(), countOffset, entryCount);
        return entryCount > 0;
    }

    /** Returns the work of finding a non-key column's cells, in units of one copied byte. */
    public int estimateSearchCost(Column column) {
        return (column.isStatic() ? staticBodyLength : isAtRegularRow ? row.bodyLength() : 0) / SKIPPED_BYTES_PER_COST;
    }

    /** Returns the stored size of the current row, with its keys and the static columns. */
    public int getRowBytes() {
        return partitionKey.length + staticBodyLength + (isAtRegularRow ? row.keyLength() + row.bodyLength() : 0);
    }

    /** Starts an iteration with {@link #nextCell} over a non-key column, and returns the cursor that it moves. */
    public AtomCursor openCells(Column column) {
        if (column.isStatic()) {
            return atom.reset(rows, staticBodyOffset, staticBodyLength);
        }
        return isAtRegularRow ? atom.reset(row) : atom.reset(rows, 0, 0);
    }

    /** Moves to the column's next live cell and returns whether there is one. */
    public boolean nextCell(Column column) {
        while (atom.nextFromColumn(column.id()) && atom.columnId() <= column.id()) {
            if (atom.columnId() == column.id()
                    && atom.isLive(nowSeconds)
                    && (slicedCommand == null || !slicedCommand.isOutsideElementSlice(atom))) {
                return true;
            }
        }
        return false;
    }

    /** Receives a row that {@link #visitRows} has positioned the view at, and returns whether to go on. */
    @FunctionalInterface
    public interface RowVisitor<T> {
        boolean visitRow(T item, boolean exists);
    }

    /**
     * Positions a view that has just been opened at the row of each key, in no particular order. A row that does not
     * exist shows only the static columns. Returns false if the visitor has stopped early.
     */
    public <T> boolean visitRows(SortedMap<byte[], T> itemsByRowKey, RowVisitor<T> visitor) {
        List<T> absentItems = List.of();
        boolean hasRow = next();
        for (Map.Entry<byte[], T> entry : itemsByRowKey.entrySet()) {
            byte[] rowKey = entry.getKey();
            while (hasRow && row.compareKey(rowKey) < 0) {
                hasRow = next();
            }
            if (rowKey[0] == RowKeys.STATIC || (hasRow && row.compareKey(rowKey) == 0)) {
                if (!visitor.visitRow(entry.getValue(), rowKey[0] != RowKeys.STATIC || hasLiveStaticRow)) {
                    return false;
                }
            } else {
                absentItems = absentItems.isEmpty() ? new ArrayList<>() : absentItems;
                absentItems.add(entry.getValue());
            }
        }
        while (hasRow) {
            hasRow = next();
        }
        return absentItems.stream().allMatch(item -> visitor.visitRow(item, false));
    }
}
