# A row with one element grew with every update

**Found by** a model-run review of [the fix for missing rows](row-missing-exact-clustering.md), and shown in a unit test.

**How it showed.** A row with the key `9.90` had its set replaced 1,000 times with a TTL, and held 1,001 live cells. With a long TTL the row would
pass the size that reads accept.

**Cause.** Each expiring element had its own cell for the exact clustering value. Removing or replacing the element left that cell until it expired.

**Fix.** Elements that replace a collection share one cell per column, since the newer assignment removes the older elements. Added elements share a cell by
expiry, which is rounded up by 64 s or at most a sixteenth of the TTL. A row so has at most 32 such live cells for each doubling of the TTL. Old cells remain valid, and expire as before.

**Rejected.** Deleting the cell with its element: an assignment does not name the elements that it removes. One cell for all: a newer write with a shorter TTL would win, and the value would lose its scale.

**Cost.** A row that is written again as `9.9`, just after its last added element expired, can still show `9.90`.

**Test.** `ReadWriteTest.boundsTheExactClusteringCellsOfARowWhoseElementsAreReplaced`. The test of missing rows now spreads its TTLs, so that its exact cells still exceed 4 KiB.
