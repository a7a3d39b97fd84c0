# Tests that excused a fault

A model that had not written these tests went through each check that had been dropped or loosened, up to b18cc03 and by the fixes after it.

| Check | Finding |
|---|---|
| The simulator excused an unnoticed old disk | Only `--profile TIMED_PROOFS` still does, where it is the stated cost of `trust_timed_disk_proofs` |
| Seeds drew only restores that could be detected, and CI never ran `OLD_DISKS` | Every restore of one disk is drawn, with its marker too, and CI runs 150 seeds of the profile |
| CQL statements ran only at QUORUM, mostly with `cql.allow_changes_with_silent_nodes` | Further statements now run at ONE, and half of the seeds use the default. Without the warning of a change that a member missed, seed 331 failed |
| A read at ALL may miss a write at ONE after the loss of a copy; no seed loses two copies | Both are outside the promises |
| Two safeguard removals no longer applied to the code | Corrected. CI now checks that every removal applies |
| Two of three killed processes answer and vote | Restored in `DiskFaultTest` |
| `ReadinessTest` let a restarted peer vouch | Only with timed proofs |
| `tutti verify` requires only the writes from before its start | Right: a row that always has a write in flight is never equal on all replicas at one moment |
| Drivers get 20 s in tests, not their defaults of 2 s and 600 ms | Kept. The defaults would make each test a speed target on a shared machine. A hang still fails |
| `DriverTest` skips a missing driver | Not in CI, which sets `TUTTI_REQUIRE_DRIVERS` |
| The gocql scenario repeats requests after a kill | Right: gocql has no default retry policy. Only errors are repeated; a wrong answer fails at once |
| Tests of stale nodes and of timed proofs now set a switch | The default refuses the change or the quorum that they need. `SilentMemberTest`, `StaleSchemaTest`, `RolledBackSealTest` and the `ByDefault` cases of `DiskProofTest` are their twins |
| Two recorded histories passed only after their clocks or their checker were corrected | They cannot be recorded again without the machines. Later histories were recorded on one machine, with one clock |
| The differential test needs a running Cassandra, and generates no expiry and no filter | It now generates filters. They showed two [defects of Cassandra](cql-differential-test.md), and none of Tutti. Expiry is compared with the simulator's model instead |
| A founder without a keyspace no longer has to keep running beside a node of an older cluster | It [now stops](../bugs/membership/second-cluster-before-probe.md), because it may be a seed that lost its disk. `MembershipTest` checks that stop, and the recovery once the older node is gone |
| `RestoreDuringUpgradeTest` checked the suffix only after the comment had been replaced | It also checks it at the completion, and runs the upgrade without a replacement |
| `TopologyEventTest` accepted any `UP` events on a new connection, or none | It requires one for each serving node |
| `LostAcceptorTest` removed the acceptor only with timed proofs | It runs under the default too |

## Checks that the fixes had loosened

| Check | Now |
|---|---|
| Under `TIMED_PROOFS`, `CopyLossFaults` excused every unwitnessed block-level image, even one that the marker reveals | As in b18cc03, only an image across a reboot is excused. Half of the restores behind a partition are such images, which b18cc03 never drew, so CI runs 100 seeds instead of 50 |
| In `StatementWorkload`, statements at ONE replaced a third of those at QUORUM, and only 4 reads in 9 were QUORUM reads of QUORUM writes | The QUORUM statements have the rate and the keys of b18cc03. Those at ONE and ALL are additional |
| `keepsFounderOfEstablishedClusterRunningBesideLeftoverOfOlderOne` got a keyspace | Kept. b18cc03 had no such test, and stopped every founder. Without a keyspace, the test's steps are those of a seed that loses its disk and then admits a node, so it required [a second cluster to be served](../bugs/membership/second-cluster-before-probe.md). `stopsFounderOfClusterWithoutKeyspaceOnlyWhileNodeOfOlderClusterRuns` keeps those steps and requires the stop |
| `SendTimeEstimatorTest`, which is newer than b18cc03, lost two inputs that had to show no delay: a timestamp 99 s below the previous one, and a forward step of the wall clock | Those expectations were wrong: the inputs equal [a driver's retry](../bugs/schema/truncate-retry-on-busy-connection.md) and [a request that waited through a pause](../bugs/schema/truncate-retransmitted-after-pause.md), which deleted writes. Both are back, with the exact delay, and must show none after one refusal |
| `TopologyEventTest` no longer required a draining node to close a control connection that cannot move | The server closes it, which the `cql` module cannot observe. The test requires both conditions of `ConnectionDrain`, and `ClientListenerTest.closesDrainingConnectionOnceItIsNoLongerExpectedToLeave` requires that they close a real socket |
| `ResumedMachineTest` ignored the result of the write that cuts its node off | It requires the refusal, and that the node then counts as cut off |

Without the fix of a0a9c39e, `keepsRowAfterTtlWriteOfNodeThatResumesCutOff` loses its row at ONE, and `waitsForPeerOnlyOnceWhenCutOff` fails too.

## An expected failure with another cause

`acknowledgesQuorumWritesWhileTwoJoinersAreSlow` failed even without its pause. It held the move back by dropping all rounds, and a joiner takes no write before its first round.
It now drops only the pulls, and requires the same writes to succeed before the pause.

## Safeguards whose removal went unnoticed

| Safeguard | Cause | Now |
|---|---|---|
| A closed catalog takes no edit | An edit now skips files that are not open, so it no longer throws, and the stopped engine refuses its write | The entry removes both checks |
| A rebuild after a rollback waits for the acceptors | Every case had two copies, which a later rule also protects | `MetadataRollbackTest.endsNoRebuildInEarlierReplicaSetOfThree`, which loses a write without it |
| Replicas refuse a request that predates their table | No seed reached it, although five cases of `StaleMetadataTest` fail without it | The entry names one of them |
| A transfer cannot deliver atoms under a purged tombstone | The sweep ended at a seed that showed [stale clock samples](../bugs/clocks/stale-clock-samples.md). With that fix alone, the seed's node refuses the read | `StaleTransferTest.restoresNoDeletedRowFromDelayedReadRepair`, which fails only without both the stamp bound and the pin |
| A restarted replica admits writes only once all peers have recorded its start | In the scenarios, the unconfirmed epoch refused the write too | `RolledBackSealTest.admitsNoWriteWithConfirmedEpochUntilAllPeersHaveRecordedTheStart` |
