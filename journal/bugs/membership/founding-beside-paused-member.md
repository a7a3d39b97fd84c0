# Wiped seeds founded a second cluster while the surviving member was paused

**Found by** a model-run test of founding, on real processes.

**Symptom.** All seeds lost their disks, and the only other member was paused. `tutti found` created an empty cluster at the addresses that clients knew. `cluster.auto_found` did so by itself.

**Cause.** An empty seed learned of its former cluster only from that cluster's probes, and took their absence as proof that none exists.

**Fix.** A member keeps the addresses of the 32 newest members in its marker, which outlasts the data directory. Before founding, an empty node calls those that are no seeds.

| The former member | The founder |
|---|---|
| Answers | Waits 3 s for a probe of its cluster, now also with `cluster.auto_found`, and after each period without an answer |
| Refuses the connection | Proceeds, since no node runs there |
| Is silent | Waits, and names it. `--node-is-stopped` ends that wait |

Refusing whenever the marker names a former disk is simpler, and also covers a stopped member. It was rejected because it would refuse everybody who stops a cluster, deletes its
directories and founds a new one on the same machines. So the transport now tells a refused connection from a silent peer.

**Cost.** Whoever founds a new cluster on a former member's machine, while other former members are switched off, must pass `--node-is-stopped` or reboot. The marker grows by about 1 KiB.

## What remains

- The founder has no marker: it has rebooted, or has another address or data directory. Its disk, memory, settings and messages are then those of a first start, beside a paused
  process that it has no address of. A rule that refuses here refuses every first founding. If only the founder has rebooted, the other seeds' markers could still be asked; that is not built.
- The survivor's process is stopped, and starts later. The seeds see what they see when that node's directory has been deleted too.

**Tests.** `FoundingTest.foundsNoSecondClusterWhileSurvivingMemberIsUnresponsive` and `foundsNewClusterOnceFormerMemberIsGone`.
`foundsNoSecondClusterOnRebootedSeedsWhileSurvivingMemberIsPaused` is expected to fail.
