# Counters in a handover

## Problem

A [fold covers the cells that a removed node has yet to hand over](../bugs/counters/handover-loses-increments.md). Afterwards nothing can repair that: the total does not say
which version of the node's cell it contains, and the node cannot know which versions reached a member.

## Options

The sizes follow from 8 cells of 35 bytes per writer and hour, with three writers. Only the chosen option was built.

| Option | Busy counter | Verdict |
|---|---|---|
| Report every counter that is older than the write window | No growth | Honest, but it loses nearly all increments of a real handover |
| Carry the dead node's cells through each fold | One cell more | A fold's tombstone replaces that of a delete, so the late cell could revive deleted increments |
| Suspend folding for the grace period | 200 KB | Most removed nodes never return, and every increment would read that for days |
| **Suspend folding for 96 windows, in the node's ranges** | 20 KB | Chosen. It is a day by default, and costs what a replica that is down for a day costs |
| Also end the suspension when the handover reports its end | Less, if the node returns | It needs a further metadata change, and does not help the usual case |
| After the suspension, write the cells and read whether a fold has covered them | No growth | A writer that has read before the write can still fold for a whole window |

The affected ranges are stored as a bit set. I first meant to compare a range's version with the removal's epoch, but the version after a cutover can be lower than that epoch.

The period ends by the watermark, and a handover by its HLC time. So a replica that folds has every cell that was handed over in time, without any further message.

## The only replica

Its watermark advances while it is cut off, so it folds above the cells of its replacement. Leaving out its fold tombstones would count twice if two replicas were cut off together
and both hand over. So it stops folding without a majority of the acceptors, which any replacement needs. The receiver still refuses a fold from after the replacement.
