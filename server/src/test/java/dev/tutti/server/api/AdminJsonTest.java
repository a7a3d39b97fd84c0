package dev.tutti.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.replication.snapshot.SnapshotBatches.ExportedPage;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdminJsonTest {
    @Test
    void decodesAPageWithALargeBatch() {
        var page = new ExportedPage(new byte[16 << 20], List.of(1), null, List.of());

        assertThat(AdminJson.decode(AdminJson.encode(page), ExportedPage.class).mutations())
                .hasSameSizeAs(page.mutations());
    }
}
