# The simulator demanded a write that a handover had to withhold

**Found by** a sweep of the simulator, as "acknowledged write missing".

**Symptom.** A write at ONE from 21.0 s was missing after a handover at 30 s, which had reported its partition. The grace period had been raised from 4 s to 60 s at 15 s.

**Cause.** The checker was wrong. It took the raise to apply from the time in the metadata, which refused timestamps up to 11.1 s. But the members had lost their majority just then, and one went on
with 4 s until its floor was 21.6 s. Deletes up to that floor could have been purged, so the handover was right to keep the write.

**Fix.** `WithholdingRules` samples the grace period that each member knows, every 50 ms, and excuses a reported write that was older than one of those at that time. It does not read the replicas' floors,
so a floor that is too high still fails a seed.

**Cost.** None in the product. The checker excuses more writes than before.

**Test.** The failing run, replayed with its own jars and only the new checker. No scenario covers it.
