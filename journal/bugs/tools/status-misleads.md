# The status misreported catch-ups, moves, sizes and slow requests

**Found by** model-run tests of e44a114f, in a browser and with `tutti status`. No data was affected.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Green for seconds after a paused rack resumed | The node reports a catch-up only after it has reached a peer and renewed its closed timestamp | The reporting node records who was down, and its own pauses. Such a node is catching up until its watermark passes that time | `namesReturnedNodeUntilItsWatermarkPassesItsAbsence` |
| After two racks restarted, the third was "catching up" too | It also lags behind all its peers | A node that has run since before restarts in two other racks is not listed | `omitsCatchUpOfRackThatOutlastedTwoOthers` |
| "Stalled" during the copy of a large file, or a scan of deleted rows | Only the end of a pull counted as progress | Each page, compared slice and part of a file counts | `reportsNoStallDuringOneLongPull` |
| "2.6 min" for a move that took 2 s | The rate included the start and the small first pulls | It is measured from the first completion, for at least 5 s | None |
| A move's progress fell to 0 when its joiner was killed | Only the joiner knew it | The reporting node keeps the last report | `keepsProgressOfReceiverThatGoesDown` |
| 2.3 GiB for 20 MB after changes of the shard count | Each link to a file counted in full | A shard counts its share of the file's ranges, also for tombstones | `countsLinkedFileOnceInTheStatistics` |
| The worst slow request was missing, and no cause was shown | Every list kept the latest | Every list also keeps the slowest of five minutes. The page has a column for the cause | `SlowRequestsTest` |
| `admin` was not among the busiest roles | Only a restricted session named its role | The administrator's does too | None; checked on real nodes |
| Rows of the page moved under a tap, and lost the focus | They were sorted by p99, and replaced every 2 s | They are sorted by state and address, and updated in place | `keepsRowsAndFocusWhileLatenciesChange` |

**Rejected.** A lower threshold for "Repair is behind": an idle cluster lags by 10 s, so it would leave no slack.
Listing the third rack once it receives rows: on real nodes it did so as soon as the load resumed, because of the writes in flight.

**Cost.** The control loop reads the members' liveness once per second. A cluster stays `DEGRADED` a few seconds longer after a return.

**What remains.** A joiner that restarts counts its remaining ranges from 0. A node that has served no status since the move began has no last report.
