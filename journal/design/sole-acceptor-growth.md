# An old image of a sole acceptor learns of the growth

**Problem.** Below three nodes, one acceptor decides every epoch. Its [old image](../bugs/membership/old-epoch-with-sole-acceptor.md) had no acceptor to ask, confirmed its own epoch, and served the old ring:
93 of 93 and 363 of 363 QUORUM reads were stale. Asking the other member is not enough, because the cluster could grow while that member was down.

| Option | Result |
|---|---|
| A new epoch announces the growth of the acceptor set, and the set grows once all members have stored it | The first design. It needs a new field and a protocol version. It also leaves a gap: ranges move to new nodes under the sole acceptor, before the set grows |
| Joiners stay `ADMITTED` until all members have stored that | Closes that gap, but delays every new cluster, and an admitted node already holds epochs that the image would decide again |
| A joiner gets no metadata until two members have stored its admission | Chosen. The admission is the announcement, and no message or file changes |

**Why two suffice.** After a reboot, a sole acceptor waits for every member of its epoch. Take the first node outside that epoch that ever started. Two running members had stored its admission,
so both belong to the image's epoch, and one is not the acceptor. That member supplies a later epoch or does not answer. The argument repeats for the later epoch.
Larger clusters meet the condition anyway, so `AdmissionBarrier` has no case for them; it costs up to three messages per joiner.

**Wrong guesses.**

- The barrier first applied to replacements too. After `recover-metadata` with two of three nodes lost, the first replacement became an acceptor and waited for the other lost node,
  so no majority remained. A test on real processes found that. Replacements are exempt: an image that lists the replaced disk gets no answer from it.
- That exemption first covered a joiner that was still `ADMITTED`. No second member may know such a node, so its replacement grew the cluster unnoticed: 35 of 35 reads were stale.
- A join beside a member that is down could likewise leave a cluster without keyspaces with no majority. A sole acceptor therefore reaches its peer before it proposes a join.
- With several acceptors, one that is being replaced or removed counts as having answered. Here it must not: the old ring shows the other member as down, which invites exactly that command.
  An empty disk at a member's address does not count either.

**Cost.** In a cluster of two, the acceptor waits for the other node after a reboot, also for ranges with one replica, and before it admits a replacement. `tutti trust-disk --not-restored` ends that wait.
No node joins while one of the two is down.

**What no design can fix.** The image of a cluster of one node, with only itself as a seed, has the same disk, settings and messages as after an ordinary reboot. Any rule that lets one serve lets the other serve.
The same holds if the other member is rolled back too, or was removed and starts again with its disk.

**Tests.** `SoleAcceptorTest` has 200 seeds of growth under partitions and power losses, followed by a restore. Simulator runs that begin with two nodes and two replicas grow, and restore an image from before.
