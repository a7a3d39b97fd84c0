# A restore from a bucket opened every file of a part for each batch

**Found by** a model-run test with three nodes, SeaweedFS and a proxy that added 30 ms to each request, all on three cores.

**Symptom.** A snapshot of 61 MiB in about 130 files had restored 1,472 of 4,000 rows after 150 s and 55,135 requests. Without the added latency, it was not complete after about 90 s either.
The source had `storage.memtable_size: 1MiB`. With the defaults, any large shard has that many files, because a file is 1/128 of its shard.

**Cause.** A part's entries did not say which partitions a file holds, so the coordinator and each replica opened all files for each batch. That is at least two requests per file, in sequence.

**Fix.** A capture limits each entry's `liveSpans` to the extent of its file, and a restore opens only the files whose spans overlap its request. The format is unchanged.
The same restore took 19 s and 4,359 requests, with the added latency. Each figure is from one run. The parts of earlier snapshots lack those limits, so all their files are still opened.

**Test.** `CapturedViewTest.viewSelectsOnlyTheFilesThatARequestNeeds`.
