# Confirming a restarted disk

## Problem

A restarted replica counted toward reads once one peer that had run without a break had been pulled. That failed both
ways.

- A peer that was cut off runs without a break and knows nothing. With rack 3 cut off, a copy of a rack-2 directory, 60 s
  of writes, a restore, and then rack 1 cut off instead, QUORUM reads returned 5,941 stale and 1,825 deleted values.
- After a power loss from which two racks returned, no peer had run without a break, so no read was answered.

The simulator had missed the first, because its partitions and restores rarely coincided in that order. It now has that
sequence as one fault.

## Options

| Option | Why not |
|---|---|
| Always wait for all replicas | Exact, but any restart while a rack is down is a read outage |
| Trust a disk after a clean shutdown | A backup is usually taken from a stopped node |
| A witness on every write | Exact, but a further round trip or replica on the request path |
| Evidence that a restore cannot roll back | Chosen: a marker in memory, peers' recent positions, the identity of a file |

No rule can tell two racks that return from every rollback, so one case remained. The voucher below has since become
[a setting that is off by default](../bugs/disk-proofs/unnoticed-old-disk.md).

## Details that changed on the way

- **The voucher's 5 s are running time, logged at every tick.** Seals were the obvious clock, but they stall or jump with
  clock faults, and a wall clock would count the hours of a power cut. Idle rounds went from every 4 s to every 3 s to fit
  the window.
- **Evidence is stored with the start that it proves**, instead of peers keeping a witness per start. A peer replaces its
  witness only after the disk has logged what that witness proves, so the chain survives any number of restarts.
- **The marker is keyed by address and path, and holds the disk id.** The plan was cluster and node id. Then every second
  copy of a fixture or a prepared benchmark directory on one machine counts as a rollback of the first, and two running
  clones share a file. A clone at another path is recognized as a copy anyway.
- **A rack witness counts only above the seal of the last confirmation.** Nothing waits for such a node, so it could
  otherwise report a rollback that all peers had long repaired, and start a rebuild while another copy is lost.
- **Acceptors take no timed proof.** After a real power loss with a rack missing, schema changes wait for
  `trust-disk --all`. After mere restarts the marker suffices. Commit 6fdb179 let a vouched disk vote after 60 s, and on three
  machines `ALTER` then worked 68 s after the power returned. It was reverted: two acceptors that are rolled back together vouch for each
  other and can decide an epoch again, and a node without a keyspace of three copies passed the check with no proof at all.
- The first version stored witnesses as CBOR records. That took the manifest of a test from under 2,048 bytes to 2,052,
  which no longer fitted its nearly full disk. They are columns now.

## Results

Three real nodes on a busy host, single runs, from the start of the processes to a QUORUM scan:

| Case | Time | Schema changes |
|---|---|---|
| All killed, two return | 7.5 s | At once |
| The same without markers, as after a reboot | 12.1 s | After `trust-disk --all` |
| One restored from a copy, with its only up-to-date peer down | `Unavailable` | |

On three two-core virtual machines, after a power loss that dropped unsynced writes and with the markers deleted, two nodes
answered a QUORUM scan 16 s after their start and accepted `ALTER TABLE` after 68 s, without an operator.

600 seeds did not catch the removal of the marker's check or of the check for copies, so both name the scenario test.
