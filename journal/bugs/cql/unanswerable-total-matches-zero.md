# A pause during a round made a replica skip writes for good

**Found by** a model-run test on real processes.

**Symptom.** A node was paused for 16 s between the two requests of a round. It then lacked up to 172 of 1,000 QUORUM writes while
repair and the convergence check passed, and a later rebuild from it made QUORUM reads miss them.

**Cause.** The peer no longer had its totals at the round's stamp, and returned zero for them. Zero is also the total of a range
that has had no write since its keyspace was created, so the pair watermark advanced.

**Fix.** The second request covers whole groups, and its totals count only if they add up to the group's sum in the first
response. Otherwise the ranges are pulled. Unlike a mark on unanswered ranges, this needs no new message, so it holds beside
b18cc03 peers, and it covers a restart between the requests too.

**Cost.** Up to 15 more totals per differing group.

**Test.** `DelayedRoundTest`.
