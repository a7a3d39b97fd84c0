# A start with another `shards` failed on a leftover file

**Found by** a model-run change of the simulated file system, which had let a link replace an existing file. It was not
reproduced on real processes.

**Symptom.** Once the simulation refused such links, as Linux does, 9 of 12 seeds of `ReshardingTest` failed to start with
`FileAlreadyExistsException`.

**Cause.** The new links take the ids above those of all manifests. The old engines run briefly before the change, and can leave
a file with such an id, probably the output of a compaction that their close cut short.

**Fix.** Each link's name is deleted first. No manifest refers to it, and the engines are closed.

**Cost.** None.

**Test.** `ReshardingTest.keepsExactlyEachShardsRowsThroughInterruptedChanges`.
