# Shedding load

## Problem

Each shard refused requests above a fixed 8,192 in flight. That had three faults.

- A permanently full queue of that length is 200 ms of latency on a fast node, and gives no more goodput than a short one.
- On a one-core machine that serves 1,500 requests a second, the queue is longer than the 2 s timeout. A rack loss at 150
  such machines gave thousands of timeouts, whose outcome is unknown, and no refusal.
- The refusal came after the statement was decoded, evaluated and handed to the owning shard. At three times capacity,
  two refusals accompany each success, so goodput stays above 85% only if one costs under a twelfth of a success.

## Options

| Option | Verdict |
|---|---|
| A lower fixed limit | A stall of 100 ms at peak queues 4,000 requests, which would then fail for no reason |
| Only stop reading sockets | No error, but the queue moves to the client, where requests time out with an unknown outcome |
| A limit proportional to recent throughput | An idle node has no recent throughput, so the first burst of a bulk load is refused |
| The minimum latency over an interval, as in CoDel | Reads at ONE from the local replica are always fast, so the minimum never rises |
| **Two limits** | Below |

These were judged by reasoning; only the last was built. A shard admits 8,192 requests. When that limit is hit, or when
over a tenth of successes took 400 ms or more for three half-second periods in a row, the limit falls to 1,024 until
refusals have stopped for 100 ms. 1,024 is the stock Java driver's limit for one connection, so a single session is
never refused for its own queue. The refusal is written before the statement is looked at.

## The client is the harder limit

The first trial offered 560,000 operations/s from nine client cores. The driver builds an exception for each refusal,
its CPU per success rose from 16 to 90 µs, and it dropped four million requests before sending them. Goodput was 49% with
the servers half idle. The measurement needs small servers and a large client.

With one-core nodes and 28 client CPUs, at three times a capacity of 94,000 operations/s, goodput was 123%. But the p99 of
refusals was 1 s, the client still dropped requests, and the p99 took 9 s to recover.

The client had 13 sessions. With 26, and with the later read coalescing, it dropped nothing, goodput was 134% and the p99 of
refusals 389 ms, at 133 µs of client CPU per success. So much of that queue was in the driver's threads. The p99 was 2.3 ms in the
second second after the overload.
