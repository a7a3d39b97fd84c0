# A retry during the upgrade doubled a replaced list

**Found by** a model-run test of the fix for [repeated replacements](repeated-list-replacement.md), before its release.

**Symptom.** With two nodes of e44a114f and one newer node, the Python driver repeated an `INSERT` of two lists after broken connections. In 12 of 687 rows, the second list had its elements twice.

**Cause.** That fix removed the operation's position from a replacement's paths without a cluster feature, so the two releases wrote different cells. A replay with `USING TIMESTAMP` after the upgrade did too.

**Fix.** The metadata records when the upgrade enabled the new paths, and [older timestamps keep the former ones](../../design/list-paths.md#paths-across-the-upgrade).

**Cost.** One optional field in the metadata. The fixes of list paths hold only from 15 s after the upgrade, but equal appends get an unknown outcome from its end.

**Tests.** `ListUpgradeTest`.

## What remains

The former paths depend on the position in the request, and a replay does not tell which position its first attempt had. A replacement with an old timestamp therefore still doubles if it is replayed in another statement or batch,
as in e44a114f. `addsNoDuplicateWhenEarlierReplacementIsRepeatedAtAnotherPosition` shows that.

By reading, two more cases double a replacement that is not the first list operation of its request. A snapshot does not carry the time of the upgrade into a newly founded cluster, so a replay there has the new paths.
And a coordinator that learns of the upgrade more than 15 s late uses the former paths meanwhile.
