# Latency through a rack outage

All runs have three nodes with two virtual CPUs each and the `zolt` workload. Pairs of figures are read and write p99 in
ms. They are single runs unless stated, so small differences are noise.

## Problem

The first tuned version reached 163,000 operations/s at saturation, yet no rate passed the headline. At 130,000 a second:

| Phase | p99 |
|---|---|
| healthy | 3 to 4.6 |
| the window of the kill | 107 to 260 |
| the rest of the outage | 20 to 100 |
| catch-up | 10 to 125 |

With one of three replicas gone, every request needs both survivors. A stall on either is then seen by all requests, and
no hedge can hide it.

## The first failure discards the compiled code

The JIT compiler leaves out branches that were never taken. The kill took all the failure branches at once, and the
deoptimization log showed the request path falling back to the interpreter at peak load.
`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0 -XX:-UseTypeSpeculation` make it compile every branch. Compiled code
is also discarded when it reaches an uninitialized class, so `ClassPreloader` initializes the modules' classes at start.
String concatenation is compiled inline and RPC serializers are built at registration, because their first use took
milliseconds on the loop. Together, at 80,000 a second, the window of the kill fell to 15/17 and the log showed no
deoptimization.

## Thread priorities

Compaction, the compiler and the collector share two CPUs with the loop and the log thread. `ThreadPriorities` gives the
latter a 200 µs time slice, with which they preempt on wakeup, and moves the rest to `SCHED_BATCH` at nice 12. After that
the loop's wait in the run queue was negligible. Nice 19 starved catch-up on busy one-core machines, so those use nice 2.

## A killed process is silent first

A JVM with a 4 GiB heap keeps its sockets open for about 280 ms after SIGKILL, while the kernel frees its memory. Reads
are hedged around it within milliseconds. Thousands of writes wait for its third acknowledgement, and failing them all in
one task stalled the loop, so they are failed 32 at a time.
