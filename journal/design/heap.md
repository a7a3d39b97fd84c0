# The collector, the heap and the number of shards

## Problem

The profile of a shard's loop is flat, and its largest Java items are first loads of a partition's cache entry, memtable
slot or range state: cache and TLB misses. ZGC's heap is shared memory, and the kernel's default for shared memory is no
huge pages. An early comparison had Shenandoah, whose heap does get them, at 203,000 operations/s against 163,000. Two
shards on two cores reached 207,000. Both looked like easy gains.

## Measurements

A quiet 32-vCPU machine, three nodes with two CPUs and 4 GiB each, commit 67be503, one run per row. The load was 125,000
operations/s for 15 s healthy and 25 s with one node killed, then saturation on the two survivors. Latency is the write
p99 of each 5-second window in ms; reads were 0.2 to 2 ms lower.

| Collector, shards | Healthy | Kill | Outage | Two nodes, thousand operations/s |
|---|---|---|---|---|
| **ZGC, 1** | 5.3, 2.8, 3.0 | 11 | 5.5, 5.6, 28, 4.3 | 218, 195 |
| Shenandoah with huge pages, 1 | 4.9, 4.2, 3.3 | 13 | 5.2, 5.1, 8.1, 8.2 | 178, 180 |
| ZGC with `MADV_COLLAPSE`, 1 | 3.9, 3.2, 14 | over 1% failed | over 1% failed, 8.9, 8.6, 5.7 | 190, 197 |
| the same with the compiler's default speculation | 3.6, 2.6, 2.5 | over 1% failed | 9.9, 5.7, 7.7, 4.9 | 198, 193 |
| ZGC with `MADV_COLLAPSE`, 2 | 4.7, 5.4, 4.8 | 26 | 31, 6.4, 12, 14 | 193, 211 |
| Shenandoah with huge pages, 2 | 5.4, 4.7, 15 | 156 | 7.8, 8.4, 145, 115 | 177, 188 |

Both guesses were wrong. The earlier gains had been measured while [read repair](read-repair.md) wasted much of the
loop; with that fixed, one ZGC shard is as fast as anything else.

- **Huge pages** gave nothing in these runs, but see [below](#huge-pages-measured-again). `madvise(MADV_COLLAPSE)` asks for them without a system setting, and took 3.5 s per GiB.
  Both one-shard runs with it also failed more requests at the kill, which I attribute, unconfirmed, to a slower exit
  of the killed process. Commits 67be503 and 221f7f0 have it, and 7852aeb removes it.
- **Two shards on two cores** used 43 µs of CPU per operation instead of 27, in smaller batches, and left no core for the
  collector and the compiler. Their low-priority threads then hold up the loops. The default stays one shard per two cores.
- **Compiling every branch** costs no measurable throughput, so it stays.

## Huge pages, measured again

The runs above could not resolve a tenth. So the three nodes of one cluster now get different variants and the same load, from a round-robin client at a fixed rate.
Cells are the CPU time of a node's shard thread over 12 s, relative to the node without huge pages; 3 GiB heaps on a busy Xeon virtual machine.
A faster node runs more and smaller iterations, so these figures understate a gain.

| Variant | `zolt` | Seed 2010 | Seed 3005 |
|---|---|---|---|
| Huge pages for the compiled code | 0.98 | 0.97 | 0.98 |
| And for the heap, by `MADV_COLLAPSE` | 0.94 | 0.92 | 0.94 |
| The same on another node, in a second cluster | 0.92 | 0.92 | 0.92 |

The guess about the kill was wrong too. Linux unmaps a killed process's memory before it closes its sockets, and until then peers and clients keep sending to it.
A client's connection closed 106 and 129 ms after `kill -9` of the nodes with small pages, and after 18 ms with huge pages.

So `HeapPageCollapser` asks for them again, at the start and whenever the heap has grown. That took 0.5 s per GiB here.

## A heap without a fixed size

With the default maximum of a quarter of the memory, ZGC grows by tens of gigabytes before it collects, and the loop
faults in each fresh page: about 1.1 s per GiB on this virtual machine, at 125 MB of allocation a second. It also began
collections at 92% of the heap, which left a slow machine no reserve. `HeapTuner` sets `SoftMaxHeapSize` to the live data
plus the larger of that data and 2 GiB per shard, and to 85% of the maximum at most. Its gain was not measured alone.

## Allocation

A node allocates about 2.9 KB per client operation that it coordinates. Read results are 16% of it and memtable copies
9%; nothing else reaches 4%. Pooling request objects would have removed a few percent each, and was not tried.
