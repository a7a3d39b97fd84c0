# Ring changes failed requests on a busy host

**Found by** the integration test `RingChangeTest` on an overloaded machine, which gave 100 errors in a step without a fault, 44 of them no timeouts.

**Method.** That test with cold joiners, its 13 JVMs on two processors, and a log line per failed request with each replica's answers. Single runs:

| Build | `ReadFailure`, `WriteFailure` | Timeouts |
|---|---|---|
| Before | 128 | 130 |
| With fixes 1 and 2, and [one timeout per request](../cql/timeout-per-attempt.md) | 0 | 123 |
| With all four | 0 | 79 |

With all four, it had 3 timeouts on four processors beside two busy loops, and passed on two processors with its usual warm-up. All errors came in the first seconds of the move, in ranges whose quorum needed a joiner.

**Causes and fixes.**

1. A new replica takes no write until a round has brought a current replica's seal. A round had up to 32 sequential pages, each of which waited for two
   busy loops, so the last ranges waited up to 7 s. Pages and bookkeeping steps now hold 4,096 ranges while a fill has not started.
2. The requests that waited for one range shared the first one's timer, so some were refused after 0.5 s. Each now has its own.
3. Every read of a moving range repaired the new replicas. Atoms at or below the range watermark are on every current replica, so the fill brings them, and the read no longer does.
4. A repair asked each new replica twice whether it had received the missing atoms meanwhile. If one of them is old, it now pulls at once.

**Cost.** At the start of a move, a few steps hold a shard's loop up to 32 times longer. A peer of release b18cc03 still answers with small pages.

**What remains.** In the last run one message to a joiner took 0.3 to 1 s, and the remaining timeouts were requests that needed several in a row. A write needs a majority of the
new replicas, so it must wait for a joiner if two are new, or if one is new and another is down. Moving one replica of a range at a time would
avoid the first case. It was not tried: every member plans the ring itself, so it needs a protocol version, and a doubling would take three passes.

**Tests.** `FillStartTest`. `SlowJoinersTest` covers what remained, which learners have since fixed.
