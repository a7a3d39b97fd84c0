package dev.tutti.core.runtime;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs each batch on one read thread, since waking a thread per block costs more CPU than the overlap is worth. */
public record ThreadBlockLoader(EventLoop loop) implements BlockLoader {
    @Override
    public void loadBlocks(List<? extends Read> reads) {
        loop.requireSuccess(loop.submitBlocking(WorkClass.READ, () -> readBlocks(reads))
                .thenAccept(failures -> {
                    for (int index = 0; index < failures.length; index++) {
                        reads.get(index).complete(failures[index]);
                    }
                }));
    }

    private static @Nullable IOException[] readBlocks(List<? extends Read> reads) {
        @Nullable IOException[] failures = new IOException[reads.size()];
        for (int index = 0; index < failures.length; index++) {
            Read read = reads.get(index);
            try {
                read.getFile().read(read.getPosition(), read.getTarget(), 0, read.getLength());
            } catch (IOException e) {
                failures[index] = e;
            }
        }
        return failures;
    }
}
