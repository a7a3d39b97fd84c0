package dev.tutti.storage.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class DisjointFilesTest {
    @Test
    void selectsNarrowFilesThatShareNoRange() {
        List<Long> rangeMasks = List.of(0xffffL, 0x000fL, 0x0018L, 0x00f0L, 0xff00L);

        assertThat(selectFiles(rangeMasks)).containsExactly(0x000fL, 0x00f0L);
    }

    @Test
    void selectsNoneOfTheFlushesOfOneHotRange() {
        assertThat(selectFiles(List.of(1L, 1L, 1L, 1L))).isEmpty();
    }

    private static List<Long> selectFiles(List<Long> rangeMasks) {
        return DisjointFiles.selectFiles(rangeMasks, mask -> BitSet.valueOf(new long[] {mask}));
    }
}
