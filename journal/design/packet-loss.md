# Packet loss between nodes

## Problem

With a rack down, every QUORUM request needs both survivors. When one of them lost 5% of its packets, the median of all clients rose to 60 to 100 ms.
A lost segment blocks all later messages of its connection. TCP repairs that within a round trip if a later segment arrives, and otherwise after at least 200 ms.

## Measurements

`bench/OverloadProbe.java` with `-DsteadyRate`, 27% writes, against the healthy survivor. Each node had one CPU of a busy host. The nodes ran in a network
namespace, where an nftables rule dropped 5% of the other survivor's packets. The kernel had BBR and 250 ticks a second. Rows 3 to 6 kept their data in memory-backed files. Semicolons separate runs.

| Design | 10,000/s: p50/p99 ms | 500/s |
|---|---|---|
| 1. Before | 58/500 | 1 to 2/200 |
| 2. A minimum retransmission timeout of 5 ms, and probes | 1.1/31 | 0.7/18 |
| 3. The same | 0.9/34 | 0.7/19 |
| 4. **Also further connections** | 1.2/12; 1.1/9.0 | 0.7/3.4 |
| 5. Row 4 without the lower timeout, as before Linux 6.15 | 0.9/9.4 | 0.7/3.5 |
| 6. Row 4 with 5% loss in both directions | 1.4/54; 3.9/32; 1.2/14 | |

Without loss, p99 was about 10 ms at 10,000/s on these CPUs. **Two of three runs with loss in both directions miss** a p99 of 20 ms.
The probes and the lower timeout were not measured apart. The timeout stays for losses that are too rare to mark a path as lossy.

## What the kernel's counters showed

The first guess was that probes alone would do. But nearly every lost retransmission ended in a timeout, 146 of 147: during recovery the congestion
window lets no probe out. The timeout is 12 ms at best with such ticks, and doubles, which explains the p99 of rows 2 and 3.

Probing first started after any retransmission. A healthy connection has about one a second, when an acknowledgement is delayed, so it never stopped. `LossEstimate` now needs four, and 0.2% of the sends.

## Options

| Option | Verdict |
|---|---|
| Resend unacknowledged messages on a second connection | Not built. It needs acknowledgements and a new protocol version |
| Send each message twice | Not built. It doubles the bytes, and both connections would often be blocked |
| **Send only new messages on another connection while `TCP_INFO` shows a gap** | Only the messages already on the blocked connection wait |

The transport may reorder messages, the simulator does so, and a node has always accepted several connections from a peer. So the protocol is unchanged.
A recorded history of two nodes of 052ba24f and one upgraded node, which lost 5% in both directions, had no wrong answer.

No automated test drops packets, since that needs privileges. `LossEstimateTest` covers only the detection.
