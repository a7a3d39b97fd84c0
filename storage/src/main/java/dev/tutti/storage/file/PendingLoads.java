package dev.tutti.storage.file;

import dev.tutti.core.runtime.BlockLoader;
import dev.tutti.core.runtime.FileHandle;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The blocks that are being loaded, each once however many reads wait for it. Confined to the loop. */
public final class PendingLoads {
    public interface Listener {
        /** @param buffer starts with the block, unverified; null if the load failed. The listener must release it once */
        void onLoaded(BlockAddress block, @Nullable BlockBuffer buffer);
    }

    private final BlockLoader loader;
    private final StoredBlockCache cache;
    private final BlockBuffer.Pool buffers = new BlockBuffer.Pool();
    private final Map<BlockAddress, Load> loadsByBlock = new HashMap<>();
    private final List<Load> newLoads = new ArrayList<>();

    public PendingLoads(BlockLoader loader, StoredBlockCache cache) {
        this.cache = cache;
        this.loader = loader;
    }

    /** Calls listener once per block, in any order and never within this call. The files must stay open until then. */
    public void loadBlocks(List<BlockAddress> blocks, Listener listener) {
        for (int index = 0; index < blocks.size(); index++) {
            var load = new Load(blocks.get(index), listener);
            Load running = loadsByBlock.putIfAbsent(load.block, load);
            if (running == null) {
                newLoads.add(load);
            } else {
                load.buffer.release();
                running.addListener(listener);
            }
        }
        if (!newLoads.isEmpty()) {
            List<Load> batch = newLoads.size() == 1 ? List.of(newLoads.getFirst()) : List.copyOf(newLoads);
            newLoads.clear();
            loader.loadBlocks(batch);
        }
    }

    private final class Load implements BlockLoader.Read {
        private final BlockAddress block;
        private final BlockBuffer buffer;
        private final Listener firstListener;
        private @Nullable List<Listener> furtherListeners;

        Load(BlockAddress block, Listener firstListener) {
            this.block = block;
            this.firstListener = firstListener;
            buffer = buffers.acquireBuffer(block.length());
        }

        void addListener(Listener listener) {
            if (furtherListeners == null) {
                furtherListeners = new ArrayList<>();
            }
            furtherListeners.add(listener);
        }

        @Override
        public FileHandle getFile() {
            return block.file().getHandle();
        }

        @Override
        public long getPosition() {
            return block.offset();
        }

        @Override
        public int getLength() {
            return block.length();
        }

        @Override
        public byte[] getTarget() {
            return buffer.getArray();
        }

        @Override
        public void complete(@Nullable IOException failure) {
            loadsByBlock.remove(block);
            if (failure == null) {
                cache.offerLoadedBlock(block.file().getId(), block.offset(), buffer.getArray(), block.length());
            }
            firstListener.onLoaded(block, failure == null ? buffer.retain() : null);
            for (int index = 0; furtherListeners != null && index < furtherListeners.size(); index++) {
                furtherListeners.get(index).onLoaded(block, failure == null ? buffer.retain() : null);
            }
            buffer.release();
        }
    }
}
