package dev.tutti.replication.request.read;

import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.replication.replica.ReadBatcher;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets equal reads of one batch share a request. A read joins only a request that has not started, so the answer
 * reflects every write that was acknowledged before the read arrived. The busier the loop, the larger its batches and
 * the less a hot partition costs. Confined to the shard's event loop.
 */
final class ReadCoalescer {
    interface Starter {
        void startRead(ReadCommand command, ConsistencyLevel consistency, RequestCallback<ReadResult> callback);
    }

    /** A power of two. */
    private static final int SLOT_COUNT = 512;

    private final ReadBatcher batcher;
    private final Starter starter;

    /** Waiting reads by hash. A collision only loses a chance to share. */
    private final @Nullable SharedRead[] waitingReads = new SharedRead[SLOT_COUNT];

    ReadCoalescer(ReadBatcher batcher, Starter starter) {
        this.batcher = batcher;
        this.starter = starter;
    }

    void add(ReadCommand command, ConsistencyLevel consistency, RequestCallback<ReadResult> callback) {
        int slot = computeSlot(command);
        SharedRead read = waitingReads[slot];
        if (read == null || read.consistency != consistency || !read.command.equals(command)) {
            read = new SharedRead(slot, command, consistency, callback);
            waitingReads[slot] = read;
            batcher.add(read);
        } else {
            read.addCallback(callback);
        }
    }

    private static int computeSlot(ReadCommand command) {
        int slicesHash =
                command.slices().isEmpty() ? 0 : command.slices().getFirst().hashCode();
        return (command.key().hashCode() + slicesHash) & (SLOT_COUNT - 1);
    }

    private final class SharedRead extends ReadBatcher.Read {
        private final int slot;
        private final ReadCommand command;
        private final ConsistencyLevel consistency;
        private RequestCallback<ReadResult> callback;

        SharedRead(int slot, ReadCommand command, ConsistencyLevel consistency, RequestCallback<ReadResult> callback) {
            super(command.key());
            this.slot = slot;
            this.command = command;
            this.consistency = consistency;
            this.callback = callback;
        }

        void addCallback(RequestCallback<ReadResult> addedCallback) {
            if (callback instanceof CallbackList list) {
                list.callbacks.add(addedCallback);
            } else {
                callback = new CallbackList(new ArrayList<>(List.of(callback, addedCallback)));
            }
        }

        @Override
        protected void start() {
            waitingReads[slot] = null;
            starter.startRead(command, consistency, callback);
        }
    }

    private record CallbackList(List<RequestCallback<ReadResult>> callbacks) implements RequestCallback<ReadResult> {
        @Override
        public void onSuccess(ReadResult result) {
            for (int index = 0; index < callbacks.size(); index++) {
                callbacks.get(index).onSuccess(result);
            }
        }

        @Override
        public void onFailure(RequestFailure failure) {
            callbacks.forEach(callback -> callback.onFailure(failure));
        }
    }
}
