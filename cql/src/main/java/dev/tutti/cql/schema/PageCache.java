package dev.tutti.cql.schema;

import dev.tutti.core.bytes.ByteWriter;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encoded pages of a system table's immutable content, which a whole fleet of drivers asks for at once. Thread-safe. */
public final class PageCache {
    /** @param rows must not be modified */
    public record Page(int rowCount, ByteWriter rows, byte @Nullable [] pagingState) {}

    private static final int MAX_PAGE_COUNT = 64;

    /** The pages add up to at most this many times the content. Drivers differ in their page size. */
    private static final int MAX_SIZE_FACTOR = 4;

    private final Map<Object, Page> pages = new HashMap<>();
    private long contentBytes;
    private long pageBytes;

    public synchronized void addContentBytes(long byteCount) {
        contentBytes += byteCount;
    }

    public synchronized @Nullable Page getPage(Object key) {
        return pages.get(key);
    }

    /** Stores a copy of page, unless key has one. A full cache starts over. */
    public synchronized void addPage(Object key, Page page) {
        int byteCount = page.rows().length();
        if (byteCount == 0 || byteCount > MAX_SIZE_FACTOR * contentBytes || pages.containsKey(key)) {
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
