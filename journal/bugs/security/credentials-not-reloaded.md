# A waiting node did not reread its credentials

**Found by** a model-run test of limits and access, on real nodes.

**How it showed.** A node whose seed was down accepted the old admin password 30 s after a rotation, and refused the new one.

**Cause.** The reload ran in the loop that follows the opening of the client port.

**Fix.** It runs on a thread of its own from the launch on.

**Cost.** One idle thread.

**Tests.** `TuttiServerTest.reloadsPasswordsWhileItWaitsForItsSeed`.
