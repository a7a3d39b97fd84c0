# Snapshots failed in a partly upgraded cluster

**Found by** a model-run review of the snapshot fixes, which introduced it.

**Symptom.** Unless one release had a replica of every range, the commands of both releases ended with "no replica can save range".

**Cause.** The fixes changed the admin API's messages, so each command took the nodes of the other release for failed ones.

**Fix.** Below protocol version 4, the new command finds the upgraded nodes by a probe, and has only them confirm the schema, plan and
restore. Nodes of b18cc03 still save their ranges, and the command adds what they omit:

| b18cc03 does not | The command |
|---|---|
| [Fetch the plan's epoch](snapshot-former-owner.md) | Waits until the node's status has it |
| [Notice a dropped column](snapshot-dropped-column.md) | Has an upgraded node check the columns after the capture |
| [Verify the saved files](snapshot-damaged-base.md) | Reads all parts at the end, deletes unusable ones, and has the part saved again |
| [Leave out other keyspaces](snapshot-holds-other-keyspaces.md) | Rewrites those files in the snapshot's directory |

On four processes with one and three copies and a damaged base, snapshots with and without `--keyspace` restored exactly with one, three and four nodes upgraded.

At first only the old nodes' parts were read, each after its copy. A model-run test showed that a slow old node could then rename its
damaged copy over a shared file that another part had verified.

**Cost.** The command reads all parts itself, one at a time. Until a `--keyspace` snapshot is complete, its directory can hold rows of other
keyspaces. The command of b18cc03 still cannot use upgraded nodes.

**Test.** None remains: this code went with the support for protocol version 3.
