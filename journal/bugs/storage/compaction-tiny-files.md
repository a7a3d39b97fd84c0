# Compaction beside large values wrote thousands of tiny files

**Found by** a model's study of the [space that hostile loads left](../../design/memory-budget.md), on a real node.

**How it showed.** After five minutes of `tutti bench hostile`, a node had 1,226 MiB of files. Seven minutes into `tutti compact`, it still had 1,002 MiB, in 5,600 files of
mostly about 20 KB. The manifest had passed 1 MB, and was rewritten for each.

**Cause.** A step ends once it has read four files' worth of blocks, so that deleted data returns its space. That count included the block that each input reads
ahead. A large value further on in the key order was thus read again by every step, and ended it after one partition.

**Fix.** Only the blocks that the merge has passed count. The same load then left 500 MiB, and `tutti compact` reduced that to 442 MiB in 3 s (one run each, on shared cores).

**Cost.** None measured. Each step still reads the next block of every input.

**Test.** `SpaceTest.endsNoFileEarlyForLargeValueThatLiesAhead`.
