# After two changes of the shard count, a node refused writes indefinitely

**Found by** a model-run test of the file format, which restarted a node with 12, 13 and 11 shards.

**How it showed.** Nearly all writes failed as overloaded on an idle node, until `tutti compact`.

**Cause.** Each shard had 156 links to files whose spans overlap and whose ranges are disjoint. The write limit counts layers by spans. Tier compactions bound
the number of runs, and merges start only for newer data with a common range, so nothing removed the layers within one run.
A transfer from sources with many shards, whose files join the base run unmerged, did the same.

**Fix.** `SpaceSurvey` first merges every span that has 24 layers beyond one per run. The tiers bound the runs, so together they bound the layers. The inputs include
files without a row in the span, which count as layers too, and files that a snapshot links.

**Rejected.** Counting only files with a common range toward the limit. A scan and a compaction hold a block of every layer whatever its ranges, so the limit would no longer bound their cost.

**Cost.** A change to a shard count that leaves 25 or more layers now rewrites the data in the background. From 128 layers on, writes are refused until that has passed all spans.

**Test.** `ExcessLayersTest` has both triggers, which left 151 and 130 layers without the fix.
