# What the fixes of protocol version 6 cost

The `zolt` workload at saturation, in memory: three nodes of four processors and 4 GiB of heap, and the generator on 20 others. The two builds alternated on an otherwise idle machine.

```sh
export TUTTI_JAVA_OPTIONS='-Xms4g -Xmx4g -XX:+AlwaysPreTouch'
taskset -c 12-31 bin/tutti cluster bench --cpus 0-3:4-7:8-11 --heap-size 4g -- --sessions 4 --seed 4417 --duration 30s
```

| Build | Operations/s | Server CPU per operation, µs | Write p99, ms |
|---|---|---|---|
| e44a114f | 315,439; 322,293; 328,085 | 37.5; 36.6; 35.6 | 3.81; 3.46; 3.42 |
| a9dd1cf5 | 319,108; 332,672; 436,043 | 36.4; 34.8; 24.9 | 3.49; 3.26; 2.93 |

No loss shows. The last run is no gain: the generator's own CPU time fell by a fifth in it too, so the host was faster.

a9dd1cf5 has the new admission, the synced log position and the storage fixes. It lacks the routing around hung disks, the hashes of expired cells and the later changes to admission.
The fixes were not timed one by one. Data on disk, counters, conditional writes and logged batches were not timed at all.
