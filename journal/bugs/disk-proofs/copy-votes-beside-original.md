# A copy of an acceptor voted beside its original

**Found by** a model's reading of the code, and reproduced in the simulator.

**Symptom.** With two of three acceptors cut off, a copy of one of them recorded its new address after a minute, by its own vote
and the third acceptor's. The original and its peer were a majority for the same epoch.

**Cause.** An acceptor at an unrecorded address recovered its votes like any restarted one. That restores the votes of the past,
but the original goes on voting.

**Fix.** Until an epoch records its address, an acceptor votes only if all other acceptors have answered and those that are free
to vote are no majority. That is the case in which most acceptors have moved, and nobody else could record it.

**Limits.** Two cases remained, and [were narrowed later](copy-of-only-acceptor-votes.md). This entry claimed that the copy must then vote and cannot tell a dead original from an unreachable one: it is the
only acceptor; or the others have just restarted, and the original reaches them but not the copy.

**Cost.** With one of three acceptors down, a second one that changes its address waits for it, its replacement or `trust-disk`,
also with `trust_timed_disk_proofs`.

**Test.** `RelocationTest.decidesNoEpochByVoteOfCopyWhileOriginalHasMajority` and
`keepsCopyFromVotingWhileOtherAcceptorsHaveMajority`.
