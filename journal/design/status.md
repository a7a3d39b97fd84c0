# A status that says whether clients are served

## Problem

The headline counted nodes. A lost rack, which costs clients nothing, and a loss that refused 15% of the requests looked the
same, refusals counted as traffic, and the page kept its last figures when its own node died.

## Options

| Source of the verdict | Outcome |
|---|---|
| Error rates alone | An idle cluster looks healthy whatever is down |
| Probe requests | They need a table, and a key in each replica set |
| Liveness and placement | Misses a node that is up but rebuilding, unconfirmed or out of disk. Kept for the metric, which must not ask other nodes |
| Placement, each node's unavailable ranges, and error rates | Chosen. A node sends a bit set only while it has such ranges |

The server forms the verdict, so the command and the page cannot disagree. A node that does not report counts as absent.

- **The lag at a join** jumped to the table's age, because a new copy has no watermark. It is now left out, and the older
  copies report the range. With six nodes under load the lag stayed at 6 s, and grew only while the joiner was paused.
- **Hot partitions** were shares of one coordinator's requests, so three requests made a hot partition. Nodes now report rates
  of partitions that were sampled at least 12 times, and the status sums them. The threshold is relative to one node's load,
  because a partition that saturates its replicas is 0.1% of the traffic of 1,000 nodes.
- **Selections.** Patching single cells would keep a selection on a row that then shows another node. A table with a
  selection is frozen and dimmed instead.
- **Per-table metrics** use the statement's description as the key, and six buckets, so a request costs one map lookup and
  allocates nothing.

## A check with 36 nodes

Chromium, at 1,280 and 375 pixels, followed 36 processes under load through a lost rack, two more lost nodes, their catch-up, a paused joiner and the
death of the page's node. The page and the command gave the same verdicts, and the metric the same share of ranges. Two things misled:

- The chart drew a p99 of 0 ms while no request was served. It now leaves a gap.
- With 17% of the ranges unavailable, 57% of the requests failed. The hot partition was among them, and drivers retry a refusal on another node, where it counts again.
