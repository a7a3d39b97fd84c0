package dev.tutti.storage.file;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.FileHandle;
import dev.tutti.storage.file.IndexEntry.Separator;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class FullKeyIndexBuilderTest {
    private static final int BLOCK_BYTES = 4096;

    private static final class ZeroedFile implements FileHandle {
        @Override
        public void read(long position, byte[] target, int offset, int length) {
            Arrays.fill(target, offset, offset + length, (byte) 0);
        }

        @Override
        public boolean tryRead(long position, byte[] target, int offset, int length) {
            return false;
        }

        @Override
        public void write(long position, byte[] source, int offset, int length) {}

        @Override
        public void sync() {}

        @Override
        public long getSize() {
            return BLOCK_BYTES;
        }

        @Override
        public void close() {}
    }

    @Test
    void reportsADamagedKeyInItsOwnOutputAsAFailedWrite() {
        var builder = new FullKeyIndexBuilder();
        var key = new PartitionKey(1, 1, new byte[DetachedKey.MIN_BYTES]);
        builder.addEntry(new IndexEntry(Separator.afterPartition(key), 0, 0, BLOCK_BYTES));
        builder.detachLastKey();

        assertThatThrownBy(() -> builder.streamContent(new ZeroedFile(), 0, (_, _, _) -> {}))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("damaged");
    }
}
