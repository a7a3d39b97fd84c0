package dev.tutti.cql.schema;

import dev.tutti.core.bytes.ByteWriter;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encoded pages of a system table's immutable content, which a whole fleet of drivers asks for at once. Thread-safe. */
public final class PageCache {
    /** @param rows must not be modified */
    public record Page(int rowCount, ByteWriter rows, byte @Nullable [] pagingState) {}

    /**
     * All that a page of an unrestricted SELECT depends on, apart from the table's content.
     *
     * @param planId stands for the plan, whose memory the cache must not retain
     */
    public record Key(Object planId, int rowLimit, int partitionRowLimit, int pageSize, ByteBuffer pagingState) {}

    private static final int MAX_PAGE_COUNT = 64;

    /** The client chooses the length of a paging state, and no memory pool covers the cache. */
    private static final int MAX_PAGING_STATE_BYTES = 1 << 10;

    /** The pages add up to at most this many times the content. Drivers differ in their page size. */
    private static final int MAX_SIZE_FACTOR = 4;

    private final Map<Key, Page> pages = new HashMap<>();
    private long contentBytes;
    private long pageBytes;

    public synchronized void addContentBytes(long byteCount) {
        contentBytes += byteCount;
    }

    public synchronized @Nullable Page getPage(Key key) {
        return pages.get(key);
    }

    /** Stores a copy of page, unless key has one or is too large. A full cache starts over. */
    public synchronized void addPage(Key key, Page page) {
        int byteCount = page.rows().length();
        if (byteCount == 0
                || key.pagingState().capacity() > MAX_PAGING_STATE_BYTES
                || byteCount > MAX_SIZE_FACTOR * contentBytes
                || pages.containsKey(key)) {
            return;
        }
        if (pages.size() == MAX_PAGE_COUNT || pageBytes + byteCount > MAX_SIZE_FACTOR * contentBytes) {
            pages.clear();
            pageBytes = 0;
        }
        var rows = new ByteWriter(byteCount).writeBytes(page.rows().array(), 0, byteCount);
        pages.put(key, new Page(page.rowCount(), rows, page.pagingState()));
        pageBytes += byteCount;
    }
}
