# `rolling-restart` ended QUORUM in three ways, and two runs could not be resumed

**Found by** model-run tests on three real nodes under QUORUM load.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With a factor of 5 on three nodes, each step gave `Unavailable` (1,619 errors) | `RestartSafety` required a majority of the present replicas, not of the factor | `Placement` has the factor | `RestartSafetyTest.needsMajorityOfFactorThatExceedsTheNodeCount` |
| It stopped the only node that connected the other two | It took the status from one member, here the one that was about to stop | Every node that stays must find no obstacle in its own status | `RollingRestartStepsTest.waitsWhileTheOtherReplicasCannotReachEachOther` |
| A step ended before its restart, and two nodes were down together | A node with a late report was not drained, and any serving node counted as restarted | It waits for the report, and for an uptime below the time since the command began | `waitsForNodeThatIsUpButDoesNotReport`, `endsNoStepWhileTheFormerProcessServes` |
| It started a replaced node, and printed a `--resume-from` that it refused | The steps were planned once, by address | They are planned before each step, by host id | `followsMembersThatAreReplacedDuringTheRun` |
| Resuming an upgrade left a node down | The manual's command failed in its second run, between the stop and the start | The command is repeatable | `ManualExamplesTest.upgradeCommandIsRepeatable` |

**Option that lost.** A list of unreachable peers in each report would need one status per step, but nodes of e44a114f send none, and the upgrade is the main use.

**Cost.** Each step fetches one status from each remaining node, in sequence. A node that has agreed is not asked again, so one late report among many does not restart the check.

**Remaining.** A node of e44a114f does not report the factor. Until the nodes are upgraded, the first fault is therefore not prevented.
