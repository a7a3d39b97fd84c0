# An epoch from a cluster of one or two nodes confirms itself (open)

**Found by** a model-run test of [the fix for only copies](bug-old-disk-from-factor-one.md), on real processes.

**Symptom.** A cluster grew from one or two nodes, and its factor from 1 to 3. The first node was restored to an image from before that, and started while all nodes that knew of the growth were down.
All of 93 and 363 QUORUM reads were stale, and later reads missed its writes. With damaged metadata instead, it took a stale seed's epoch, and its ranges waited for `trust-disk`.

**Cause.** The old epoch names the restored node as its only acceptor, so there is no other to ask.

**What a fix needs.** A block-level image cannot be detected: the node and its only peer see exactly what they would after an ordinary reboot of the small cluster. Two cases could be, and were not tried:
a copied directory whose `seeds` name non-members, and a seed's epoch below that in the marker.

**Test.** `KnownIssuesTest.refusesReadFromImageOfClusterWithOneNode`, an expected failure.
