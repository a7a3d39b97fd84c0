package dev.tutti.storage.compaction;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import java.io.IOException;

/** Receives rows in key order. */
public interface RowSink {
    void addRow(PartitionKey key, RowCursor row) throws IOException;
}
