# `remove-node` mistook another cluster's node for the dead one

**Found by** a model-run test of [the check for a serving node](bug-removed-node-serves.md).

**Symptom.** A dead member could not be removed while a node of another cluster had its address, and the error advised stopping that node.

**Cause.** Any ready process at the address counted as the member.

**Fix.** The command compares the [host id](bug-decommission-new-address.md) in that process's status. A process of b18cc03 reports none, and still counts as the member.

**Another password.** If that process refuses the command's credentials, the command fails with that error, and removes nothing. The refusal proves no other cluster,
since a member that was cut off before a change of the password gives the same. That node must be stopped for the removal. A host id in the readiness response,
which needs no login, would separate them; it was not tried.

**Cost.** A refusal takes one more request.

**Test.** `RemoveNodeCommandTest.removesNodeWhoseAddressBelongsToAnotherCluster`. `removesNodeWhoseAddressBelongsToClusterWithAnotherPassword` shows the open case.
A fix must also add the host id to the readiness response of its mock.
