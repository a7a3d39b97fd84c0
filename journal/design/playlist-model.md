# The guide's model of a playlist

**Problem.** The guide gave each playlist entry a row and a `decimal` rank between those of its neighbours. Two devices that insert at one
position choose the same rank, and no rank lies between equal ones. An insert beside an entry that is moved concurrently stays at the old
position. Removed entries needed a flag and were never deleted. This follows from the merge rule, and was not measured.

| Option | Result |
|---|---|
| Ranks, with a random suffix | Avoids equal ranks, but keeps the other two faults |
| A `list` with edits by index | An edit can hit another element. The guide keeps it for appends only |
| One frozen list, written `IF version = ?` | Loses no edit. But a client whose response is lost sees a failed condition, and applies its edit again |
| The same, with the id of the last edit in a column | Another edit can overwrite the id before the retry reads it |
| **Static list and version, and a row per edit id, in one conditional batch** | Each edit is applied once. It costs a conditional write and a rewrite of the list |

**Check.** `DataModellingGuideTest` runs the example's models with six clients and 120 edits of one playlist. It discards 10% of the
responses, and kills a node. The chosen model ends with each track once. Two variants fail the test:

- Without the row per edit id, the playlist has duplicate tracks.
- If a claim of a handle trusts `[applied]` alone, 3 of 20 handles had an owner who was told that the claim failed.

**Counting.** A counter cannot be retried after an unknown outcome, so the guide uses it for approximate totals, and a row per play for
exact ones. The Python driver 3.25 retries increments by default. With a node killed under 300 concurrent increments, one of three runs
reported 21,600 successes and no error, and the counter was 21,601.
