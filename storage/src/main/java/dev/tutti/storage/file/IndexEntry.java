package dev.tutti.storage.file;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An entry of a {@link BlockIndex} that is being written. */
record IndexEntry(Separator separator, long maxHlcTime, long blockOffset, int blockLength) {
    /**
     * A position at or above a block's last atom, and below the next block's first.
     *
     * @param freeTokenBits how many low bits of the token may be set without reaching the next block
     */
    record Separator(PartitionKey key, byte[] rowKey, int columnId, int freeTokenBits) {
        /** Leaves the token within its range, of which a ring has at most 2^24. */
        static final int MAX_FREE_TOKEN_BITS = 40;

        static Separator afterPartition(PartitionKey key) {
            return new Separator(key, BlockIndex.PARTITION_END, BlockIndex.ROW_END, MAX_FREE_TOKEN_BITS);
        }

        /** @param nextKey null at the end of the file */
        static Separator betweenPartitions(PartitionKey lastKey, @Nullable PartitionKey nextKey) {
            long differingBits =
                    nextKey == null || nextKey.tableId() != lastKey.tableId() ? -1 : lastKey.token() ^ nextKey.token();
            if (differingBits == 0) {
                return afterPartition(lastKey);
            }
            return new Separator(
                    new PartitionKey(lastKey.tableId(), lastKey.token(), Bytes.EMPTY),
                    BlockIndex.TOKEN_END,
                    BlockIndex.ROW_END,
                    Math.min(MAX_FREE_TOKEN_BITS, Long.SIZE - 1 - Long.numberOfLeadingZeros(differingBits)));
        }

        /** Uses the shortest prefix of nextRowKey that lies strictly between both keys, if the block ends with a whole row. */
        static Separator betweenRows(PartitionKey key, byte[] lastRowKey, int lastColumnId, byte[] nextRowKey) {
            int length = Arrays.mismatch(lastRowKey, nextRowKey) + 1;
            boolean isShortened = lastColumnId == BlockIndex.ROW_END
                    && length > 0
                    && length < Math.min(lastRowKey.length, nextRowKey.length);
            byte[] rowKey = isShortened ? Arrays.copyOf(nextRowKey, length) : lastRowKey;
            return new Separator(key, rowKey, lastColumnId, MAX_FREE_TOKEN_BITS);
        }

        boolean isTokenEnd() {
            return Arrays.equals(rowKey, BlockIndex.TOKEN_END);
        }

        int getKeyBytes() {
            return key.bytes().length + rowKey.length;
        }
    }
}
