# One fast read keeps the window of disk reads small

**Found** by a model-run tester of the new [read window](../../design/read-window.md). After five fast reads, a device with reads of 10 ms served 750 of 1,500 reads a second, and the rest got `Overloaded`.

**Cause.** The window compared each read with the least latency since the start, so every read was overdue.

**Fix.** A device that stays slow under the smallest window sets a new reference. The tester's script then had no error in 30,000 reads.

**Cost.** A device that other shards saturate for 250 ms, with reads of over 2 ms, gets a larger window than it should. That was not measured.

**Test.** `ReadWindowTest.growsOnAParallelDeviceThatHasBecomeSlow`.

## A device with a cache

**Found** by a second model-run tester. If half of the reads returned at once and half took 20 ms, 42% of 1,500 reads a second got `Overloaded`.

**Cause.** The reference came from the mean of as few as eight reads, and single reads were compared with it. Every miss of the cache was then overdue.

**Fix.** `OverdueThreshold` takes its reference from samples of 64 reads. The window shrinks only if the round's mean is high too.

**Cost.** The window grows only after its first 64 reads. A device that has become slow may queue up to four times its latency, instead of twice. Neither was measured on a saturated disk.

**Test.** `ReadWindowTest.growsOnAParallelDeviceWithACache`.
