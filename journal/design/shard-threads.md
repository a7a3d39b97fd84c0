# Shards on few threads

## Problem

On 3 nodes of 8 cores at 110,000 operations/s, four shards spent 96 to 103 µs per operation at a p99 of 23 to 186 ms. One shard on the
same cores spent 32 to 33 µs at 2.0 to 3.1 ms (three alternating runs of 1441405). Each shard had a thread, a log and a connection per peer,
so every batch was a quarter of the size, and every hop woke a sleeping virtual processor.

## Options

| Option | Why not |
|---|---|
| One shard by default | One thread ends at about 90,000 operations/s per node |
| Pace every shard's own thread | Measured below: 49 to 64 µs, since each thread still writes to its own sockets |
| Threads for sockets, and others for data | Every request would cross threads four times, at any load |
| Move channels with Netty's `deregister` | A TLS handshake's task or timer can then run on the previous thread |
| A map that gives a shard whole replica sets | Not built. Shared connections already give a thread one batch per peer, and with three nodes a map changes nothing |
| Shard-aware drivers | Not built. Stock drivers are the case to win |
| **Shards that move between threads, and share their connections** | Chosen |

A shard is Netty's executor for its channels, and forwards their registrations to the poller of its current thread. A move registers the
sockets with another poller, which the channels never see. Shard s runs on thread s % n, and sends to shard t over the connection from
its own shard s % n to the peer's shard t % m; each batch reports the sender's thread count. With n and m at the shard count that is
exactly the old layout, so there is one mechanism. Calls stay on the shards' own connection, which keeps it open for a sudden increase.

## Each part by itself

One cluster with four shards and one log per node; the parameters changed every 4 s, so each figure is one window. No steal time.

| 3 × 8 cores at 110,000/s | CPU, µs | Read p50, ms | Write p99, ms |
|---|---|---|---|
| One log; 4 threads, no pauses | 96 | 0.57 | 2.3 |
| 4 threads, an iteration per 250 µs; per 400 µs | 64; 49 | 1.18; 1.54 | 2.6; 3.2 |
| 2 threads, no pauses; per 250 µs; per 400 µs | 56; 49; 37 | 0.64; 1.22; 1.58 | 2.2; 3.1; 3.4 |
| 1 thread, no pauses | 35 | 0.74 | 3.0 |
| 1 thread, pausing for about half its work | 30 | 1.21 | 2.8 |
| 1 thread, an iteration per 350 µs | 28 | 1.51 | 3.2 |
| With 200 connections per node: 1 thread; 2 threads per 250 µs | 33; 49 | 2.7; 1.4 | 12; 4.4 |

So the one log removed the tail and none of the CPU time, and fewer threads removed two thirds of the CPU time.

| Closed loop | Operations/s | CPU, µs |
|---|---|---|
| 3 × 8, 512 in flight: 1 thread; 2; 4 | 236,000; 337,000; 395,000 | 16; 21; 31 |
| The same, 4 threads with an iteration per 250 µs | 309,000 | 29 |
| 3 × 6 with six shards, 4,096 in flight: 3 threads; 6; 6 per 250 µs | 588,000; 718,000; 807,000 | 17; 22; 19 |
| 3 × 2 with two shards: 1 thread; 2 | 190,000 to 221,000; 257,000 | 16 to 20; 22 |
| 3 × 2 with two shards, open loop at 200,000/s: 1 thread; 2 | write p99 of 6 to 14 ms; 10 to 27 ms | 18; 24 to 28 |

A client with a fixed number of requests in flight pays for every pause, at each hop. Only a single thread is therefore paced, and by a
share of its own work. Threads on every processor raise the tail, so the default is three shards per four processors, and two cores keep one.

## Deciding the count: three wrong guesses

1. **By CPU time.** The cluster went to four threads while it was cold and never came back: each thread costs about 0.4 cores in
   system calls at any rate, so their sum never seems to fit fewer.
2. **By time in tasks, below what had filled the smaller count.** It stayed at 3 or 4 threads and 65 to 86 µs. Tasks included waking
   other threads, and a collection at a light load set the limit too low. Now a decrease is a trial, with a delay that doubles when it fails.
3. **Full means 85% of a processor.** On a host that withheld a third of the time, an overloaded thread never reached that, and the client
   dropped requests. Iterations above 1 ms now count from 40%.

## TLS

Netty uses BoringSSL when it is on the class path. At saturation on 3 × 2 cores, one run of three windows each: 202,000 to 237,000
operations/s without TLS, 187,000 to 209,000 with the JDK's engine, and 214,000 to 239,000 with BoringSSL.

## Where it ended

With all other changes, a node at 110,000 operations/s no longer stays on one thread: 58 µs with a limit of 0.7 for the share of time in
tasks, and 53 µs with 0.8. The 35 µs of one thread were measured before the memory budget's and the schema fence's last parts, and with the
count fixed. Forcing one thread would meet the CPU target and leave no room for a rack's failure, so the target is missed instead.

The independent check found that moves stalled on a node whose only thread was saturated. Background steps had 100 µs per iteration, and
such iterations take milliseconds. They now get a quarter of the requests' time, if that is more.

## Pacing several threads: four designs, all lost

With two threads at 110,000 operations/s the kernel has 48% of a node's CPU time, and `sendto` alone 29%: a send carries about two
messages, and on loopback it runs the receiver's TCP code and wakes its processor. The guess was that waiting only where it saves a send would
cost less latency than pausing every hop. Commit 659b27f has the designs, and 22f691c removes them. One cluster per column group, with a fixed
thread count and two 3 s windows per design; cells have both. Steal was 0 to 3%, which widens the tails, and the same design moved from 42 to 28 µs within one run.

| Design | 3 × 8 at 110,000/s, 2 threads: CPU, µs | Write p99, ms | 3 × 6 at 300,000/s, 4 threads: CPU, µs | Closed loop, 512 in flight, thousands/s |
|---|---|---|---|---|
| No pacing | 58; 57 | 3.0; 8.0 | 42; 28 | 398; 382 |
| An iteration per 250 to 300 µs | 48; 46 | 4.2; 5.7 | 34; 23 | 279; 253 |
| Sockets are written every 200 µs, all else runs at once | 55; 53 | 5.6; 5.6 | 39; 27 | 368; 356 |
| A node's threads wake together, and spin up to 60 µs for each other's tasks | 52; 52 | 5.3; 3.1 | 38; 25 | 317; 307 |
| They wake together, and another thread's task ends the pause | 55; 50 | 6.9; 4.0 | 38; 25 | 331; 319 |
| Half the threads, as today | 33; 36 | 5.0; 6.5 | 23; 16, overloaded | 284; 288 |

Pacing saves at most a fifth of the CPU time, adds 0.3 to 0.9 ms to the median, and takes up to a third from a closed loop. Only fewer threads
reach the CPU target, and then the tail suffers.

## A decrease must fit the busiest moment

During a rack outage at 165,000 operations/s the count changed about once a second. A decrease was judged by the mean of half a second and an
increase by any 20 ms, so a decrease held for a little over its trial of 1 s, which reset the delay. Each one that failed delayed 500 to 2,000
requests by more than 5 ms, of the 4,400 writes that a window allows. Both now use the 20 ms windows, and the trial lasts 10 s.

## Two shards on two cores

Three drawn workloads saturated 17 to 35% higher with two shards (one run each). `zolt` did not: in three runs beside each other, 176,000,
206,000 and 208,000 operations/s at 24 to 27 µs, against 166,000, 200,000 and 222,000 at 17 to 22 µs with one shard and 163,000, 210,000
and 220,000 at 16 to 21 µs on 1441405. At 110,000/s two shards cost 1 to 2.5 µs more. The default stays one shard.

In those runs three clusters shared one disk, and this build's write p99 at 110,000/s was 9 to 12 ms where 1441405 had 3.0 to 4.5. Alone or
beside one more cluster of this build it was 3.3 to 4.9 ms. The cause was not established.

## Spending idle processors on latency

The target of 35 µs at 110,000 operations/s was withdrawn, since a node at that rate leaves five of its eight processors idle. Commit 5b80efd6 has the switches.
One cluster of 3 × 8 cores, variants taking turns every 3 s, three windows each, at most 0.1% steal. Cells are the range of p99 in ms.

| Healthy | Read p50 | Read p99 | Write p99 | CPU, µs |
|---|---|---|---|---|
| The former policy, which chose 2 threads | 0.69 | 1.4 to 1.6 | 2.4 to 2.6 | 54 |
| 3 threads | 0.61 | 1.2 to 1.3 | 2.2 to 2.4 | 77 |
| 2 threads that poll for 200 µs | 0.59 | 1.3 to 1.8 | 2.3 to 2.8 | 60 |
| **3 threads that poll** | 0.42 | 0.9 to 1.4 | 2.0 to 2.4 | 86 |
| The same, each bound to a processor | 0.44 | 1.0 to 1.2 | 2.0 to 2.3 | 87 |
| The same, with a sync every 200 µs | 0.44 | 1.0 to 1.7 | 1.9 to 2.3 | 94 |
| The same, and the log's thread polls | 0.46 | 1.0 to 1.6 | 1.6 to 2.2 | 90 |

| One node down, commit e7e190a4 | Read p50 | Read p99 | Write p99 | CPU, µs |
|---|---|---|---|---|
| The former policy | 0.71 | 1.9 to 3.1 | 3.1 to 5.3 | 70 |
| **The new policy**, without the window of the kill | 0.47 | 1.5 to 1.7 | 2.7 to 2.9 | 85 |
| 3 threads; 6 threads | 0.49; 0.41 | 1.5 to 1.9; 1.2 to 1.6 | 2.7 to 3.2; 2.5 to 3.0 | 59; 112 |
| The new policy with a sync every 400 µs, and no fill interval | 0.55 | 1.5 to 1.8 | 2.4 to 2.7 | 61 |

So a node with four or more processors of its own adds a thread at 35% of work, and polls. A peer's failure raises the work by half, which those threads absorb,
so no rule for a lost peer was needed. A decrease must leave the threads at 80% of that threshold, so one no longer fills a thread. Binding gained nothing.
More syncs gain 0.2 ms for 2.5 times the disk operations, so the fill interval stays.

Polling would harm a machine whose processors are shared. A thread therefore compares the time for which it did not sleep with its CPU time, which
covers preemption and steal alike. After losing 15% of 100 ms it follows the former policy for 2 s.
