# Journal

`design/` has one entry per design decision, with the options and their numbers. `measurements/` has benchmark runs,
`reviews/` has the findings of reviews and tests, and `bugs/` has the cause and fix of each bug, by area.

`.ci/check_docs.py index` generates this file from each entry's title.

## design

- [Admitting statements by cost](design/admission-by-cost.md)
- [Keeping other threads off the loops' processors](design/affinity.md)
- [Aggregates, groups and JSON at the coordinator](design/aggregates-and-json.md)
- [Anti-entropy rounds and transfers](design/anti-entropy.md)
- [Background work on the log's disk](design/background-disk-use.md)
- [A fixed or a steered throttle](design/background-scheduler.md)
- [Purging waits for logged batches](design/batch-purge-survey.md)
- [Sorted runs of bounded files](design/bounded-files.md)
- [Snapshots in a bucket](design/bucket-snapshots.md)
- [Linking lambdas at the start](design/call-site-linking.md)
- [A catch-up under ingest](design/catch-up-under-ingest.md)
- [Clients with wrong clocks](design/client-clocks.md)
- [Serving requests while a step of the clocks is held](design/clock-steps.md)
- [Clock faults that all nodes share](design/cluster-clock.md)
- [Reads from data larger than memory](design/cold-reads.md)
- [Compaction strategy](design/compaction.md)
- [One compatibility floor](design/compatibility-floor.md)
- [Deletes of counters that arrive twice](design/counter-deletes.md)
- [Counters in a handover](design/counter-handovers.md)
- [Keeping a statement with several counters whole](design/counter-statements.md)
- [Counters](design/counters.md)
- [From a CQL request to row lists and back](design/cql-execution.md)
- [Replication options, roles and values that differed from Cassandra](design/cql-semantics.md)
- [Importing CSV from cqlsh, DSBulk and spreadsheets](design/csv-dialects.md)
- [Declaring a node dead](design/declaring-a-node-dead.md)
- [Reads among deleted rows](design/deleted-rows.md)
- [Direct reads through io_uring, and a block cache off the heap](design/direct-reads.md)
- [Dividing the partitions of a handover](design/dividing-a-handover.md)
- [Draining without client errors](design/draining.md)
- [Adopting an epoch](design/epoch-adoption.md)
- [The event loop and the transport](design/event-loop.md)
- [A cluster is founded only on request](design/explicit-founding.md)
- [Packed rows, compact indexes and zstd](design/file-format-3.md)
- [Filtering](design/filtering.md)
- [Failure detection](design/gossip.md)
- [The collector, the heap and the number of shards](design/heap.md)
- [Catch-up by hints or by rounds](design/hints.md)
- [A node whose disk hangs](design/hung-disks.md)
- [Imports with original timestamps](design/imports.md)
- [When a rebuild may discard its old rows](design/keeping-the-last-copy.md)
- [Keeping pair watermarks across versions and restarts](design/kept-pair-watermarks.md)
- [One response shows each write whole, at any size](design/large-responses.md)
- [A row need not fit in memory](design/large-rows.md)
- [Large writes and bulk loads](design/large-writes.md)
- [Late conditional writes](design/late-conditional-writes.md)
- [The launcher and local clusters](design/launcher.md)
- [Learners](design/learners.md)
- [Lightweight transactions](design/lightweight-transactions.md)
- [The paths of list elements](design/list-paths.md)
- [The load generator and its checkers](design/load-generator.md)
- [Logged batches](design/logged-batches.md)
- [Logins by a whole fleet](design/login-storms.md)
- [The memory budget](design/memory-budget.md)
- [A memtable without an object per partition](design/memtable-arena.md)
- [A merge's memory must not grow with its inputs](design/merge-memory.md)
- [The metadata log](design/metadata-log.md)
- [Native protocol v5](design/native-protocol-v5.md)
- [Starting at a new address](design/new-addresses.md)
- [One log per node](design/node-log.md)
- [Shedding load](design/overload.md)
- [An override says what it risks](design/override-confirmations.md)
- [Packet loss between nodes](design/packet-loss.md)
- [Placement](design/placement.md)
- [The guide's model of a playlist](design/playlist-model.md)
- [The outcome of a preempted proposal](design/preempted-proposals.md)
- [Prepared statements after a schema change](design/prepared-statement-ids.md)
- [The second replica answers from memory](design/read-confirmation.md)
- [What coordinating a read costs, and hedges on busy disks](design/read-coordination-cost.md)
- [Reads as plan, load and merge](design/read-plan.md)
- [Reads of partitions that are being written](design/read-repair.md)
- [How many reads a shard keeps in the device](design/read-window.md)
- [Reboots beside an excluded rack](design/reboots-beside-an-excluded-rack.md)
- [The simulator's limit on a recovery](design/recovery-limit.md)
- [Options rejected before the first line of code](design/rejected-options.md)
- [Relaying messages around a broken link](design/relayed-messages.md)
- [Detecting a driver's repetition of a statement](design/repeated-statements.md)
- [Excluding an absent replica](design/replica-exclusion.md)
- [The state of a replica](design/replica-state.md)
- [The coordinator](design/request-path.md)
- [Request priorities](design/request-priorities.md)
- [Changing the shard count](design/resharding.md)
- [Confirming a restarted disk](design/restarted-disks.md)
- [Restoring by ingesting files](design/restore-by-ingest.md)
- [One canonical row format, with tombstones as rows](design/row-format.md)
- [Scans](design/scans.md)
- [Securing the server](design/server-security.md)
- [Shards on few threads](design/shard-threads.md)
- [Shrinking the cluster and replication modules](design/simplification-cluster-and-replication.md)
- [Simplifying the front end and storage](design/simplification-front-end-and-storage.md)
- [A paused, silent or slow replica](design/slow-replicas.md)
- [A loop on a processor that others take](design/slower-processors.md)
- [Snapshots and restore](design/snapshots.md)
- [An old image of a sole acceptor learns of the growth](design/sole-acceptor-growth.md)
- [Statements planned by stale metadata](design/stale-metadata.md)
- [Reads beside a replica that is catching up](design/stale-replicas.md)
- [A cause for every slow request](design/stalls.md)
- [Standard names](design/standard-names.md)
- [A statement's attempts, and one profile per driver](design/statement-attempts.md)
- [Statements are ordered by the client's timestamp](design/statement-order.md)
- [The cost of a statement outside its replicas](design/statement-overhead.md)
- [A status that says whether clients are served](design/status.md)
- [The storage engine's memory structures](design/storage-engine.md)
- [The interval between the log's syncs](design/sync-interval.md)
- [Largest partitions and busiest clients](design/top-usage.md)
- [Query tracing](design/tracing.md)
- [Monitoring that tells the truth](design/truthful-monitoring.md)
- [Checking a TTL write's clock at the replicas](design/ttl-clock-check.md)
- [The CPU of a read that misses the caches](design/uncached-reads.md)
- [Which rollbacks and clock errors no node can detect](design/undetectable-faults.md)
- [Upgrades without a stop](design/upgrades.md)
- [Frozen user-defined types](design/user-defined-types.md)
- [Verifying copies under load](design/verify.md)
- [Warming up a restarted node](design/warm-up.md)
- [Who must answer](design/who-must-answer.md)
- [A page shows each write whole](design/whole-pages.md)

## measurements

- [Data ten times memory, with a disk for each node](measurements/a-disk-per-node.md)
- [Data ten times memory, after the changes to the read path](measurements/after-the-read-redesign.md)
- [The baseline](measurements/baseline.md)
- [Cassandra as the reference](measurements/cassandra-reference.md)
- [Runs of catch-up, repair and fills](measurements/catch-up-runs.md)
- [What the fixes since b18cc03 cost](measurements/cost-of-fixes.md)
- [What the fixes of protocol version 6 cost](measurements/cost-of-version-6.md)
- [CPU per operation after the robustness work](measurements/cpu-per-operation.md)
- [The failed seeds of the last sweep, run to their final checks](measurements/failed-seeds-to-their-end.md)
- [Figures of earlier builds](measurements/figures-of-earlier-builds.md)
- [Final measurements](measurements/final-measurements.md)
- [A sweep of 50,595 seeds](measurements/final-sweep.md)
- [What broke at 30, 150 and 1,000 nodes](measurements/fleet-scale.md)
- [Three builds and Cassandra in rotation](measurements/four-systems-in-rotation.md)
- [The headline at Zolt's rate, transactions and logins on a quiet machine](measurements/headline-at-zolts-rate.md)
- [Latency through ring changes, drawn workloads and a long catch-up](measurements/latency-by-event.md)
- [Latency through a rack outage](measurements/outage-latency.md)
- [A power loss while a rack is down](measurements/power-loss-with-a-rack-down.md)
- [What limits saturation](measurements/saturation-limits.md)
- [Profiles of varied seeds, conditional updates and counters](measurements/saturation-profiles.md)
- [The simulator's CPU time per seed](measurements/simulator-cpu.md)
- [Every statement kind beside Cassandra](measurements/statement-kinds.md)
- [Seeds, scripts and CPU after the restructuring](measurements/sweep-after-restructuring.md)
- [A sweep of 20,478 seeds, and the cost of the fixes beside it](measurements/sweep-under-the-fixed-limit.md)
- [The tail on 8-core nodes, by cause](measurements/tail-latency.md)
- [Data ten times memory](measurements/ten-times-memory.md)
- [Traffic that Tutti was not tuned to](measurements/varied-workloads.md)
- [Where the time goes at full size](measurements/where-the-time-goes.md)

## reviews

- [Test of bucket snapshots and of restores by ingest](reviews/bucket-and-ingest-test.md)
- [Test of the limits on clients' clocks and of statement attempts](reviews/client-clocks-test.md)
- [A test of counters and lists](reviews/counters-test.md)
- [Comparing CQL with Cassandra](reviews/cql-differential-test.md)
- [Test of the exclusion of absent replicas](reviews/exclusion-test.md)
- [Testing founding, the sole acceptor and the overrides](reviews/founding-test.md)
- [The independent fault check](reviews/independent-check.md)
- [What the tests on real processes found](reviews/integration-tests.md)
- [Test of seven late fixes, and a review of their test edits](reviews/late-fixes-test.md)
- [A test of learners](reviews/learners.md)
- [Test of lightweight transactions and forwarding](reviews/lightweight-transactions-test.md)
- [Test of full disks, large frames, range tombstones and rolling restarts](reviews/limits-test.md)
- [A test of logged batches and tracing](reviews/logged-batches-test.md)
- [Operating a cluster from the manual alone](reviews/newcomer-test.md)
- [Object mappers against Tutti and Cassandra](reviews/object-mappers.md)
- [Testing the order of statements](reviews/ordering-test.md)
- [Five suspected outages of conditional statements and prepared statements](reviews/outage-leads.md)
- [Test of the admission gate, lossy links and the TLS accept loop](reviews/overload-test.md)
- [Testing confirmed reads](reviews/read-confirmation-test.md)
- [Test of reads as plan, load and merge](reviews/read-plan-test.md)
- [Test of removals, replacements and the handover](reviews/removal-test.md)
- [Test of large responses and quorum counting](reviews/responses-test.md)
- [Independent review](reviews/review.md)
- [The second independent check](reviews/second-independent-check.md)
- [The simulator and what it found](reviews/simulator-findings.md)
- [Test of data file version 3 and of direct reads](reviews/storage-read-path-test.md)
- [Tests that excused a fault](reviews/test-exceptions.md)
- [Test of the clock check beside uncertain peers](reviews/uncertain-peers-test.md)
- [Errors that earlier runs left unexplained](reviews/unexplained-errors.md)
- [A rolling upgrade from 052ba24f with open sessions of four drivers](reviews/upgrade-with-four-drivers.md)
- [Using Tutti as a newcomer](reviews/user-review.md)
- [Tests of the fixes of protocol version 6](reviews/version-6-fixes-test.md)

## bugs/clocks

- [A cut-off node refused batches that had a timestamp](bugs/clocks/batch-timestamp-refused.md)
- [A jump between two clock readings sealed the future](bugs/clocks/clock-jump-between-readings.md)
- [A cut-off node with a drifting clock outranked later writes and expired live rows](bugs/clocks/cut-off-drifting-clock.md)
- [A node that had been cut off did not follow the cluster clock](bugs/clocks/cut-off-node-behind-cluster-clock.md)
- [A node that was cut off and then paused erased rows with TTL writes](bugs/clocks/cut-off-state-survives-pause.md)
- [A paused replica applied a conditional write after its deadline](bugs/clocks/deadline-during-pause.md)
- [A cut link and one wrong clock stopped all three coordinators](bugs/clocks/expired-sample-stops-all-coordinators.md)
- [One fast clock made all nodes refuse writes, and purged live rows](bugs/clocks/fast-clock-drags-cluster-clock.md)
- [The first seed's wrong clock became the cluster's time](bugs/clocks/founder-clock-ahead.md)
- [A node that was paused with its clocks coordinated by the old time and schema](bugs/clocks/frozen-vm-coordinates.md)
- [An isolated node stored its drifted time as now()](bugs/clocks/isolated-node-stores-drifted-now.md)
- [The wall clock decided whether a restored disk could have lost a keyspace](bugs/clocks/lost-keyspace-wall-clock.md)
- [The Node.js driver's failover was refused as a slow clock](bugs/clocks/nodejs-failover-refused.md)
- [A column that was dropped and added while all clocks were ahead lost later writes](bugs/clocks/readded-column-clocks-ahead.md)
- [A restarted peer did not reveal a pause](bugs/clocks/restarted-peer-hides-pause.md)
- [A resumed node evaluates now() by its old time](bugs/clocks/resumed-node-uses-old-now.md)
- [A resumed machine answered by its old time until a peer's first gossip](bugs/clocks/resumed-vm-before-first-message.md)
- [A sampled read reported an expired value as lost](bugs/clocks/sample-reports-expired-value.md)
- [A second pause hid the one during which a TRUNCATE had arrived](bugs/clocks/second-stall-hides-first.md)
- [A SERIAL read missed a lease after a jump of both clocks](bugs/clocks/serial-read-after-clock-jump.md)
- [After all clocks were slewed ahead and corrected, short grace periods refused writes for minutes](bugs/clocks/shared-drift-refuses-writes.md)
- [A short pause with stopped clocks blamed a correct client](bugs/clocks/short-pause-blames-client.md)
- [Slow round trips confirmed no clock](bugs/clocks/slow-round-trips-confirm-no-clock.md)
- [Old measurements confirmed a drifting clock](bugs/clocks/stale-clock-samples.md)
- [A statement acted on a clock reading that no peer confirmed](bugs/clocks/statement-uses-unconfirmed-time.md)
- [The checker counted an expiry time that was never sent](bugs/clocks/superseded-expiry-false-violation.md)
- [A table that was created while all clocks were ahead purged nothing](bugs/clocks/table-created-clocks-ahead.md)
- [With one wrong clock, a timed-out conditional write appeared after a SERIAL read had missed it](bugs/clocks/timed-out-conditional-write-appears.md)
- [One node that missed import_mode ended the import on all replicas](bugs/clocks/timestamp-floor-spreads.md)
- [A timestamp from a fast client, or from clocks that are all fast, outranks later writes](bugs/clocks/undetectable-clock-errors.md)

## bugs/counters

- [A delete removed half of a concurrent statement](bugs/counters/delete-splits-statement.md)
- [A delete of a counter needed no quorum while the factor rose from 1](bugs/counters/delete-without-quorum-while-factor-rises.md)
- [A delete with the timestamp of an earlier one was acknowledged without effect](bugs/counters/equal-timestamp-delete-ignored.md)
- [A handed-over delete removed increments that had followed it](bugs/counters/handed-over-delete-removes-increments.md)
- [A handover reported success, but its increments were not counted](bugs/counters/handover-loses-increments.md)
- [Two overlapping deletes split a statement without any fault](bugs/counters/overlapping-deletes-split-statement.md)
- [A late attempt of the Python driver's delete removed a later increment](bugs/counters/overlapping-python-delete-removes-increment.md)
- [The reads of counter updates reserved no memory](bugs/counters/reads-without-reservation.md)
- [A repeated delete of a counter removed later increments](bugs/counters/repeated-delete-removes-later-increments.md)
- [A restore into a cluster that had been stopped hid increments and undid deletes](bugs/counters/restore-hides-increments.md)
- [A static counter gains a cell for each delete of a row](bugs/counters/row-deletes-add-static-cells.md)
- [An admitted slow client could never delete a counter](bugs/counters/slow-client-cannot-delete.md)
- [Further attempts of a delete removed later increments](bugs/counters/speculative-delete-removes-increments.md)
- [A read at ONE showed one of a statement's two increments](bugs/counters/statement-partly-visible.md)

## bugs/cql

- [A timestamp with an abbreviated year was stored in the first century](bugs/cql/abbreviated-year.md)
- [A conditional batch kept its write to a row that it deleted](bugs/cql/conditional-batch-keeps-deleted-row.md)
- [Earlier deletes failed a large count](bugs/cql/earlier-deletes-fail-large-count.md)
- [Equal appends of one Java session were acknowledged and lost](bugs/cql/equal-appends-lost.md)
- [A long response shows a part of a write whose values have expired meanwhile](bugs/cql/erased-value-tears-large-response.md)
- [A row with one element grew with every update](bugs/cql/exact-clustering-growth.md)
- [Updates of other columns failed a large response that selects an inexact key](bugs/cql/exact-clustering-reports-change.md)
- [The result of a failed condition differed from Cassandra's](bugs/cql/failed-condition-result.md)
- [Many element selectors are refused beside GROUP BY](bugs/cql/grouped-element-selectors-refused.md)
- [Writes at the head of a partition failed large limits and filtered pages](bugs/cql/head-writes-fail-large-response.md)
- [An append that was marked as idempotent was applied twice](bugs/cql/idempotent-append-applied-twice.md)
- [A delayed conditional DELETE removed the same client's next lease](bugs/cql/late-conditional-write.md)
- [A SELECT of 296 characters blocked a shard for half an hour](bugs/cql/nested-type-hints.md)
- [A column change between two pages put values under the wrong names](bugs/cql/paging-wrong-columns.md)
- [Reads of a small column failed while the row's large set was being replaced](bugs/cql/read-failure-large-set.md)
- [Removed collection elements blocked all conditional writes to a small row](bugs/cql/removed-elements-block-conditions.md)
- [A repeated list replacement doubled the list](bugs/cql/repeated-list-replacement.md)
- [A response that took longer than the grace period failed in every pass](bugs/cql/response-outlasts-grace-period.md)
- [A live row was missing from count(*), DISTINCT and narrow SELECTs](bugs/cql/row-missing-exact-clustering.md)
- [Steady expiries starved a partition's conditional statements](bugs/cql/steady-expiry-starves-conditions.md)
- [`requests.timeout` applied per attempt](bugs/cql/timeout-per-attempt.md)
- [minTimeuuid and maxTimeuuid wrapped around](bugs/cql/timeuuid-bound-wraps.md)
- [One large response showed part of a write](bugs/cql/torn-large-response.md)
- [The cells of a tuple key hid rows from b18cc03 during an upgrade](bugs/cql/tuple-cells-during-upgrade.md)
- [A pause during a round made a replica skip writes for good](bugs/cql/unanswerable-total-matches-zero.md)
- [Four results differed from Cassandra's without being documented](bugs/cql/undocumented-cql-differences.md)
- [A retry during the upgrade doubled a replaced list](bugs/cql/upgrade-doubles-replaced-list.md)
- [Five results differed from Cassandra's](bugs/cql/values-differ-from-cassandra.md)
- [A duration of zero was exported as nothing](bugs/cql/zero-duration.md)

## bugs/disk-faults

- [Compaction dropped blocks that were readable again](bugs/disk-faults/compaction-drops-readable-block.md)
- [The compaction of a large partition makes a node refuse writes for a moment](bugs/disk-faults/compaction-reports-full-disk.md)
- [Full disks refused conditional deletes](bugs/disk-faults/conditional-deletes-on-full-disks.md)
- [A damaged block made other keyspaces unavailable](bugs/disk-faults/damage-of-other-keyspace.md)
- [An accepted data loss dropped the whole partition of a damaged block](bugs/disk-faults/damaged-block-drops-partition.md)
- [A damaged file kept a full disk from dropping expired rows](bugs/disk-faults/damaged-file-blocks-purge.md)
- [A delegated `TRUNCATE` deleted a write that began after its coordinator had answered](bugs/disk-faults/delegated-truncate-deletes-later-write.md)
- [Deletes and `DROP` failed on a disk that another program had filled](bugs/disk-faults/filled-disk-memtables.md)
- [Full disks never freed expired rows once a replica had missed a write](bugs/disk-faults/full-disk-expired-rows.md)
- [A full replica never received the deletes that it had missed](bugs/disk-faults/full-disk-missed-deletes.md)
- [Full disks gave WriteFailure instead of Overloaded every second](bugs/disk-faults/full-disk-unknown-outcome.md)
- [A full node forgot a `TRUNCATE` beside an old disk](bugs/disk-faults/full-node-forgets-truncate.md)
- [A full node could not confirm its disk after a reboot](bugs/disk-faults/full-rebooted-node.md)
- [A read of hidden rows started a second rebuild](bugs/disk-faults/hidden-partition-rebuilds-again.md)
- [A hung disk and a new epoch stopped conditional statements](bugs/disk-faults/hung-disk-blocks-conditions.md)
- [One hung disk stopped the increments of some counters](bugs/disk-faults/hung-disk-blocks-counters.md)
- [Schema statements and some coordinators failed beside a hung disk or a broken link](bugs/disk-faults/hung-disk-remainders.md)
- [`trust-disk` left intact blocks hidden](bugs/disk-faults/intact-block-stays-hidden.md)
- [Deletes within a large partition freed no space on a full disk](bugs/disk-faults/large-partition-full-disk.md)
- [A lowered factor kept a file with a corrupt trailer](bugs/disk-faults/lowered-factor-keeps-corrupt-trailer.md)
- [Lowering the factor to 1 kept a corrupt copy](bugs/disk-faults/lowered-factor-keeps-damaged-copy.md)
- [Quarantined files left no space for the rebuild](bugs/disk-faults/quarantine-blocks-rebuild.md)
- [Read errors during a start destroyed intact data](bugs/disk-faults/read-error-deletes-files.md)
- [One unreadable sector made an only copy drop intact blocks](bugs/disk-faults/read-error-hides-intact-rows.md)
- [Slow disks that had stalled once stayed hung](bugs/disk-faults/slow-disks-stay-hung.md)
- [After a long stall of the log, rounds skipped a write for good](bugs/disk-faults/stalled-log-skips-write.md)
- [Schema changes on full disks used up the standby files](bugs/disk-faults/standby-files-run-out.md)
- [One unreadable sector prevented the start, without naming a file](bugs/disk-faults/unreadable-sector.md)
- [A node whose disk hung forgot a successful `TRUNCATE` or `DROP ROLE` in a reboot](bugs/disk-faults/unstored-truncate-forgotten.md)
- [A replica whose disk hung ran out of memory under conditional writes](bugs/disk-faults/votes-exhaust-heap.md)

## bugs/disk-proofs

- [One blocked handover delayed the rebuild of all ranges](bugs/disk-proofs/blocked-handover-delays-rebuild.md)
- [A large response kept reading from an excluded replica](bugs/disk-proofs/bound-read-of-excluded-replica.md)
- [A confirmed copy of a directory could use no exclusion](bugs/disk-proofs/confirmed-copy-stays-a-copy.md)
- [A copy of a node and its original formed two quorums](bugs/disk-proofs/copy-and-original-form-two-quorums.md)
- [A copy still voted as the only acceptor, or beside restarted ones](bugs/disk-proofs/copy-of-only-acceptor-votes.md)
- [A copy of an acceptor voted beside its original](bugs/disk-proofs/copy-votes-beside-original.md)
- [A log that was damaged up to its end passed for an interrupted write](bugs/disk-proofs/damaged-log-end.md)
- [An acceptor with an old disk confirmed an exclusion to a damaged replica](bugs/disk-proofs/exclusion-confirmed-by-old-acceptor.md)
- [A rebuilt replica accepted a coordinator that lacked an exclusion](bugs/disk-proofs/exclusion-unenforced-after-rebuild.md)
- [An image from during a fill completed an obsolete read quorum](bugs/disk-proofs/filling-image-answers-reads.md)
- [The handovers of rolled-back disks wait without end](bugs/disk-proofs/handover-waits-for-unconfirmed-peer.md)
- [An image from before a node's admission started as a ready, empty replica](bugs/disk-proofs/image-from-before-admission.md)
- [A log that was missing before the first flush was not reported](bugs/disk-proofs/missing-log-unreported.md)
- [No peer could vouch for a disk at a new address](bugs/disk-proofs/new-address-loses-voucher.md)
- [Purged deletes returned from an old disk whose peers had been exchanged](bugs/disk-proofs/new-peers-forget-watermark.md)
- [The old cells of an image withheld a restored node's new increments](bugs/disk-proofs/old-cells-withhold-restored-increments.md)
- [An old disk served alone a range that had gained replicas](bugs/disk-proofs/old-disk-from-factor-one.md)
- [An image that was restored with its marker served while its peers started](bugs/disk-proofs/old-disk-with-marker.md)
- [After an accepted data loss, reads and snapshots trusted a replica that lacked rows](bugs/disk-proofs/overridden-replica-trusted-alone.md)
- [Rebuilds beside an absent node waited for each other](bugs/disk-proofs/provisional-rebuilds-deadlock.md)
- [A rebuild discarded intact rows for a source that lacked them](bugs/disk-proofs/rebuild-discards-for-incomplete-source.md)
- [A rebuild discarded the only intact copy of a range](bugs/disk-proofs/rebuild-discards-intact-copy.md)
- [A rebuild discarded the writes that a restored node had acknowledged](bugs/disk-proofs/rebuild-discards-restored-writes.md)
- [A rebuild never ended during an upgrade](bugs/disk-proofs/rebuild-waits-for-former-release.md)
- [Restarts beside another fault ended QUORUM](bugs/disk-proofs/restarts-beside-faults.md)
- [The handover of a restored disk timed out beside a rebooted peer](bugs/disk-proofs/restored-handover-times-out.md)
- [A restored node discarded the writes of ranges that had moved](bugs/disk-proofs/restored-node-discards-moved-ranges.md)
- [A node that returned to its former machine served stale reads](bugs/disk-proofs/return-to-old-address-stale-reads.md)
- [An old disk answered for a keyspace that was newer than its copy](bugs/disk-proofs/rollback-forgotten-for-later-keyspace.md)
- [The status permitted a reboot before the replicas were durably covered](bugs/disk-proofs/status-permits-reboot-too-early.md)
- [Swapped addresses made intact disks look rolled back](bugs/disk-proofs/swapped-address-false-rollback.md)
- [`trust-disk --all` failed for a node that was down](bugs/disk-proofs/trust-disk-all-dead-node.md)
- [`trust-disk --all` waited for ever for a hung node](bugs/disk-proofs/trust-disk-all-hung-node.md)
- [`trust-disk` ended rebuilds whose peers were up](bugs/disk-proofs/trust-disk-ends-live-rebuild.md)
- [`trust-disk` ended a rebuild whose only holder was down](bugs/disk-proofs/trust-disk-ends-rebuild-without-holder.md)
- [`trust-disk` skipped the ranges that were being pulled](bugs/disk-proofs/trust-disk-skips-busy-ranges.md)
- [`trust-disk` on an empty replica made its peer discard intact rows](bugs/disk-proofs/trusted-empty-replica-erases-peer.md)
- [A rebuild was over before the log had its end](bugs/disk-proofs/unlogged-rebuild-end.md)
- [An old disk image passed the timed proofs](bugs/disk-proofs/unnoticed-old-disk.md)

## bugs/drivers

- [A batch appeared after the Python driver had reported `Unavailable`](bugs/drivers/batch-log-retry.md)
- [COPY swapped columns with cqlsh if a table had a static column](bugs/drivers/cqlsh-static-column-order.md)
- [Node.js and Java 3 never reconnected to a drained node](bugs/drivers/drained-node-never-reconnected.md)
- ["Let the driver retry" undid deletes](bugs/drivers/driver-retry-advice.md)
- [Java 3 requests and Python batches were retried without end](bugs/drivers/endless-reprepare.md)
- [Token-aware gocql sessions lose requests during a drain](bugs/drivers/gocql-fails-during-drain.md)
- [Java sessions used one node after a restart of the whole cluster](bugs/drivers/java-reconnection-after-full-stop.md)
- [The Java driver's retry of a `TRUNCATE` deleted later writes](bugs/drivers/java-retry-of-truncate.md)
- [A Java session's schema statements timed out after a rolling restart](bugs/drivers/java-schema-refresh-blocked.md)
- [The Java driver 3 dropped an added field](bugs/drivers/java3-added-field-dropped.md)
- [A drain failed requests of the Java driver 3](bugs/drivers/java3-drain.md)
- [ALTER TYPE ADD sent no event for containing types](bugs/drivers/nested-type-event-missing.md)
- [A restart left a node unused by Node.js for good](bugs/drivers/nodejs-empty-pool.md)
- [Node.js was told of a type change after mere evictions](bugs/drivers/nodejs-false-type-change.md)
- [An old Node.js id makes an unrelated PREPARE fail](bugs/drivers/nodejs-old-id-false-type-change.md)
- [The Node.js driver could not prepare a statement while its control node drained](bugs/drivers/nodejs-prepare-during-drain.md)
- [Node.js stored values encoded by another type](bugs/drivers/nodejs-wrong-variable-types.md)
- [A wrong paging state made the Python driver repeat other requests](bugs/drivers/paging-state-closes-connection.md)
- [Python abandoned a node that had refused a login](bugs/drivers/python-abandons-node.md)
- [The Python driver's retries applied increments twice](bugs/drivers/python-repeats-statements.md)
- [Recipes of the manual lost data](bugs/drivers/recipes-lose-data.md)
- [A rolling restart failed conditional writes with an unknown outcome](bugs/drivers/restart-fails-conditional-writes.md)
- [Tutti's own events made drivers abort running requests](bugs/drivers/ring-change-aborts-requests.md)
- [Open sessions kept a node's old rack](bugs/drivers/set-rack-without-event.md)
- [Equal increments of Python clients with different clocks time out](bugs/drivers/skewed-clients-time-out.md)

## bugs/limits

- [The wait for admission was missing from a statement's age](bugs/limits/admission-wait-before-arrival.md)
- [The kernel killed a node whose block cache shrank too late](bugs/limits/block-cache-shrinks-too-late.md)
- [Bursts from clients with bounded concurrency were refused](bugs/limits/bounded-load-refused.md)
- [A replica's brief pause made requests fail that used to be only delayed](bugs/limits/brief-replica-pause-refuses-requests.md)
- [Busy programs beside a node starved its collector](bugs/limits/busy-neighbor-starves-collector.md)
- [Many conditions on one list delayed other clients](bugs/limits/conditions-decode-column-repeatedly.md)
- [An overloaded node collapsed while its collector waited for a processor](bugs/limits/confined-collector-stalls-loops.md)
- [The limits on a statement's cost refused statements that b18cc03 served](bugs/limits/cost-limits-refuse-valid-statements.md)
- [Requests that waited at a replica held unreserved memory](bugs/limits/deferred-requests-unreserved.md)
- [Sorted files exhausted the descriptors](bugs/limits/descriptor-exhaustion.md)
- [Expensive reads that failed put their connections in the cheapest class](bugs/limits/failed-counts-look-cheap.md)
- [A schema change after a failed one skipped the survey of the heaps](bugs/limits/heap-survey-skipped-after-timeout.md)
- [A replica whose disk hung retained read repairs and transfer sessions without a bound](bugs/limits/hung-disk-retains-read-repairs.md)
- [The warm-up behind an open port makes a nearly full disk refuse writes](bugs/limits/idle-warm-up-fills-disk.md)
- [Statements that end at once blocked the loop](bugs/limits/inline-statements-block-loop.md)
- [Invalid frames were accepted](bugs/limits/invalid-frames-accepted.md)
- [A peer's message that broke an invariant was applied, or stopped the node](bugs/limits/invalid-peer-messages.md)
- [A large logged batch stayed partial without any fault](bugs/limits/large-batch-never-finished.md)
- [Large requests delay other clients (partly fixed)](bugs/limits/large-requests-delay-clients.md)
- [With a rack down, a bounded load of large writes got `WriteFailure`](bugs/limits/large-writes-fail-beside-down-rack.md)
- [One earlier expensive read put a light client in the expensive class](bugs/limits/light-client-refused-after-one-count.md)
- [Long keys stopped a node at every start](bugs/limits/long-keys-crash-loop.md)
- [Slow reads on many connections starved a light client](bugs/limits/many-connections-starve-light-client.md)
- [Overloaded nodes exceeded their memory limit outside the heap](bugs/limits/native-memory-exceeds-limit.md)
- [Overload beside a returning replica was reported as `Unavailable`](bugs/limits/overload-reported-as-unavailable.md)
- [The page cache of system tables retained large paging states](bugs/limits/page-cache-retains-paging-state.md)
- [Short invalid statements filled the heap for good](bugs/limits/parser-cache-leak.md)
- [One statement of a role without rights stopped a node](bugs/limits/parser-stack-overflow.md)
- [A PREPARE behind a backlog was refused, or looked futile](bugs/limits/prepare-refused-behind-backlog.md)
- [One fast read keeps the window of disk reads small](bugs/limits/read-window-stays-at-minimum.md)
- [Too many reads in flight collapse the disk](bugs/limits/reads-overfill-device-queue.md)
- [A long prepared statement was compiled on the loop after each schema change](bugs/limits/recompilation-on-the-loop.md)
- [One statement that repeats a value stopped the node](bugs/limits/repeated-value-expansion.md)
- [Each reset connection logged a warning](bugs/limits/reset-connection-log-flood.md)
- [The limits on a row's work refused valid reads](bugs/limits/row-limits-refuse-valid-reads.md)
- [Expensive selectors blocked the loop](bugs/limits/selectors-block-loop.md)
- [SIGTERM waited for the start of the warm-up's scratch cluster](bugs/limits/sigterm-waits-for-warm-up.md)
- [`COPY FROM` and scans behind deleted partitions were slow](bugs/limits/slow-import-and-scan.md)
- [Clients that read slowly but steadily were disconnected](bugs/limits/slow-readers-disconnected.md)
- [One slow survivor made healthy nodes refuse requests for other ranges](bugs/limits/slow-survivor-fails-other-ranges.md)
- [Large values stopped a node with a small heap](bugs/limits/small-heap-hostile-load.md)
- [A paused rack blocked the messages between the other replicas](bugs/limits/stalled-peer-frames.md)
- [Clients that read slowly hung a shard for good](bugs/limits/stalled-sockets-hang-shard.md)
- [A client that stopped within a request made other clients' writes fail](bugs/limits/stalled-upload.md)
- [Cached plans took many times the limit of the statement caches](bugs/limits/statement-cache-weight.md)
- [A bound set of 12 MB exhausted a heap of 1 GiB](bugs/limits/tuple-key-expansion.md)
- [`verify` and scans over truncated rows had no bound on their steps](bugs/limits/unbounded-skipping.md)
- [Connections that began expensive reads starved light clients and new drivers](bugs/limits/unclassified-requests-starve-light-client.md)
- [Healthy clients were reset in place of clients that did not read](bugs/limits/unread-responses.md)
- [Wide batches bypassed admission](bugs/limits/wide-batches-bypass-admission.md)

## bugs/membership

- [Joiners and lost nodes became metadata acceptors](bugs/membership/acceptors-that-cannot-vote.md)
- [Logged batches were refused beside a dead joiner](bugs/membership/batch-skips-demotion.md)
- [The simulator demanded a write that a handover had to withhold](bugs/membership/checker-assumed-raised-grace.md)
- [A node in a crash loop was never excluded](bugs/membership/crash-loop-never-excluded.md)
- [`decommission` waited forever after an early cancellation](bugs/membership/decommission-cancelled-early.md)
- [A decommissioned node crashed in its handover](bugs/membership/decommission-crashes-handover.md)
- [`decommission` succeeded while the node still held its ranges](bugs/membership/decommission-new-address.md)
- [`decommission --host A B` removed A too](bugs/membership/decommission-removes-host.md)
- [A delayed TRUNCATE deleted the later writes of a decommissioned node](bugs/membership/decommissioned-coordinator-truncate.md)
- [A node left before any member knew of its departure](bugs/membership/departure-known-only-to-leaver.md)
- [A node whose start kept failing ended QUORUM on the other two](bugs/membership/failing-start-ends-quorum.md)
- [A starting node replicated with another cluster](bugs/membership/foreign-cluster-rounds-at-start.md)
- [A node did not start if another user owned `cluster/`](bugs/membership/foreign-metadata-directory.md)
- [A seed that had left founded a second cluster](bugs/membership/former-seed-founds-cluster.md)
- [Wiped seeds founded a second cluster while the surviving member was paused](bugs/membership/founding-beside-paused-member.md)
- [An acceptor's full disk kept another node's only copies unavailable](bugs/membership/full-acceptor-blocks-only-copies.md)
- [A handover showed a part of a batch with mixed timestamps](bugs/membership/handover-splits-mixed-batch.md)
- [A handover withheld backdated writes of a node that lacked no purged delete](bugs/membership/handover-withholds-backdated-writes.md)
- [A handover withheld whole partitions, and whole shards](bugs/membership/handover-withholds-whole-partitions.md)
- [A joiner whose seeds had left waited indefinitely](bugs/membership/joiner-waits-for-departed-seeds.md)
- [A keyspace that was created during a decommission had dead joiners as replicas](bugs/membership/joiners-vote-in-new-keyspace.md)
- [Before the upgrade, a handover withheld every partition of over 32 MiB](bugs/membership/large-partition-withheld-before-upgrade.md)
- [Nodes with damaged metadata did not start beside each other, or beside full peers](bugs/membership/lost-metadata-not-supplied.md)
- [The metadata grew with each moved range](bugs/membership/metadata-grows-with-moves.md)
- [Metadata above 64 MiB reached no other node](bugs/membership/metadata-over-message-limit.md)
- [A leftover node of an older cluster stopped the founder of an established one](bugs/membership/old-cluster-stops-founder.md)
- [An epoch from a cluster of one or two nodes confirmed itself](bugs/membership/old-epoch-with-sole-acceptor.md)
- [`recover-metadata` was refused while every live node was leaving](bugs/membership/recover-metadata-refused-while-leaving.md)
- [`recover-metadata` could make a full node the only acceptor](bugs/membership/recovery-selects-full-acceptor.md)
- [`remove-node` skipped its check for a serving node](bugs/membership/remove-node-check-skipped.md)
- [`remove-node` counted an empty replica as a holder](bugs/membership/remove-node-counts-empty-replica.md)
- [`remove-node` mistook another cluster's node for the dead one](bugs/membership/remove-node-reused-address.md)
- [A node that was removed while cut off acknowledged writes](bugs/membership/removed-node-serves.md)
- [A repeated `cancel-move` decommissioned the node again](bugs/membership/repeated-cancel-move-decommissions.md)
- [`--replace` made a repeated `cancel-move` reverse the first](bugs/membership/replacement-forgets-cancellation.md)
- [Ring changes failed requests on a busy host](bugs/membership/ring-change-on-busy-host.md)
- [The runbook advised a removal that `remove-node` refuses](bugs/membership/runbook-remove-after-recovery.md)
- [A second cluster was served although the first could reach it](bugs/membership/second-cluster-before-probe.md)
- [A second cluster was served for good after a start with other seeds](bugs/membership/second-cluster-survives-new-seeds.md)
- [A node refused the rack that was set while it was down](bugs/membership/set-rack-of-down-node.md)
- [A last replica withheld its old rows under a short grace period](bugs/membership/short-grace-withholds-handover.md)
- [The slices of a handover showed parts of writes](bugs/membership/sliced-handover-shows-partial-write.md)
- [`replace_address` in the file overrode `--replace`](bugs/membership/stale-replace-address.md)
- [A node with damaged metadata took a stale seed's epoch, and deleted ranges](bugs/membership/stale-seed-discards-ranges.md)
- [An entry that two full acceptors could not save kept only copies unavailable](bugs/membership/unsaved-vote-blocks-only-copies.md)
- [A node that waited for an epoch answered no `status`, and a late epoch stopped it](bugs/membership/waiting-node-unanswered.md)

## bugs/replication

- [A backdated batch stayed partial after a short outage](bugs/replication/backdated-batch-abandoned.md)
- [An unfinished conditional write that outlived the grace period blocked its partition](bugs/replication/backdated-proposal-blocks-partition.md)
- [Repeated pulls of one backlog exceed the simulator's limit](bugs/replication/backlog-pulls-exceed-deadline.md)
- [Recent differences starved a range's backlog](bugs/replication/backlog-starved-by-recent-pulls.md)
- [A replay abandoned a batch that its coordinator was starting](bugs/replication/batch-abandoned-while-started.md)
- [A backlog of logged batches drained too slowly](bugs/replication/batch-backlog-drains-slowly.md)
- [A backlog of logged batches exhausted the heap](bugs/replication/batch-backlog-exhausts-heap.md)
- [A logged batch at THREE could finish on a minority](bugs/replication/batch-finishes-on-minority.md)
- [Replays of a large backlog of batches overload the replicas](bugs/replication/batch-replays-overload-replicas.md)
- [A broken link between the two live replicas stopped increments and conditional statements](bugs/replication/broken-link-ends-quorum.md)
- [Cancelled pulls repeated parts of a backlog](bugs/replication/cancelled-pulls-repeat-backlog.md)
- [Damage after a cancelled move left half of a write](bugs/replication/cancelled-source-tears-write.md)
- [A catch-up over many deleted rows never ended](bugs/replication/catch-up-over-deleted-rows.md)
- [Deleted rows of a cached wide partition returned after a purge](bugs/replication/deleted-rows-return.md)
- [Each damaged block repeated the pulls of a backlog](bugs/replication/each-damaged-block-repeats-backlog.md)
- [An emptied cell read as a zero-length value after the clocks stepped back](bugs/replication/emptied-cell-revived.md)
- [With a replica down, a compaction made reads behind expired rows take seconds](bugs/replication/expired-cells-differ.md)
- [A failing source kept cancelling the pulls from a slow one](bugs/replication/failing-source-cancels-slow-pull.md)
- [`status --require-converged` passed while copies lacked writes](bugs/replication/false-convergence-after-stop.md)
- [Four ways in which a forwarded statement waited or timed out without a fault](bugs/replication/forwarded-statements-starve.md)
- [A node that returned from a partition repaired every read](bugs/replication/healed-node-repairs-every-read.md)
- [Hedged reads keep a disk's queue long](bugs/replication/hedges-feed-disk-queue.md)
- [One imported row makes a peer compare a whole backlog again](bugs/replication/import-repeats-backlog-scan.md)
- [A returned joiner and three provisional rebuilds waited for each other](bugs/replication/joiner-waits-for-provisional-rebuilds.md)
- [Large rows delay repair (open)](bugs/replication/large-rows-delay-repair.md)
- [One large value made a scan of a small table take minutes](bugs/replication/large-value-slows-scan.md)
- [After lowering the factor to one, a drop did not wait for the three current replicas](bugs/replication/lowered-factor-skips-adoption.md)
- [Lowering a grace period left a backdated batch partial](bugs/replication/lowered-grace-leaves-batch-partial.md)
- [One range without a quorum made a whole batch bypass the scheduler](bugs/replication/one-urgent-range-unpaces-batch.md)
- [An outage left logged batches partial for good](bugs/replication/outage-leaves-batch-partial.md)
- [Statements kept going to the one replica that reached no quorum](bugs/replication/proposer-without-quorum.md)
- [The purge fence fell behind earlier writes after a stop of all nodes](bugs/replication/purge-fence-recedes-after-stop.md)
- [Three faults of the survey of logged batches](bugs/replication/purge-survey-regressions.md)
- [With fewer nodes than the factor, quorums shrank while ranges moved](bugs/replication/quorum-shrinks-during-move.md)
- [A read timed out although two replicas were running](bugs/replication/read-ignores-returned-replica.md)
- [A failed read repair blamed a restart](bugs/replication/read-repair-failure-unnamed.md)
- [A QUORUM read failed if its two replicas differed and had no link](bugs/replication/read-repair-needs-replica-link.md)
- [Read repairs used up a full replica's reserve, and it stayed full](bugs/replication/read-repair-takes-reserve.md)
- [Reads waited until they were overdue, although a hedge would have won](bugs/replication/reads-wait-until-overdue.md)
- [A write that had been read was reported as refused](bugs/replication/refused-write-was-visible.md)
- [The return of a rack overloads the cluster](bugs/replication/return-overloads-cluster.md)
- [A pull that skipped equal times was aborted repeatedly](bugs/replication/skipping-pull-aborts-repeatedly.md)
- [Slow repair with many keyspaces did not repeat](bugs/replication/slow-repair-many-keyspaces.md)
- [One slow source holds a shard's whole catch-up](bugs/replication/slow-source-holds-catch-up.md)
- [A partition stayed unreadable after its range tombstones were repaired](bugs/replication/stale-watermark-refuses-reads.md)
- [Unavailable reported enough live replicas during a move](bugs/replication/unavailable-counts-during-move.md)

## bugs/schema

- [A burst of TRUNCATE stopped the requests to other keyspaces](bugs/schema/concurrent-truncates-stop-cluster.md)
- [A cut-off node acknowledged writes that a successful change had voided](bugs/schema/cut-off-node-old-schema.md)
- [The output of DESCRIBE could not be run after ALTER](bugs/schema/describe-not-replayable.md)
- [A repeated DROP IF EXISTS succeeded before the drop was in force](bugs/schema/drop-if-exists-not-in-force.md)
- [INSERT JSON prevented dropping a column that it did not write](bugs/schema/json-blocks-column-drop.md)
- [A TRUNCATE whose coordinator died deleted later writes](bugs/schema/late-truncate.md)
- [Keyspaces with many ranges exhausted every heap](bugs/schema/many-keyspaces.md)
- [One TRUNCATE of the Python driver took effect twice](bugs/schema/repeated-truncate.md)
- [The schema's size limit ignored smaller heaps and departures](bugs/schema/schema-limit-smallest-heap.md)
- [QUORUM writes were acknowledged without a field that had been added](bugs/schema/stale-coordinator-drops-field.md)
- [A repeated TRUNCATE emptied a table that had been created again](bugs/schema/truncate-repeated-after-create.md)
- [A TRUNCATE that was retransmitted to a resumed machine deleted later writes](bugs/schema/truncate-retransmitted-after-pause.md)
- [A driver's retry of a TRUNCATE deleted later writes](bugs/schema/truncate-retry-on-busy-connection.md)
- [A write in flight during TRUNCATE was applied twice](bugs/schema/write-repeated-after-truncate.md)

## bugs/security

- [An ALTER KEYSPACE without effect needed no permission](bugs/security/alter-keyspace-without-permission.md)
- [Only the expiry of a node's own certificate was checked](bugs/security/chain-expiry-unchecked.md)
- [A client certificate could join the cluster](bugs/security/client-certificate-joins.md)
- [A waiting node did not reread its credentials](bugs/security/credentials-not-reloaded.md)
- [A departed node's key still opens internode connections](bugs/security/departed-key-opens-connections.md)
- [A connection got READY and was then closed](bugs/security/evicted-after-login.md)
- [`tutti init` created a second CA](bugs/security/init-creates-second-ca.md)
- [`tutti init` overwrote the key of the CA](bugs/security/init-overwrites-ca-key.md)
- [One address's wrong passwords kept a role out from every address](bugs/security/login-waits-on-starved-check.md)
- [A leaked password kept its connections, and errors quoted passwords](bugs/security/old-password-keeps-connections.md)
- [Other users of the machine could read the roles' password hashes](bugs/security/readable-password-hashes.md)
- [A node reloaded the certificate of another node](bugs/security/reload-foreign-certificate.md)
- [A repeated password change succeeded while a node accepted the old password](bugs/security/repeated-password-change-succeeds.md)
- [The first attempt of a retried `GRANT` undid a later `REVOKE`](bugs/security/retried-grant-undoes-revoke.md)
- [A revocation succeeded while a hung disk was still storing the grant](bugs/security/revocation-of-unstored-grant.md)
- [A dropped role received schema events, and refusals named internal rights](bugs/security/role-events-and-permission-names.md)
- [A role without rights kept the administrator from shutting it out](bugs/security/role-prevents-own-removal.md)
- [A client without a login made the logins of others fail](bugs/security/strangers-fail-logins.md)
- [Schema statements in one keyspace refused the writes of all others](bugs/security/tenant-refuses-all-writes.md)

## bugs/snapshots

- [Three faults in a snapshot's export of logged batches](bugs/snapshots/batch-export.md)
- [A snapshot to a directory failed unless the command ran as the nodes' user](bugs/snapshots/directory-excludes-nodes.md)
- [A failed snapshot kept its links, and four other faults around buckets](bugs/snapshots/failed-snapshot-keeps-links.md)
- [A disk that hung during an upload stopped all backups](bugs/snapshots/hung-disk-stalls-schedule.md)
- [Rows of a restore arrived after a TRUNCATE](bugs/snapshots/restore-after-truncate.md)
- [Four ordinary cases blocked a snapshot or a restore for good](bugs/snapshots/restore-cannot-be-repeated.md)
- [A restore continued the interrupted restore of another keyspace](bugs/snapshots/restore-continues-other-table.md)
- [A restore continued in a copy of its table](bugs/snapshots/restore-copied-marker.md)
- [A restore left out tombstones, so deleted rows returned](bugs/snapshots/restore-drops-tombstones.md)
- [A restore was refused until an upgrade had ended](bugs/snapshots/restore-during-upgrade.md)
- [A restore into a cluster that had been stopped lowered the timestamp floor](bugs/snapshots/restore-floor-lagging-clock.md)
- [A hung backup mount stopped a node's reads](bugs/snapshots/restore-hung-mount.md)
- [A restore accepted a file with another's content](bugs/snapshots/restore-misplaced-file.md)
- [A restore from a bucket opened every file of a part for each batch](bugs/snapshots/restore-opens-all-files.md)
- [A restore undid the drop of a column that was added again](bugs/snapshots/restore-readded-column.md)
- [A restore into `system` left rows that could not be read or dropped](bugs/snapshots/restore-rename-system.md)
- [A repeated restore left roles without their rights](bugs/snapshots/restore-roles-interrupted.md)
- [A restore waited 30 minutes for a silent node](bugs/snapshots/restore-silent-node.md)
- [A restore exited with 0 without completing its tables](bugs/snapshots/restore-stale-completion.md)
- [A snapshot with a large deleted partition did not restore from a slow mount](bugs/snapshots/restore-timeout-on-deleted-data.md)
- [A restore wrote half of a batch that was not finished](bugs/snapshots/restore-writes-part-of-open-batch.md)
- [A node whose clock was ahead restored no rows with a TTL](bugs/snapshots/restore-wrong-clock-omits-rows.md)
- [Retained batches made later snapshots slower](bugs/snapshots/retained-batches-slow-snapshots.md)
- [After two changes of `shards`, snapshots failed and deletes freed no space](bugs/snapshots/snapshot-after-resharding.md)
- [A second command destroyed a snapshot that the first had reported as saved](bugs/snapshots/snapshot-concurrent-commands.md)
- [A continued snapshot ignored `--keyspace`](bugs/snapshots/snapshot-continued-other-keyspace.md)
- [A snapshot's cut saved part of a write](bugs/snapshots/snapshot-cut-tears-write.md)
- [Later snapshots shared a damaged file of their base](bugs/snapshots/snapshot-damaged-base.md)
- [A delayed copy could damage a completed snapshot](bugs/snapshots/snapshot-delayed-copy.md)
- [A snapshot that spanned the drop of a column restored deleted values](bugs/snapshots/snapshot-dropped-column.md)
- [A snapshot through a former owner lacked the writes since the cutover](bugs/snapshots/snapshot-former-owner.md)
- [A snapshot held rows of keyspaces that `--keyspace` omitted](bugs/snapshots/snapshot-holds-other-keyspaces.md)
- [A snapshot lacked a batch's part in a new table](bugs/snapshots/snapshot-lacks-new-table-of-batch.md)
- [A corrupt block that a snapshot found started no rebuild](bugs/snapshots/snapshot-leaves-damage-unreported.md)
- [A flipped bit in the manifest made a restore omit rows](bugs/snapshots/snapshot-manifest-unchecked.md)
- [Snapshots failed in a partly upgraded cluster](bugs/snapshots/snapshot-mixed-releases.md)
- [A snapshot had a later write without an earlier one](bugs/snapshots/snapshot-partition-gap.md)
- [A snapshot of one keyspace held the password hashes of all roles](bugs/snapshots/snapshot-password-hashes.md)
- [A snapshot took the field names of a recreated type](bugs/snapshots/snapshot-recreated-type.md)
- [One replica's damaged file stood in for another's intact copy](bugs/snapshots/snapshot-shared-damaged-file.md)
- [A snapshot left out tables and columns that its contact had not heard of](bugs/snapshots/snapshot-stale-schema.md)
- [A snapshot stopped all requests through a node with a hung disk](bugs/snapshots/snapshot-stops-hung-coordinator.md)
- [With a rack down, a keyspace with two copies failed the snapshot](bugs/snapshots/snapshot-two-copies-rack-down.md)
- [A table with `gc_grace_seconds = 0` failed every snapshot on slow disks](bugs/snapshots/zero-grace-fails-snapshots.md)

## bugs/storage

- [Compaction beside large values wrote thousands of tiny files](bugs/storage/compaction-tiny-files.md)
- [A bad sector in an unfinished file stops the node](bugs/storage/damaged-output-stops-node.md)
- [Writes grew a row beyond what a read accepts](bugs/storage/grown-row-unreadable.md)
- [A background thread suspends a shard through the index cache's lock](bugs/storage/index-cache-lock-suspends-loops.md)
- [One SELECT behind many range tombstones stopped every replica](bugs/storage/range-tombstone-read.md)
- [Range deletes made a partition unreadable](bugs/storage/range-tombstones-unreadable.md)
- [After two changes of the shard count, a node refused writes indefinitely](bugs/storage/resharded-layers-never-merge.md)
- [A start with another `shards` failed on a leftover file](bugs/storage/resharding-leftover-file.md)
- [Root indexes with keys just under 512 bytes exhausted the heap](bugs/storage/root-indexes-exhaust-heap.md)
- [A scan could keep more of a flushed memtable than it had reserved](bugs/storage/scan-retains-unreserved-memory.md)
- [Two sizes of blocks were used unchecked](bugs/storage/unchecked-block-sizes.md)

## bugs/tools

- [The audit reported purged tombstones as lost rows](bugs/tools/audit-false-disk-warning.md)
- [The audit imported a write without its expired cells](bugs/tools/audit-imports-partial-write.md)
- [The audit read no block of a range with one copy](bugs/tools/audit-skips-single-copy.md)
- [The audit judged expiry by an unchecked clock](bugs/tools/audit-wrong-clock.md)
- [Rows of a finished import returned after `TRUNCATE`](bugs/tools/copy-duplicate-after-truncate.md)
- [A script of COPY statements failed when its `--host` stopped](bugs/tools/copy-fails-on-control-node-stop.md)
- [COPY TO wrote another character than the stored one](bugs/tools/copy-lossy-encoding.md)
- [COPY FROM stored malformed text as another value](bugs/tools/copy-malformed-uuid.md)
- [`COPY FROM` multiplied a static counter](bugs/tools/copy-multiplies-static-counter.md)
- [COPY FROM wrote 127 rows behind an invalid one](bugs/tools/copy-past-invalid-row.md)
- [An import failed when a node went silent](bugs/tools/copy-retry-outlives-grace.md)
- [A retried line of COPY FROM overwrote a later line](bugs/tools/copy-retry-reorders-rows.md)
- [COPY FROM failed after a column's type changed in the same shell](bugs/tools/copy-stale-prepared-statement.md)
- [COPY took its columns from an outdated schema](bugs/tools/copy-stale-schema.md)
- [COPY TO failed when one node of three died](bugs/tools/copy-to-aborts-on-node-loss.md)
- [`COPY TO` disabled an access control list](bugs/tools/copy-to-clears-acl-mask.md)
- [COPY TO dropped a file's access control list](bugs/tools/copy-to-drops-acl.md)
- [COPY TO changed a file's owner, and mishandled descriptors above 2](bugs/tools/copy-to-owner-and-descriptor.md)
- [COPY TO replaced a symbolic link](bugs/tools/copy-to-symlink.md)
- [The inference of the CSV dialect changed text](bugs/tools/csv-dialect-guesses.md)
- [COPY changed values that the driver's Java types cannot hold](bugs/tools/csv-value-changes.md)
- [DSBulk's hexadecimal blobs were decoded as Base64](bugs/tools/dsbulk-hex-blob.md)
- [The migration guide made a row permanent whose INSERT had expired](bugs/tools/migration-guide-expired-insert.md)
- [The migration guide left rows that the source had expired or deleted](bugs/tools/migration-guide-row-markers.md)
- [Three outputs of commands were misleading](bugs/tools/misleading-command-output.md)
- [The audit reported live rows as lost after a grace period was raised](bugs/tools/raised-grace-false-audit-warning.md)
- [A refused `decommission` of several nodes removed some of them](bugs/tools/refused-decommission-removes-node.md)
- [`rolling-restart` ended QUORUM in three ways, and two runs could not be resumed](bugs/tools/rolling-restart-ends-quorum.md)
- [A comment swallowed the rest of a script with CR line ends](bugs/tools/script-line-ends.md)
- [The shell failed on the TTLs of a collection](bugs/tools/shell-collection-ttl.md)
- [The shell stored U+FFFD in place of text](bugs/tools/shell-input-encoding.md)
- [The interactive shell looped after a failed `COPY FROM`](bugs/tools/shell-loops-after-failed-copy.md)
- [The shell continued a script in another cluster](bugs/tools/shell-reconnects-to-other-cluster.md)
- [The shell printed values under the names of other columns](bugs/tools/shell-stale-headers.md)
- [Commands exited with 0 when their output was lost](bugs/tools/shell-write-error.md)
- [A line that `SKIPROWS` skipped selected the dialect](bugs/tools/skipped-line-selects-dialect.md)
- [The status misreported catch-ups, moves, sizes and slow requests](bugs/tools/status-misleads.md)
- [`COPY FROM` refused a user-defined type named `empty`](bugs/tools/type-named-empty.md)
- [`verify` reported differences when ranges moved during it](bugs/tools/verify-false-differences-during-move.md)
- [`tutti verify` reported a dropped column as a difference](bugs/tools/verify-reports-dropped-column.md)
