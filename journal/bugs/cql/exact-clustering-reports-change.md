# Updates of other columns failed a large response that selects an inexact key

**Found by** a model's reading of the code, and shown in a unit test. It was not run on real nodes.

**Symptom.** Rows have the `decimal` clustering keys 0.50, 1.50 and so on. An unpaged `SELECT c` that needs [several reads](torn-large-response.md) got `Invalid` while another column was
updated all over the partition. `count(*)` succeeded, and no answer was wrong.

**Cause.** The row key cannot reproduce the spelling 1.50, so every write also stores it in a cell of the clustering column. The update thus rewrote a selected cell.

| Option | Verdict |
|---|---|
| Digest only the value of that cell | Wrong. If one batch changes the spelling to 1.500 and the next changes it back, a replica holds the same cell as after two updates with 1.50, so a response with a part of the first batch passes |
| Require equal values in two whole passes | Wrong. The two batches can repeat in step with the passes |
| Do not rewrite an equal cell | A write would need a read, and the cell must have the row's newest timestamp to survive a delete |
| Pin a view on the replicas | Exact, but needs leases; see [the design](../../design/large-responses.md#options) |
| One cell for each spelling | Built. The two histories then leave different cells |

**Fix.** From protocol version 6, the path of a plain cell is a hash of its spelling, so the cell's value never changes. A read shows the newest live cell. While all cells of a row's
clustering value are equal, `ClusteringCellDigest` hashes the value in place of the stamps of such cells. All other cells count as before, among them those without a path from earlier versions.

**Cost.** A row with an inexact key has a path of 10 bytes for each such value, and one cell for each spelling that it was ever written with. A row from an earlier version keeps its old cell beside the new one.
A cell with a TTL used to hide a newer plain one, and now the newest spelling is shown. Rows with exact keys have no such cells. No time was measured.

## What remains

- Updates with a TTL still count as changes. Their cells could have such paths too, but a delayed write that has already expired replaces a live cell, and the next write restores it.
  In between, the row shows the spelling of its row key, and that leaves no trace.
- So do updates of a row that has been written with two inexact spellings, because the stamps then decide which one it shows.

**Tests.** `InexactClusteringTest`. `showsWholeWriteOfSpellingThatIsChangedBack` guards the history above, and `selectsInexactKeysWhileOtherColumnsAreUpdatedWithTtl` is an expected failure.
