# `--replace` made a repeated `cancel-move` reverse the first

**Found by** a model-run review of [the earlier fix](repeated-cancel-move-decommissions.md); reproduced in a unit test only.

**Cause.** A replacement kept the member's state, but reset `isMoveCancelled`.

**Fix.** It keeps both, at no cost.

**Test.** `RingChangeTest.repeatedCancellationHasNoEffectAfterReplacement`.
