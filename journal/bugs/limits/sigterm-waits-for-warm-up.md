# SIGTERM waited for the start of the warm-up's scratch cluster

**Found by** a model. It was confirmed by reading and by the test below, not on a real process.

**Cause.** The warm-up checked for a stop only between batches of its load. The wait for the three scratch nodes knew only the deadline, which is up to 25 s away on a busy machine.

**Fix.** That wait checks for a stop every 20 ms. The creation of the scratch schema and the stop of the scratch nodes still run to their end.

**Cost.** None.

**Test.** `TuttiServerTest.endsWarmUpThatIsCancelledWhileTheScratchClusterStarts`.
