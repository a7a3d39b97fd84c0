package dev.tutti.replication.snapshot;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Restores a snapshot's rows by writes. Confined to the writer's loop. */
record RowRestorer(BulkWriter writer, RowConverter converter) implements PartImport.Destination {
    @Override
    public boolean isFull(long rowBytes, long elapsedNanos) {
        return elapsedNanos >= SnapshotProtocol.STEP_NANOS;
    }

    @Override
    public boolean mergesFragments() {
        return true;
    }

    @Override
    public CompletableFuture<?> writeMutations(List<Mutation> batch) {
        return Futures.collect(batch.stream().map(writer::write).toList());
    }

    /** Writes a page of a snapshot of format version 1. */
    CompletableFuture<Void> writePage(byte[] partitions) {
        EventLoop loop = writer.loop();
        var input = new ByteReader(partitions);
        long nowSeconds = TimeUnit.MICROSECONDS.toSeconds(loop.getClock().getWallMicros());
        return Futures.repeatWhile(loop, () -> {
            var batch = new ArrayList<Mutation>();
            for (int start = input.position();
                    input.hasRemaining() && !BulkWriter.isBatchFull(batch.size(), input.position() - start); ) {
                Mutation source = Mutation.readFrom(input);
                var rows = new RowListWriter();
                for (RowCursor row = new RowCursor().reset(source.rows()); row.next(); ) {
                    converter.convertRow(row, nowSeconds, rows);
                }
                if (rows.output().length() > 0) {
                    batch.add(
                            converter.createMutation(source.key(), rows.output().toByteArray()));
                }
            }
            return writeMutations(batch).thenApply(_ -> input.hasRemaining());
        });
    }
}
