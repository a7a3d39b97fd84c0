# Clock faults that all nodes share

## Problem

All clocks jumped a day ahead for 4 s and came back. The seal followed any time that all peers confirmed, and stamps were
wall times, so every write was below the seal for a day. Restarts did not help, because the seal is durable.

When it happens, "all clocks went wrong" looks the same as "all clocks were corrected" or "the cluster was off for a
day". No vote can separate them, so the system has to work under either reading.

## Options

These were weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| Follow a jump after a delay | A longer fault has the old effect. Meanwhile a real correction leaves stamps far above the seal |
| Hide jumps from the whole process | After a real correction, clients' timestamps are over an hour ahead and refused, and nothing expires |
| Let the seal go back | Watermarks, totals and purges have relied on it |
| Let stamps jump, and give purging a clock of its own | Purging and the refusal of backdated writes are safe only because they use one time on all replicas |
| Never jump, and gain 10% | After a week's stop, purging is late for ten weeks |
| Take stamps from the seal's clock, and make that clock conservative | Chosen |

## Choice

What cannot be undone (stamps, seals, purges, timestamp floors) uses `ClusterClock`, which is late when in doubt. What can
(expiry on reads, the limit on future timestamps) uses the wall clock. Being late costs only a delay of purging, for at
most the hour of confirmation. The clock moved from the shard to gossip, because a coordinator may share no range with anybody.

- A default timestamp from a wrong clock would freeze its cell. Peers are therefore told of a jump only after 20 s, so a
  short one is refused by the existing vote. 20 s leaves room for the 30 s bound when the jump is the correction.
- Nodes adopt the highest estimate, so a node that slowed down would be pulled up again by one that had not yet. Adoption
  ignores leads below an eighth of the allowed offset.
- The confirmation reaches nodes at different moments. A replica accepts a stamp that its own wall clock supports and
  follows it, or writes would fail an hour after every full restart.

`SharedClockFaultTest` covers 1 to 9 nodes, errors from 40 s to ten years in both directions, and restarts during the fault.
On three real nodes under libfaketime and 400 writes/s, jumps of a day that lasted about 4 s and 27 s failed writes only while they
were held, and for about a second after the correction.

## Schema changes during a jump

With all clocks an hour ahead, `DROP` and `ADD` of a column hid every acknowledged write to it for that hour, and a change of
`gc_grace_seconds` refused every write. Both recorded the wall time. A log entry now carries the cluster clock too, and the floor of a
grace period takes the earlier one, as stamps do.

That alone is wrong for a drop: after a long stop the cluster clock lags for an hour, and a write from before the drop would become
visible. So a drop keeps both times, and the wall time counts only once the coordinator's clock has reached it. What remains: when the
true time passes a wrong drop time, a write that arrives after it with an earlier timestamp is hidden, or refused if the timestamp is
the driver's.

Separate machines then showed the same loss *during* the jump: 15 acknowledged writes with a driver's correct timestamp looked an hour
older than the drop, and only those within a minute of it were refused. That minute now counts from the drop's time by the cluster clock.

The skip an hour after a full stop was also run on three real nodes, after a stop of 45 s and with a grace period of 10 s. Of 35,751 QUORUM writes and deletes,
each followed by two checked reads, none failed and no read was wrong.
