# The interval between the log's syncs

## Problem

With data on disk, the write p99 was 1.5 to 2 ms above the read p99, although fio's synchronous write took 0.3 to 0.8 ms.

## Where a write's time went

A patched build recorded every frame and every shard's commit, and a script sampled the disk's counters every 4 ms. The run was the headline with uniform keys at 55,000 operations/s,
on three nodes with 20 GiB each and **one disk, which was near its limit** of about 70,000 reads/s that day. Other work used the rest of the machine. Cells are the median and the 90th percentile in µs, with the former pacer.

| Step | Healthy | Outage | Catch-up |
|---|---|---|---|
| The oldest write of a commit waits for its sync to start | 2,613; 5,718 | 1,156; 1,607 | 1,770; 2,515 |
| of which the pacer asks for: the least interval and the [fill interval](node-log.md#padding) | 662; 1,000 | 1,000; 1,000 | 962; 1,000 |
| and its term for [a disk with a cap](node-log.md#a-disk-with-a-cap-on-operations) | 1,900; 2,348 | 228; 501 | 867; 1,388 |
| The `pwrite` | 823; 6,143 | 640; 1,659 | 749; 2,319 |
| Java code around it | About 30 | About 20 | About 50 |
| The shard takes the commit | 64; 370 | 67; 356 | 106; 1,158 |

**The log mostly waited for itself.** The term for a capped disk took every sync above 3 ms for a stall. When reads queue in the disk, hundreds of consecutive syncs are that slow. Each lengthened the interval, which then took
seconds to shrink. Fewer syncs could not help there, since the log made 1% of the disk's operations.

| Suspect | Finding |
|---|---|
| The synced-position file | 10 writes/s of 1.0 to 1.5 ms, on a background thread. Syncs beside them had 2% of the time in syncs above 2 ms in the outage, and 5% in the catch-up |
| Flushes, compaction and zeroing of segments | Syncs beside a large write took 919 µs instead of 532 in the outage. They had 9% of that time, and 13% in the catch-up |
| Discards of deleted files | 2%, and 9% in the catch-up |
| None of these | 87%, and 72% in the catch-up. In the seconds that were inspected, 130 to 250 reads were then in flight |
| The inode | On ext4 without a journal, as here, a sync also writes the inode if its modification time has changed, which is once per tick of 4 ms. Such a sync passes the queue of reads three times: data, inode and flush |

## Options

The fill interval was varied every 2 s within that run, while the former term for stalls stayed. Cells are the medians of the outage's six windows each.

| Interval under concurrent writes | Wait for the sync, µs | Write p50, ms | Read p50, ms | Flushes/s of two nodes |
|---|---|---|---|---|
| 400 µs, growing to 1 ms for small frames | 1,156 | 3.02 | 1.45 | 1,417 |
| 600 µs | 809 | 3.09 | 1.58 | 1,626 |
| **400 µs** | 622 | 2.58 | 1.45 | 2,160 |
| None | 384 | 2.55 | 1.42 | 3,041 |

The rules for stalls were compared by replaying the recorded durations. Cells are the median and the 90th percentile of the term in µs.

| A stall is a sync above 3 ms that | Healthy | Outage | Catch-up |
|---|---|---|---|
| Occurs at all, as before | 1,837; 2,321 | 242; 684 | 614; 1,487 |
| Follows one below 3 ms | 142; 185 | 112; 167 | 247; 998 |
| Takes eight times as long as the previous one | 45; 84 | 40; 68 | 64; 903 |
| **Takes eight times as long as the previous and the next one** | 4; 49 | 4; 25 | 5; 574 |

The interval is now the greater of the two terms, and no longer their sum, so a term below 400 µs costs concurrent writers nothing. The gain per stall rose from 1/256 to 1/192, which keeps the stalls of the modelled capped disk below 10 ms.

## Result

A second run alternated the former and the new pacer every 2 s, at 45,000 operations/s on a machine that was still overloaded. Latencies are the medians of 7 to 12 windows each. The last column is the time from a random instant to the end of the next sync that starts.

| Phase; pacer | Write p50, ms | Write p99, ms | Read p50, ms | Time to durability, p50; p90; p99 in ms |
|---|---|---|---|---|
| Healthy; former | 2.73 | 9.0 | 1.18 | 1.84; 4.7; 7.8 |
| Healthy; new | 2.42 | 9.3 | 1.20 | 1.40; 4.8; 8.2 |
| Outage; former | 2.50 | 8.7 | 1.18 | 1.26; 2.2; 5.0 |
| Outage; new | 2.02 | 8.0 | 1.19 | 0.84; 1.9; 4.7 |
| Catch-up; former | 2.80 | 16.5 | 1.42 | 1.37; 3.2; disturbed by the restart |
| Catch-up; new | 2.30 | 11.8 | 1.32 | 1.06; 2.9; 8.5 |

The typical write gains 0.3 to 0.5 ms, and reads lose nothing. **No gain of the p99 is shown.** On that disk it was the rest of one sync and the whole of the next, which together pass the queue of reads four to six times.

| Not built | Why |
|---|---|
| Two frames in flight | It would remove the wait for the previous sync. But recovery takes an invalid frame before a valid one for damage, and telling that from a torn pair needs a new format |
| A direct write, and then a sync of another, clean file, to skip the inode | It flushes the device on ext4, but no file system promises that. In a probe with three writers, alternating every 0.5 s, it left the median time to durability unchanged. The p99 fell from 2.3 to 1.7 ms beside 22,500 reads/s, and from 5.2 to 4.4 ms beside 45,000, in one run of 12 s each |
| Encoding records on the shard | It would save the log's thread a few cache misses per record, about 5 µs per frame |

## Cost

Under a steady stream of small writes, a node syncs up to 2.5 times as often as before. With 4 KiB sectors that is up to 10 MB/s instead of 4 MB/s, mostly of padding, and `storage.max_log_size` then forces a flush
about every 40 s instead of every 60 s. A sync costs the log's thread about 0.1 ms of CPU on this virtual disk. `storage.min_sync_interval=1ms` restores the former rate.

With data in memory, three saturated nodes alternated the two pacers within one run. In the medians of 16 windows of 2 s each, the former served 236,000 operations/s and the new one 239,000, with 48 and 47 µs of CPU each. So saturation has lost nothing.

Each commit also updated the disk marker with a `pwrite`, which took a shard about 10 µs before it acknowledged. It is now a store to a memory mapping.
