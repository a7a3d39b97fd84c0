# Updates of other columns fail a large response that selects an inexact key

**Found by** a model's reading of the code, and shown in a unit test. It was not run on real nodes.

**Symptom.** Rows have the `decimal` clustering keys 0.50, 1.50 and so on. An unpaged `SELECT c` that needs [several reads](torn-large-response.md) gets `Invalid` while another column is
updated all over the partition. `count(*)` succeeds, and no answer is wrong.

**Cause.** The row key cannot reproduce the spelling 1.50, so every write also stores it in a cell of the clustering column. The update thus rewrites a selected cell.

**Open.** The digest could take only the value of such a cell, without its stamp. That was rejected, not tried: if one batch changes the spelling to 1.500 and the next changes it back, a replica holds the same
cell as after two updates with 1.50. A response with a part of the first batch would pass, so an error would become a rare wrong answer.

[Binding the reads](../../design/large-responses.md#what-still-fails) does not change this: the two histories give the same results on the same replicas. Only a pinned view would.

**Test.** `LargeResponseKnownIssuesTest.selectsInexactKeysWhileOtherColumnsAreUpdated`, an expected failure.
