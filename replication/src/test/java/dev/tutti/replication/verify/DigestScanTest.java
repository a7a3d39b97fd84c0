package dev.tutti.replication.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.replication.verify.VerifyProtocol.DigestPage;
import dev.tutti.replication.verify.VerifyProtocol.DigestRequest;
import dev.tutti.storage.PartitionScanner;
import dev.tutti.storage.StorageException;
import java.util.List;
import org.junit.jupiter.api.Test;

class DigestScanTest {
    private static final int ROW_BYTES = 64 << 10;
    private static final int ROWS_PER_PARTITION = 200;

    private final DeletedRowScanner scanner = new DeletedRowScanner();

    @Test
    void endsSlicesAndPageWithinDeletedRows() throws StorageException {
        var scan =
                new DigestScan(scanner, new DigestRequest(1, new long[] {1}, null, Long.MAX_VALUE, 0, 0, List.of(), 0));

        assertThat(scan.scanSlice()).isTrue();
        assertThat(scanner.getReadBytes()).isLessThan(1 << 20);
        while (scan.scanSlice()) {}

        DigestPage page = scan.createPage();
        assertThat(page.lastKey()).isEqualTo(scanner.getPartitionKey());
        assertThat(page.decodeDigests()).isEmpty();
        assertThat(scanner.getReadBytes()).isLessThan(100 << 20);
    }

    /** Has 100 partitions whose rows are all shadowed. */
    private static final class DeletedRowScanner implements PartitionScanner {
        private final RowCursor row = new RowCursor();
        private boolean includesSkippedRows;
        private int partitionCount;
        private int rowCount;

        DeletedRowScanner() {
            var writer = new RowListWriter();
            writer.beginRow(RowKeys.createRegularKey(Bytes.EMPTY));
            writer.writeCell(Atoms.FIRST_USER_COLUMN, null, 1, Atoms.NO_EXPIRY, new byte[ROW_BYTES], 0, ROW_BYTES);
            writer.endRow();
            row.reset(writer.output().toByteArray()).next();
        }

        @Override
        public boolean nextPartition() {
            return includesSkippedRows && ++partitionCount <= 100;
        }

        @Override
        public boolean nextRow() {
            return ++rowCount % ROWS_PER_PARTITION != 0;
        }

        @Override
        public void includeSkippedRows() {
            includesSkippedRows = true;
        }

        @Override
        public boolean isRowSkipped() {
            return true;
        }

        @Override
        public PartitionKey getPartitionKey() {
            return new PartitionKey(1, partitionCount, Bytes.EMPTY);
        }

        @Override
        public RowCursor getRow() {
            return row;
        }

        @Override
        public long getMaxEntryBytes() {
            return ROW_BYTES;
        }

        @Override
        public long estimateMemoryBytes() {
            return ROW_BYTES;
        }

        @Override
        public long getReadBytes() {
            return (long) rowCount * ROW_BYTES;
        }

        @Override
        public void close() {}
    }
}
