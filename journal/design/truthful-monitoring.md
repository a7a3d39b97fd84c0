# Monitoring that tells the truth

## Problem

Two alerts used `rate(...[1m])`, which is empty at one scrape a minute. The [status](status.md) was green at a repair lag of 42 s, amber during
a normal join, and silent on whether copies agree. A catch-up's progress fell from 1,495 of 2,048 ranges to 0.

## Catch-up progress

| Option | Outcome |
|---|---|
| One sum per keyspace over the nodes that are catching up | The former one. It falls when one node finishes before another |
| That sum, retained by the node that serves the page | The share still falls when a further node starts, and pages disagree |
| All copies minus the remaining ones | A node that has yet to notice its backlog counts as done |
| One row per node and keyspace | Chosen. The node retains its finished shards' parts, so its count only rises |

## The verdict

- **The lag limit is 30 s.** Six to eight processes on four cores lagged by 6 s under load, and by up to 12 s when idle. 20 s was tried first, and left too little margin.
- **A catch-up is amber.** That made every new keyspace amber for 2 s, since its ranges have a backlog until their first rounds. A shard now reports a
  catch-up only if the keyspace's lag exceeds the backlog threshold.
- **Agreement is a second line,** because it changes every second, and a screen reader announces each change of the headline.
- **A cancelled join whose node is dead** ends at once if no range has cut over. Otherwise those ranges wait for the node, and the status and the command say so.

## Slow requests

Each report carries its node's latest five, so the list needs no further message. An earlier release ignores the field and sends none.
A request is identified by its token, since the `monitor` login must not read keys. Tracking it costs two fields per statement and no allocation.

## Alerts

Ranges are now five minutes. A burst of failures then stays in the range for longer than the rule's `for`, so `TuttiRequestsFail` also needs a failure between
the last two scrapes. Each test lists all firing alerts, with a healthy instance beside the faulty one where a threshold matters.

## The age of the last backup

| Option | Outcome |
|---|---|
| The time at which a node last copied its part | Wrong: a snapshot that failed on another node would look fresh |
| A record in the metadata | Needs a new metadata change |
| The command writes a file for the textfile collector | Chosen. It follows the manifest, and holds the start time, which is the recovery point |

## The unit and the container

`systemd-time-wait-sync.service` has no timeout, so an NTP outage would keep every rebooted node down. The unit polls the kernel's flag for 30 s instead, which works with any NTP daemon.
An image can set no stop timeout. A CPU request reaches a container only as a relative weight, which is no count of processors. The manual therefore gives both settings.
