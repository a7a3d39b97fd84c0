# A node that was removed while cut off acknowledged writes

**Found by** a model-run review, and reproduced on four real nodes.

**Symptom.** `remove-node` succeeded for a node that only clients could reach. It then acknowledged 48 writes at ONE, and all were lost.

**Cause.** The members cannot tell it from a dead node, and it cannot tell their decision from their death.

**Fix.** `tutti remove-node` first asks the node's admin port, and refuses if the node serves clients. The same script then lost 0 of 54 writes.

**What no fix can cover.** If the command cannot reach the node either, or `--replace-address` takes it over, no message distinguishes the run from one in which its peers
have died. It must then either serve ONE in both, or in neither, which would end ONE on the last live replica. So stopping it first stays the operator's duty. It stops itself on the first contact
with a member or seed. If all of those have left, it has nobody to ask; after a restart it then coordinates nothing, since no peer confirms its clock.

Handing its writes over at that contact was not tried. The node may never reach a member again, and the members purge tombstones without waiting for it, so a late write could revive a deleted row.

**Cost.** The command takes up to 5 s longer for a machine that does not answer, and 15 s for a paused process.

**Tests.** `RemoveNodeCommandTest`; `ClusterKnownIssuesTest.stopsNodeThatWasRemovedWhileCutOff` for the rest.
