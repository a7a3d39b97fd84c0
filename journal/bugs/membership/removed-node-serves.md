# A node that was removed while cut off acknowledged writes

**Found by** a model-run review, and reproduced on four real nodes.

**Symptom.** `remove-node` succeeded for a node that only clients could reach. It then acknowledged 48 writes at ONE, and all were lost.

**Cause.** The members cannot tell it from a dead node, and it cannot tell their decision from their death.

**Fix.** `tutti remove-node` first asks the node's admin port, and refuses if the node serves clients. The same script then lost 0 of 54 writes.

**What remained.** If the command could not reach the node either, or `--replace-address` took it over, its writes were still lost. Handing them over was not
tried at first, for fear of reviving deleted rows. It is safe within the grace period, and [the node now does it](../../design/declaring-a-node-dead.md).

**Cost.** The command takes up to 5 s longer for a machine that does not answer, and 15 s for a paused process.

**Tests.** `RemoveNodeCommandTest`; `HandoverTest` and `ExclusionTest`.
