# The reads of counter updates reserved no memory

**Found by** a model-run review of the code. It was not reproduced as a crash.

**Cause.** A shard runs thousands of rounds at once, and each could hold several results of 256 KiB or more outside the memory budget.

**Fix.** A round reserves from `RESULT` what its partition recently needed, and tells the replicas that limit. A larger result makes it reserve more and read again.

**Cost.** The first round of a counter with many cells reads twice. Increments wait while large responses fill the pool.

**Test.** `CounterScenarioTest.readsNothingUntilMemoryIsReserved`.
