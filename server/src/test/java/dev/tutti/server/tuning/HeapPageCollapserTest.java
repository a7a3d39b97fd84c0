package dev.tutti.server.tuning;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.server.tuning.HeapPageCollapser.AddressRange;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeapPageCollapserTest {
    @Test
    void selectsOnlyTheCommittedMappingsOfTheHeap() {
        var mappings = List.of(
                "40000000000-40008000000 rw-s 00000000 00:01 2052     /memfd:java_heap (deleted)",
                "40008000000-40c00000000 ---p 00000000 00:00 0",
                "40c00000000-40c00200000 rw-s 08000000 00:01 2052     /memfd:java_heap (deleted)",
                "7f10c8000000-7f10c8021000 r--p 00000000 fe:00 77     /usr/lib/libc.so.6");

        assertThat(HeapPageCollapser.findHeapRanges(mappings))
                .containsExactly(
                        new AddressRange(0x40000000000L, 0x40008000000L),
                        new AddressRange(0x40c00000000L, 0x40c00200000L));
    }
}
