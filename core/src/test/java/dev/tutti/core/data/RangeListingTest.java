package dev.tutti.core.data;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.bytes.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RangeListingTest {
    private static final PartitionKey KEY = PartitionKey.of(1, new byte[] {1});

    /** A replica lists a partition without rows if its header is large, which may hold tombstones that others lack. */
    @Test
    void dropsRowsOfPartitionThatOneReplicaListsWithoutRows() {
        ReadResult withRows = createListing(new ReadResult(new byte[] {1}, null));
        ReadResult withoutRows = createListing(null);

        assertThat(List.of(List.of(withRows, withoutRows), List.of(withoutRows, withRows)))
                .allSatisfy(listings -> assertThat(RangeListing.decode(1, RangeListing.merge(1, listings)))
                        .containsExactly(new ListedPartition(KEY, null)));
        assertThat(withRows.computeHash()).isNotEqualTo(withoutRows.computeHash());
    }

    private static ReadResult createListing(@Nullable ReadResult result) {
        var output = new ByteWriter();
        RangeListing.appendPartition(new ListedPartition(KEY, result), output);
        return RangeListing.finish(output, false);
    }
}
