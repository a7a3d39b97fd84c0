# `decommission --host A B` removed A too

**Found by** a [model-run review as a user](../../reviews/user-review.md).

**Symptom.** `--host` was the contact in every other command, but here that node also left.

**Cause.** The list of nodes was added to a command whose only subject had been `--host`.

**Fix.** A list names every node that leaves, and is refused unless it has `--host`. Making `--host` only the contact was rejected: an
existing script would exit with 0 and then switch off a node that still has its ranges.

**Cost.** Scripts must list that node too.

**Test.** `DecommissionCommandTest.removesNoNodeIfHostIsNotListed`.
