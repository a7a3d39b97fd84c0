# An entry that two full acceptors could not save kept only copies unavailable

**Found by** a model-run reading of the metadata code, and reproduced in simulation.

**Symptom.** Two disks of three filled between the phases of a proposal. After a reboot, the third node's epoch was never confirmed, which its ranges with one or two copies need.

**Cause.** Any pending entry counted as possibly decided, even one that was only in memory.

**Fix.** An acceptor reports whether it has saved an entry. The epoch is confirmed if the acceptors that have all their votes and no saved entry intersect every majority.
An entry that a majority may have saved still blocks, since it may be decided.

**Cost.** None.

**Tests.** `confirmsEpochBesideEntryThatFullAcceptorsCannotSave` and `confirmsNoEpochBesideEntryThatMajorityHasSaved` in `AcceptorDiskTest`.
