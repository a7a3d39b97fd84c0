package dev.tutti.cql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.RingChange;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.cql.schema.PageCache;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.system.RingView;
import dev.tutti.cql.system.SystemTables;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A cached page of a system table is the page that the same statement with a WHERE clause computes. */
class SystemPageCacheTest {
    private static final String CACHED = "SELECT * FROM system_schema.columns";
    private static final String COMPUTED = CACHED + " WHERE position > -100";

    private final TestClient client = new TestNode().connect();

    @Test
    void followsPageSizeLimitAndSchema() {
        for (String change : List.of("CREATE TABLE t (k int PRIMARY KEY)", "ALTER TABLE t ADD v int", "DROP TABLE t")) {
            client.run(change);
            for (String limit : List.of("", " LIMIT 30", " LIMIT 31", " PER PARTITION LIMIT 2", "")) {
                for (int pageSize : List.of(20, 20, 25, 5_000, 5_000)) {
                    assertThat(selectRows(CACHED + limit, pageSize))
                            .isEqualTo(selectRows(COMPUTED + limit + " ALLOW FILTERING", pageSize));
                }
            }
        }
    }

    @Test
    void retainsSchemaRowsThroughEpochsWithoutSchemaChange() {
        var node = new TestNode();
        var tables = new SystemTables(node.cluster, 9042, () -> CompletableFuture.completedFuture(List.of()));
        Table columns = tables.getCatalog().requireTable("system_schema", "columns");
        var content = tables.getContent(columns, RingView.DEFAULT, node.loop).join();

        node.applyChange(new RingChange.Join(new RingChange.Candidate("10.0.0.4", "rack4", 1, 44)));

        assertThat(tables.getContent(columns, RingView.DEFAULT, node.loop).join())
                .isSameAs(content);
    }

    @Test
    void retainsNoLargePagingState() {
        var cache = new PageCache();
        cache.addContentBytes(1 << 20);
        var page = new PageCache.Page(1, new ByteWriter().writeInt(1), null);
        var smallKey = new PageCache.Key("plan", 1, 1, 1, ByteBuffer.allocate(100));
        var largeKey = new PageCache.Key("plan", 1, 1, 1, ByteBuffer.allocate(64 << 10));
        cache.addPage(smallKey, page);
        cache.addPage(largeKey, page);

        assertThat(cache.getPage(smallKey)).isNotNull();
        assertThat(cache.getPage(largeKey)).isNull();
    }

    private List<String> selectRows(String text, int pageSize) {
        List<List<String>> pages = client.selectPages(text, pageSize);
        assertThat(pages).allMatch(page -> page.size() <= pageSize);
        return pages.stream().flatMap(List::stream).toList();
    }
}
