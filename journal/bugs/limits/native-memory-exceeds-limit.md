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

**Reproduction.** Three nodes with those sizes shared six processors, and were told of eight. They had Native Memory Tracking, and different settings. An open-loop client offered three times their capacity
for a minute, in which each node was paused for 7 s. The unchanged node reached 569 MiB.

| Part | Size there | Could grow to | Now |
|---|---|---|---|
| Free blocks in 64 `malloc` arenas | About 150 MiB | Each arena's own peak. glibc raises its threshold for `mmap` to the largest freed block, so the collector's tables and Netty's chunks moved into them | Two arenas, and a fixed threshold of 128 KiB |
| Socket buffers | 85 to 95 MiB | 70% of the heap's size for clients, and 8 MiB for each shard of each peer | One budget for both, of 128 MiB and a sixteenth of the heap. Netty's arenas follow it |
| Read threads | 30 to 45 MiB in two other runs, where 96 started at once | 32 a shard, each with a stack and up to 1 MiB of the JDK's I/O buffer. The pool started one for each task, although others were idle | They start only if none is idle, and copy 128 KiB at a time |
| The collector's tables | 35 to 47 MiB, with peaks of 81 | A share of the heap | Counted |
| The compilers' arenas | Peaks of 87 MiB | The compiler's own node limit | Counted. A `MemLimit` would leave the largest methods of the request path unoptimized, and was not tried |
| Code, classes and symbols | 130 MiB | | Counted |

Each row is one node of one of two runs. All but the first have the changes to threads and sockets.

| `malloc` arenas; threshold | Trim every 15 s | Highest anonymous memory in samples 6 s apart, MiB |
|---|---|---|
| 64; dynamic | Yes | 569 |
| 64; dynamic | Yes | 484 |
| 8; 128 KiB | No | 458 |
| **2; 128 KiB** | **No** | **463** |
| 2; 128 KiB | Yes | 443 |
| 2; 64 KiB | No | 419 |

In a third run, two nodes with the final code reached 492 and 480 MiB, and an unchanged one 530, in samples a second apart. So the gain is 40 to 100 MiB, and no run was long enough to show a plateau.

**The trim is gone.** It saved 20 MiB, which is within the noise, cannot lower a peak between two trims, and would now lock an arena that the loops share.
A threshold of 64 KiB would map the bitmap of each page of the heap separately, which on a large heap nears the kernel's limit on mappings.

**Fix.** The changes above. `NativeMemory` adds up the [allowances](../../../docs/internals/memory.md#outside-the-heap), 692 MiB for those nodes, and a node warns at its start if they do not fit.
It does not refuse, because such a node runs until it is overloaded, and an upgrade must not stop it. `bin/tutti` refuses a fixed heap that leaves under 128 MiB: the kernel would kill that JVM before the node's code runs.

**Cost.** A read of 1 MiB on a thread takes eight system calls instead of one. Loops share their `malloc` arena with the collector and the compilers; the effect on latency was not measured.
Clients that do not read are disconnected sooner. The allowances for the JVM are measured and not enforced, and the kernel's socket buffers are not counted.

**Tests.** `NativeMemoryTest`, `MemoryLimitTest` and `OnDemandThreadPoolTest`. The total, and the budget of the links to peers, have no test.
