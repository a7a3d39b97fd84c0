# One fast read keeps the window of disk reads small

**Found** by a model-run tester of the new [read window](../../design/read-window.md). After five fast reads, a device with reads of 10 ms served 750 of 1,500 reads a second, and the rest got `Overloaded`.

**Cause.** The window compared each read with the least latency since the start, so every read was overdue.

**Fix.** A device that stays slow under the smallest window sets a new reference. The tester's script then had no error in 30,000 reads.

**Cost.** A device that other shards saturate for 250 ms, with reads of over 2 ms, gets a larger window than it should. That was not measured.

**Test.** `ReadWindowTest.growsOnAParallelDeviceThatHasBecomeSlow`.
