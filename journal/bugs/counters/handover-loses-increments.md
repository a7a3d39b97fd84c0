# A handover reported success, but its increments were not counted

**Found by** a model-run test on four real nodes.

**Symptom.** A removed node logged that it had handed over 42 partitions. Its 21 inserts arrived, but its 21 counters showed 24 instead of 1,024.

**Cause.** The removal let the watermark advance, so the members folded. A fold's tombstone covers every older cell, also those that the removed node had yet to send.
The reverse held for a range's only replica, which kept folding after its replacement: its tombstone covered the new owner's increments.

**Fix.** A removal or replacement [suspends folding](../../design/counter-handovers.md) in the node's ranges for a day, and a later handover reports its counters.
A node that reaches no majority of the metadata acceptors does not fold.

**Cost.** A busy counter in those ranges grows by about 7 KB per writer until the day ends, and each round reads it. A handover after that day no longer delivers
even the counters that nobody has folded. The metadata gains up to 64 periods of at most 600 bytes at the default range count, from protocol version 6.

**Tests.** `CounterHandoverTest`. The simulator's checker now expects increments and appends after a handover, and computes which writes are too old for one.
