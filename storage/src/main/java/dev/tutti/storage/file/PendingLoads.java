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

    public PendingLoads(BlockLoader loader, StoredBlockCache cache) {
        this.cache = cache;
        this.loader = loader;
    }

    /** Calls listener once per block, in any order and never within this call. The files must stay open until then. */
    public void loadBlocks(List<BlockAddress> blocks, Listener listener) {
        var newLoads = new ArrayList<Load>(blocks.size());
        for (BlockAddress block : blocks) {
            Load load = loadsByBlock.computeIfAbsent(block, Load::new);
            if (load.listeners.isEmpty()) {
                newLoads.add(load);
            }
            load.listeners.add(listener);
        }
        if (!newLoads.isEmpty()) {
            loader.loadBlocks(newLoads);
        }
    }

    private final class Load implements BlockLoader.Read {
        private final BlockAddress block;
        private final BlockBuffer buffer;
        private final List<Listener> listeners = new ArrayList<>(1);

        Load(BlockAddress block) {
            this.block = block;
            buffer = buffers.acquireBuffer(block.length());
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
            for (int index = 0; index < listeners.size(); index++) {
                listeners.get(index).onLoaded(block, failure == null ? buffer.retain() : null);
            }
            buffer.release();
        }
    }
}
