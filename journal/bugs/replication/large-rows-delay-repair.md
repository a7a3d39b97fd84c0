# Large rows delay repair (open)

**Found by** the [independent check](../../reviews/independent-check.md), beside `tutti bench hostile`.

**Symptom.** On three nodes with one shard and 1 GiB each, which shared four processors with the load, the repair lag rose to 54 and 65 s in two runs. It fell to 5 s while the load still ran, once the large writes
were repaired. Another client's small requests took up to 5.2 s, and 3 of about 30,000 timed out. The reads of 44 s in the earlier runs had several pages; each page now has
[one timeout](../cql/timeout-per-attempt.md).

**Cause of the lag.** A transfer reserves memory for the largest rows that it may meet, here 76 MiB at the source and 121 MiB at the receiver. That is more than either pool, so it runs alone, and keeps the
reservation until its last page. Other pulls of large rows give up after 2.5 s, as even those that need 4 MiB did. Pulls that need under 512 KiB reserve nothing.

**Failed attempt.** Exempting all repair from the background scheduler gave a lag of 49 s, so pacing is not the cause.

**Second failed attempt.** A wait for memory of eight timeouts, instead of half of one, passed the expected failure, but only because the test opens its session without an RPC. A peer abandons that call
after one timeout, so the source would reserve for nobody. The second pull also still started only after the slow one had ended.

**Partial fix.** A third of each transfer pool is now kept for reservations up to 8 MiB, which covers values up to about 800 KiB. They no longer wait for a transfer of large rows. Each shard can exceed
its part of either pool by one such reservation. A pull whose files or memtables hold a larger value still waits, even if that value is outside its scope.

**What a fix needs.** Transfers that release their memory between pages, or that stream a row in parts. Both change the scanner and the protocol.

**Tests.** `TransferTest.pullsMediumRowWhileTransferOfLargeRowIsSlow`; `TransferKnownIssuesTest.pullsLargeRowsWhileAnotherTransferOfThemIsSlow`, an expected failure.
