# The simulator's CPU time per seed

A seed cost about 1 s before transactions, counters, learners and logged batches, and about 2 s after them. The aim was 1.2 s without
any loss of faults, requests or checks. **The aim was missed:** a seed now costs about 1.6 s, and the rare seeds that take minutes add to that.

## Method

One JVM with the jars of 54c58fbd and one with those of 55efc17b ran at the same time on the same four processors of a fully loaded Intel Xeon
virtual machine. Each had two seed threads and the flags of its own `bin/simulate`. The figures are the CPU time of the whole process, with the collector and the compiler.
There were two runs. The first had async-profiler attached to both JVMs.

| Seeds, in the order run | Before, s per seed | After, s per seed |
|---|---|---|
| 0 to 119, from a cold JVM | 2.99, 3.00 | 2.51, 2.64 |
| 120 to 219 | 2.10, 1.94 | 1.59, 1.51 |
| 0 to 99 of `OLD_DISKS`, first run only | 1.98 | 1.57 |

All 320 seeds have the same trace hash and event count on both builds. The hash covers every message and disk write with its time.
A seed has 260,000 events on average, and its allocation fell from 1,100 to 800 MiB.

## The changes

The changes were timed only together. The shares are from the profiles of `OLD_DISKS`, and the second is a share of a total that is a fifth smaller.

| Cost | Change | Share before | Share after |
|---|---|---|---|
| `SpaceSurvey`, after each flush and compaction | Loops instead of several streams per span; no index search for a whole table | 10.2% | 6.2% |
| Garbage collection | A young generation of twice the size, compact object headers, huge pages | 9.7% | 7.3% |
| `History.check`, quadratic in a partition's history | `CellWrites` searches backwards from the read | 4.9% | 3.8% |
| The simulated disk scanned all files to count links | A count in each inode, and a hash map of paths | 0.7% | 0.2% |
| Each closed scanner created an exception | It is created on a later use | 0.5% | 0 |

The old and the new history check judged 21,600 recorded histories with one to three random mutations each, such as a dropped cell, a stale
result or another outcome of a write. Both rejected the same 3,803, for the same read and rule.

## What remains

- The profile is flat. The largest remaining cost is Jackson's CBOR for control messages, manifests and file summaries, at 13%.
  Formatting, compression contexts and node starts, the first suspects, each take less than 1%.
- A cold JVM pays for compilation, about 110 s of CPU in its first 120 seeds. A sweep should use few JVMs with thousands of seeds each.
- The median seed takes 0.8 s on its thread, and the slowest 5% take a third of the time. Seed 221 has 5.9 million events and spends most of its time in a long stall, where `BatchReplayer` retries reads that fail at once.
- Separate runs of one build could not be compared. The load of the host changed the time per seed by more than these changes do, so the two builds ran at the same time.
