package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.storage.file.IndexEntry.Separator;
import java.util.List;
import org.agrona.collections.LongArrayList;

/** Writes the stored form of a {@link CompactIndex}. */
final class CompactIndexWriter {
    /** 0.8% false positives, which every read meets in each layer that lacks its partition. */
    private static final int PARTITION_FILTER_BITS = 7;

    /** 3% false positives, which a read of one row meets only in the layers that have its partition. */
    private static final int ROW_FILTER_BITS = 5;

    private CompactIndexWriter() {}

    /**
     * @param entries of adjacent blocks
     * @param partitionHashes all {@link FilterHashes} but those of rows
     * @param maxFilterShare see {@link FileOptions}
     */
    static ByteWriter write(
            List<IndexEntry> entries,
            int flags,
            LongArrayList partitionHashes,
            LongArrayList rowHashes,
            double maxFilterShare) {
        int tokenShift = Separator.MAX_FREE_TOKEN_BITS;
        long minToken = Long.MAX_VALUE;
        long maxToken = Long.MIN_VALUE;
        long maxHlcTime = Long.MIN_VALUE;
        for (IndexEntry entry : entries) {
            tokenShift = Math.min(tokenShift, entry.separator().freeTokenBits());
            minToken = Math.min(minToken, entry.separator().key().token());
            maxToken = Math.max(maxToken, entry.separator().key().token());
            maxHlcTime = Math.max(maxHlcTime, entry.maxHlcTime());
        }
        var keys = new ByteWriter();
        int[] keyFields = writeKeys(entries, keys);
        IndexEntry last = entries.getLast();
        int minTableId = entries.getFirst().separator().key().tableId();
        long minShiftedToken = minToken >> tokenShift;
        long firstOffset = entries.getFirst().blockOffset();
        int tableWidth = countBytes(last.separator().key().tableId() - minTableId);
        int tokenWidth = countBytes((maxToken >> tokenShift) - minShiftedToken);
        long dataBytes = last.blockOffset() + last.blockLength() - firstOffset;
        int endWidth = countBytes(dataBytes);
        int keyWidth = countBytes(keys.length());

        ByteWriter content = ContentMarker.write(new ByteWriter());
        content.writeByte(flags).writeInt(entries.size()).writeInt(minTableId);
        content.writeByte(tokenShift).writeLong(minShiftedToken);
        content.writeLong(maxHlcTime).writeLong(firstOffset);
        content.writeByte(tableWidth).writeByte(tokenWidth).writeByte(endWidth).writeByte(keyWidth);
        int maxFilterBits = RibbonFilter.computeMaxResultBits(partitionHashes.size(), maxFilterShare * dataBytes);
        RibbonFilter.write(partitionHashes, Math.min(PARTITION_FILTER_BITS, maxFilterBits), content);
        RibbonFilter.write(rowHashes, ROW_FILTER_BITS, content);
        for (int index = 0; index < entries.size(); index++) {
            IndexEntry entry = entries.get(index);
            PartitionKey key = entry.separator().key();
            content.writeLowBytes(key.tableId() - minTableId, tableWidth)
                    .writeLowBytes((key.token() >> tokenShift) - minShiftedToken, tokenWidth)
                    .writeLowBytes(entry.blockOffset() + entry.blockLength() - firstOffset, endWidth)
                    .writeShort(encodeAge(maxHlcTime - entry.maxHlcTime()))
                    .writeLowBytes(keyFields[index], keyWidth);
        }
        return content.writeBytes(keys.array(), 0, keys.length());
    }

    /** Returns the key field of each entry. */
    private static int[] writeKeys(List<IndexEntry> entries, ByteWriter keys) {
        var keyFields = new int[entries.size()];
        PartitionKey partition = null;
        int partitionOffset = 0;
        for (int index = 0; index < keyFields.length; index++) {
            Separator separator = entries.get(index).separator();
            if (separator.isTokenEnd()) {
                continue;
            }
            if (!separator.key().equals(partition)) {
                partition = separator.key();
                partitionOffset = keys.length();
                keys.writeLong(partition.token()).writeSizedBytes(partition.bytes());
            }
            keyFields[index] = keys.length() + 1;
            boolean hasColumn = separator.columnId() != BlockIndex.ROW_END;
            keys.writeVarInt((keys.length() - partitionOffset) << 1 | (hasColumn ? 1 : 0))
                    .writeSizedBytes(separator.rowKey());
            if (hasColumn) {
                keys.writeVarInt(separator.columnId());
            }
        }
        return keyFields;
    }

    /** @param ageMicros unsigned */
    private static int encodeAge(long ageMicros) {
        int exponent = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(ageMicros) - CompactIndex.AGE_MANTISSA_BITS);
        return exponent << CompactIndex.AGE_MANTISSA_BITS | (int) (ageMicros >>> exponent);
    }

    private static int countBytes(long unsignedValue) {
        return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(unsignedValue), Byte.SIZE);
    }
}
