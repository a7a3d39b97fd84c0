# An admitted slow client could never delete a counter

**Found by** a model-run test, with `cql.max_timestamp_lag` at one hour.

**Symptom.** Clients that lagged by 30 s and by 15 minutes had 30 of 30 deletes refused.

**Cause.** Cells were opened 20 s in the past, which assumed the default setting, and a delete's timestamp was replaced only after an hour.

**Fix.** Cells are opened 225 s in the past. A delete that is over 3 minutes old [is raised](../../design/counter-deletes.md#slow-clients), unless it may be a late attempt.

**Cost.** A writer opens a cell of a busy counter every 3.75 minutes, and no longer every 7.2.

**Test.** `CounterDeleteTest.appliesDeleteOfAdmittedSlowClientOnce`.
