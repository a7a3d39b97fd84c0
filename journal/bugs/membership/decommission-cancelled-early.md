# `decommission` waited forever after an early cancellation

**Found by** a model's reading of the commands, and shown against a mock of the admin API only.

**Symptom.** If `cancel-move` ran before the command's first poll, the command never ended.

**Cause.** It took a settled node for one whose departure the status did not show yet, without a limit.

**Fix.** After 10 s and two epochs, a settled node counts as cancelled.

**Cost.** If the polled member lags by that long while other changes reach it, the command fails although the move goes on.

**Test.** `DecommissionCommandTest.failsIfDepartureIsCancelledBeforeFirstPoll`.
