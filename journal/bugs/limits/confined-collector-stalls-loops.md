# An overloaded node collapsed while its collector waited for a processor

**Found by** a model-run [test on 150 machines](../../measurements/where-the-time-goes.md#the-failures-with-a-rack-down). Nodes with allocation stalls served 1,000 to 4,000 operations/s and refused up to 86,000,
beside 1.6 idle cores. Their collector got half a core.

**Reproduction.** One node with three shards, four processors and a heap of 700 MiB, and an open-loop client without a driver on 24 connections. After a phase at saturation, it offered 450,000 requests a second,
which is three times that rate. At the same moment six busy processes started on the workers' processor. They stand for the tunnel and the other threads of those machines.

**Cause.** The collector [stays off the loops' processors](../../design/affinity.md), and with six shards on eight processors it shares two with everything else. Under overload the requests in flight and in the queues
survive each young collection, so it needs more time than it gets there. The loops then stop for a full heap, and their processors idle. After each stall they spend their time on refusing what has expired meanwhile.

**Fix.** A thread looks at the heap every 50 ms. From 88% on, `CollectorAffinity` lets the collector use all processors, until the heap has stayed below that for 10 s.

The runs alternated, on a busy machine. The rate at saturation was measured before the busy processes started.

| Build | Successes a second: saturation; overload | Share | Threads' time in allocation stalls | Refusals of a light client, of 200 a second |
|---|---|---|---|---|
| Before | 151,000; 54,000 | 36% | 113 s | 52 |
| After | 131,000; 119,000 | 91% | 0.9 s | 0 |
| Before | 109,000; 35,000 | 32% | 111 s | 28 |
| After | 99,000; 32,000 | 32% | 0.9 s | 1 |
| Before | 124,000; 32,000 | 26% | 96 s | 40 |
| After | 130,000; 48,000 | 37% | 0.2 s | 0 |

The stalls nearly vanished, but **two of the three runs still missed 90% by far**. Further runs offered twice the saturation rate, and gave the node and the client priority over other programs:

| Busy processes | Share before | Share after | Stalls before; after, s | Light client's refusals before; after |
|---|---|---|---|---|
| Six | 64%; 98%; 51% | 55%; 67%; 60% | 30 to 146; 0.2 to 1.2 | 7 to 51; under 1 |
| None, one run each | 73% | 96% | 65; 2.0 | 31; 0 |

So beside the busy processes **no gain in the useful rate is established**. They take a quarter of the processors, which the saturation rate had.

The same runs showed a second bug: up to half of a light client's requests were refused on arrival. What busy connections had read before they could pause filled the gate's queues to the bound
that was meant for connections below an equal share. That bound is now a quarter higher than theirs. The two changes were measured only together.

## What remains

Reading and refusing requests has no time budget, and starting them has one. In the bad runs the node answered 400,000 refusals a second without a stall, so the loops probably spent their time on those; no profile confirms it.
One attempt kept a refused connection unread until as many requests had started as were refused, while the loop was the limit. It gave 67% in one run, and was not kept. It also moves the queue into the sockets, where nothing sees a request's age.

## Notes

**Wrong guesses.** The first was that refused requests retain much. In an allocation profile at 2.5 times the capacity, the queued frames were under a tenth of the bytes, and the gate's queues hold 2% of the heap.
With one loop thread on two processors, three reproductions kept 133 to 157% of the closed-loop rate, although the collector had as little as a fifteenth of a core.
Runs with the Java driver showed nothing, because on three processors it was the bottleneck.

**Not shown.** The fix was not run on many machines, and the reproduction had one replica. It cannot help a node whose processors are all busy or stolen, or whose live data fills its heap.
A cold start under load has another cause: in the runs on two processors, the rate was under half of its final value for the first 20 to 40 s without an allocation stall, while the code was compiled.

**Cost.** Twenty wake-ups a second. While the collector is released it can preempt a loop, which was not measured apart from the stalls that it replaces.

**Test.** `CollectorAffinityTest` checks the affinity of a thread. The useful rate needs a benchmark.
