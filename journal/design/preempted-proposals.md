# The outcome of a preempted proposal

## Problem

Whenever coordinators change their choice of proposer, two replicas propose on one partition for a moment. A proposer whose accept was preempted answered `WriteTimeout`,
because the other might have finished its proposal. [Each rolling restart failed a few writes](../bugs/drivers/restart-fails-conditional-writes.md) that way.

## Options

| Option | Verdict |
|---|---|
| The next proposer waits until the previous one has finished its rounds | Covers only a drain. Coordinators also disagree after a timeout, a refusal or a new epoch |
| Read the rows, and look for the update | A later update may have replaced it |
| Record the hash of each recovered proposal | Two clients can propose equal rows, since a raised timestamp depends only on the stored one. Both would win |
| Store the id in the commit marker | The next marker replaces it, and a replica can get that one without the earlier one |
| Keep the records in the partition's ballot row | Every vote would read them until they are purged |
| The first ballot as the id, and a tombstone in a row of its own as the record | **Chosen** |

The id is a prefix of the proposal's value, so it passes through any number of recoveries without a change to the acceptor. The record is an ordinary write to the ballot table.
A missing record proves nothing once it may have been purged, or once the proposal may have been declared void. Both are judged by the watermark and the HLC time of the read, and end in `WriteTimeout`.

## Cost

A proposal is 9 bytes longer. A recovery takes one more write at QUORUM. A preempted proposer runs one more round and one read.
