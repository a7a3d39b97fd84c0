# Background work on the log's disk

## Problem

With data on disk, compaction at 105 MB/s raised the p99 from 4 to 17 ms, and some log syncs took 20 ms. The
[scheduler](background-scheduler.md) charged a slice only for its processor time.

## What delays the log

The first guess was the write-back of compaction's output. It was wrong. To find the cause, fio ran 10,000 random direct reads and 1,500
synchronous writes of 1 KiB per second, beside one kind of background I/O at a time. Figures are in ms, and are the ranges of three runs of 4 s on an
otherwise idle virtual machine. It has ext4 with `discard`, and 8 MiB of readahead.

| Background I/O | Read p99 | Log p99 | Log p99.9 | Slowest log write |
|---|---|---|---|---|
| None | 0.15 to 0.17 | 0.41 to 0.44 | 0.5 to 0.8 | 1.3 to 3.2 |
| Writing 100 MB/s, with a sync per MiB, as before | 0.40 to 0.64 | 0.99 to 1.24 | 1.4 to 2.0 | 2.3 to 4.1 |
| The same in pieces of 256 KiB, through `sync_file_range` | 0.35 to 0.41 | 0.91 to 0.99 | 1.4 to 1.5 | 1.9 to 3.8 |
| Those pieces without the sync, and with pauses | 0.37 to 0.45 | 0.94 to 1.09 | 1.3 to 1.7 | 2.0 to 2.8 |
| Reading 100 MB/s, with the kernel's readahead, as before | 0.18 to 0.21 | 0.55 to 0.81 | 2.3 to 2.5 | 2.8 to 3.3 |
| The same after `POSIX_FADV_WILLNEED` for each 128 KiB | 0.20 to 0.24 | 0.50 to 0.58 | 0.7 to 1.8 | 1.2 to 2.9 |
| Freeing 128 MiB per second at once, as before | 0.17 to 0.24 | 0.42 to 0.51 | 1.1 to 4.6 | 13.6, 13.8, 18.8 |
| The same by truncating 2 MiB at a time | 0.21 to 0.25 | 0.73 to 1.02 | 1.2 to 1.7 | 2.1, 2.6, 22.0 |
| The same, 8 MiB at a time | 0.18 to 0.25 | 0.51 to 0.60 | 2.3 to 2.9 | 3.3, 3.3, 6.5 |

On a busy host, readahead raised the log's p99.9 to 9 ms, and a deletion held a write for 22 to 26 ms. The cause of the one write of 22 ms among the
small truncations was not found. Direct writes of 256 KiB were tried there too, and were no better than buffered ones.

## Choices

- **Writes go to the device in pieces of 256 KiB.** That gains only about 0.15 ms here, but by calculation 1 MiB holds a disk of 125 MB/s for 8 ms. They stay buffered, which leaves new files in the page cache, from where
  [their hot blocks](direct-reads.md#the-cache) reach the block cache.
- **Blocking reads prefetch their own bytes**, and 128 KiB more if they are large. The kernel then finds the pages, and starts no readahead.
- **Obsolete files are truncated 4 MiB at a time**, on a thread of their own. Each step is synced, and is followed by a pause of twice its duration.
  That frees about 750 MB/s here. Truncation would destroy a snapshot's hard link, or the file of a running copy. So the file must have no name left,
  and the kernel must grant a write lease, which proves that no process has it open. If the pending files exceed a sixteenth of the free space, a file is freed at once.
- **Slices pay for the time in which they are blocked**, from a second budget. It yields to the latency of log writes and block loads.

| Option for the disk's budget | Verdict |
|---|---|
| A limit in MB/s | Needs tuning for each disk |
| Charge elapsed time to the processor's budget | A busy processor would starve the work. Slow requests with another cause would also slow a catch-up that does the disk no harm |
| Time each read and write in the file handle | Includes the wait for a processor after each, which is milliseconds for a thread of low priority |
| Elapsed time, minus processor time, minus the time in the run queue from `/proc/thread-self/schedstat` | Built |

The floor is a quarter of the time for the whole node. By calculation that is 75 MB/s of compaction on this disk, and 30,000 writes/s need 13 MB/s.

## A slow disk

One node ran `tutti compact` under 3,000 operations/s. A control group limited its reads and its writes to 20 MiB/s each. Single runs, with the p99 of four windows of 5 s:

| Build | Read p99, ms | Write p99, ms | Refused reads | Compacted in 15 s |
|---|---|---|---|---|
| Before | Over 1,000 | 45 to over 1,000 | 4,809 | 226 MB |
| Prefetch, gradual deletion and the disk's budget | 5 to 39 | 52 to 68 | 0 | 330 MB |
| Also with pieces of 256 KiB | 35 to 40 | 33 to 59 | 0 | 316 MB |

The three changes of the second row were not measured apart. Compaction still ran at the limit, so the gain is probably that of the prefetch, and the budget's own gain
is shown only by `PacedSchedulerTest`. Two causes are likely. Such a limit blocks nothing until its allowance is spent, so a quarter of the time in blocked state is already the full rate.
And a stall delays only one write of the log, which is below the three slow operations that lower the share. A lower floor, and weighting each log write by its duration, are untried.

## Catch-up

Three nodes with 4.6 GiB each in 1,200 MiB, under 55,000 operations/s with uniform keys, and an outage of 60 s: the replicas had converged 25.5 s after the restart command, in one run.
