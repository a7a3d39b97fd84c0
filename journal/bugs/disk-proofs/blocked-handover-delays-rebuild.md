# One blocked handover delayed the rebuild of all ranges

**Found by** a model-run test on real processes: after a node was restored with its marker, its rebuild stood at 0 of 2,048 ranges while another node was down.

**Cause.** The [handover](restored-handover-times-out.md) released its ranges when an attempt ended. One range without an acknowledging peer kept the attempt retrying for five minutes, and ranges that were requested later waited for a further attempt.

**Fix.** An attempt ends after a pass that has completed a range, or once a range is requested that no attempt has had. Only the blocked ranges keep retrying, and take turns as before.

**Cost.** None. A blocked range still waits for a peer, since its writes exist nowhere else.

**Test.** `RestoredWritesTest.delaysOnlyRangeWithPendingWrite`, which used to allow the whole timeout.
