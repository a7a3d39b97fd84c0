# Overloaded nodes exceeded their memory limit outside the heap

**Found by** a model-run [test on 150 machines](../../measurements/where-the-time-goes.md#run-3-commit-3eaaf683-with-six-shards), at commit 3eaaf683. Each node had eight processors, six shards,
a heap of 1,400 MiB and a limit of 2,000 MiB. That is a larger share for the heap than the manual advises.

**How it showed.** The kernel killed 44 of the 150 nodes: three while a rack was down, 39 within about 45 s of a rack's return, and two in between. Their logs said nothing. No data was lost.

| A node's anonymous memory | Half; 90%; highest, MiB |
|---|---|
| Before the load | 424; 434; 444 |
| After 100 s of healthy load | 481; 490; 505 |
| After 50 s with a rack down | 513; 540; 575 |
| 90 s after its return | 545; 560; 578 |
| At a kill | 550 to 584 |

**Cause, as far as it is known.** Nothing bounds this memory, and it did not fall after the overload. The block cache was empty, so the node had nothing to give back.
On 50 idle nodes afterwards, glibc had 64 arenas with about 410 MiB, of which half was free. `jcmd System.trim_native_heap` returned 73 to 113 MiB.
What allocates the further 100 MiB under overload was not measured. Socket buffers and the collector's tables are the suspects.

**Narrowed.** Two settings were tried once each, on a single node with six shards and a heap of 1,000 MiB, after 55 s at 15,000 operations/s:

| Setting | Anonymous memory, MiB |
|---|---|
| 64 arenas, as on eight processors | 500 |
| `MALLOC_ARENA_MAX=2` | 358 |
| 64 arenas and `-XX:TrimNativeHeapInterval=5000` | 337 |

Neither is a bound, and neither was tried under overload. Their cost in latency was not measured: a trim locks each arena in turn, and with two arenas the loops share one with the compiler.

`bin/tutti` now trims every 15 s, on the workers' processors. With an interval of 5 s, a node of three shards at 50,000 operations/s returned 6 to 59 MiB each time, in 10 to 54 ms of the trimming thread.
The longer interval makes any delay from that rarer. It was not run on many machines or under overload, so it is not known whether it would have saved those nodes.

**Test.** None yet.
