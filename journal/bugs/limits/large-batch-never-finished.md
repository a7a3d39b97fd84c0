# A large logged batch stayed partial without any fault

**Found by** a model-run test on real nodes.

**How it showed.** On heaps of 512 MiB, a batch of 30 MB failed with the write type `BATCH`. A minute later it had 27 of its 30 partitions in one run, and none in another. Batches of 3 MB succeeded.

**Cause.** `requests.max_in_flight_size` was 20 MiB on that heap. A write told its caller of its success before it released its bytes. So the entry's own bytes made the coordinator refuse the mutations, and every replay did the same.

**Fix.** A write that will not wait for its remaining replicas releases its bytes first. In two runs, such a batch was then whole after 11 and 16 s.

**Test.** `LoggedBatchTest.finishesABatchWhoseEntryExceedsTheLimitOnBytesInFlight`.
