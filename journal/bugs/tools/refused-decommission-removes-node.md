# A refused `decommission` of several nodes removed some of them

**Found by** a model-run test: of four nodes with a factor of 3, two were named. The command failed, and one of them left.

**Cause.** The node proposed one change per departure, and each was judged alone.

**Fix.** It first applies all of them to a copy of its metadata, and proposes none if one is refused.

**Option that lost.** One change for all nodes would be atomic, but every member must know it. The check already works in a mixed cluster. Only a concurrent change of the ring can
still refuse a part, and the error then says so.

**Cost.** None. **Test.** `NodeRemovalTest.decommissionsSeveralNodesInOneCommand`.
