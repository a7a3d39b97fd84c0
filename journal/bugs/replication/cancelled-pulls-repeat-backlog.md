# Cancelled pulls repeated parts of a backlog

**Found by** a model-run test of a catch-up on real nodes whose background threads were starved.

**How it showed.** The returning node cancelled 13 pulls as slower than another replica. It had received 5.4 million rows when its finished pulls had brought 3.7 million, and its count of remaining ranges stood still for up to 15 s.

**Cause.** A source counted as slow above 250 ms per response, and any source below that could take its ranges. Two equally busy sources crossed that line in turn.
A pull without rows also counted as proof of a fast source.

**Fix.** The other source must be four times as fast, in a pull that had rows. One that has not been measured may still take over.

**Cost.** A pull continues at a source that is up to four times slower than another.

**Test.** `CatchUpCostTest.repeatsNoPullForASlightlyFasterSurvivor` fails without either part.
