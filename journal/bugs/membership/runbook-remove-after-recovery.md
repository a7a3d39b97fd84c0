# The runbook advised a removal that `remove-node` refuses

**Found by** a model-run test of the runbook.

**Symptom.** After the loss of two of three nodes and `recover-metadata`, the runbook and the command's message said to remove or replace the lost nodes.
With two new nodes added, both removals were refused with `holderCount=1 is below requiredCount=2`, in 2 of 2 runs. The joins stalled, and QUORUM was not served.
`--replace`, which the error names, then recovered all 3,000 rows.

**Cause.** `remove-node` [refuses a removal](remove-node-counts-empty-replica.md) if too few replicas hold a range's data, also after `recover-metadata`. Neither text said so.

**Fix.** 2d8df381 changed both texts. The command now says "Now replace the lost nodes", and the runbook adds that `remove-node` works only if the node's ranges kept enough copies.
The refusal is unchanged.

**Cost.** None.

**Test.** `MetadataRecoveryTest.changesSchemaAndReplacesNodesAfterTheOverride` requires the command's new advice, the refusal of `remove-node` that the runbook states,
and the recovery by `--replace`. No test reads the runbook's text.
