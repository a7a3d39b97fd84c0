# `remove-node` mistook another cluster's node for the dead one

**Found by** a model-run test of [the check for a serving node](removed-node-serves.md).

**Symptom.** A dead member could not be removed while a node of another cluster had its address, and the error advised stopping that node.

**Cause.** Any ready process at the address counted as the member.

**Fix.** The command compares the [host id](decommission-new-address.md) in that process's readiness response. A process of b18cc03 reports none, and still counts as the member.

**Failed attempt.** Reading the id from the status needed a login, which failed at a cluster with another password. That refusal proves no other cluster,
since a member that was cut off before a change of the password gives the same.

**Cost.** `/health/ready` shows the host id without a login.

**Test.** `RemoveNodeCommandTest`.
