# A repeated `cancel-move` decommissioned the node again

**Found by** a model-run test of ring changes, on real processes.

**Symptom.** The second `cancel-move` of a decommission, as after an unknown outcome, made the node hand over its ranges and exit.

**Cause.** The change toggled between `LEAVING` and `JOINING`.

**Fix.** The member records that its state results from a cancellation, and a further one has no effect. It does so from protocol
version 4 on, since all members must derive the same epoch from an entry.

**Cost.** A cancelled join cannot be resumed.

**Test.** `RingChangeTest.repeatedCancellationHasNoEffect` in `cluster`.
