# A copy still voted as the only acceptor, or beside restarted ones

**Found by** a model's review of the limits in [the first fix](copy-votes-beside-original.md), and reproduced in simulation.

**Symptom.** A copy of an acceptor's directory, at a new address, became free to vote while its original ran. One epoch could then get two values.

**Causes and fixes.**

| Case | Cause | Fix |
|---|---|---|
| The other acceptors have just restarted | The copy voted if the others that were *free to vote* were no majority. But restarted ones recover their votes from answers, and need no vote of the copy | It does not vote if the acceptors at their recorded addresses are a majority. This holds for block-level clones too |
| It is the only acceptor of two nodes | `DirectoryCopyCheck` asked for `--node-is-stopped` only if a range had no other replica | It also asks if the metadata has no other acceptor |

**Cost.** In a cluster of two, a copied directory of the acceptor needs `--node-is-stopped` at a new address.

## What remains

The copy must vote if no majority is left at the recorded addresses: it is the only acceptor, or most acceptors have moved at once. A block-level clone beside an original that is cut off then has the same
disk and messages as a volume that was attached to a new machine. A rule that stops the first also stops every cluster whose addresses change, until an operator confirms it.
The only replica of a range has the same limit. An operator's confirmation is no evidence either, but the manual asks for the original to be stopped.

Two narrowings are left to try where most of several acceptors have moved:

- Ask for `--node-is-stopped` if one of them is a copy by files. That would refuse the documented move of a whole cluster with `rsync`.
- Let a moved acceptor's vote count only if all acceptors vote. One copy would then be harmless. The proposer would have to know which votes `trust-disk` has freed, which changes a message.

**Tests.** `RelocationTest.keepsCopyFromVotingWhileOtherAcceptorsRecoverTheirVotes` and `refusesCopyOfOnlyAcceptorUntilOriginalIsConfirmedStopped`.
`keepsBlockLevelCloneOfOnlyAcceptorFromVotingBesideOriginal` is expected to fail.
