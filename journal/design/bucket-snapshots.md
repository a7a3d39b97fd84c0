# Snapshots in a bucket

## Problem

A [snapshot](snapshots.md) needed one file system that all 150 nodes mount, and a command that somebody runs. A bucket has no hard links, no
rename and no lock, and those gave a directory its sharing, its commit and its exclusion. Capture and restore are unchanged.

## Deleting shared files

The first design of snapshots avoided a shared store, because its collector races with running snapshots. Here there is no other way to share.

| Option | For | Against |
|---|---|---|
| Copy each shared object on the server | Every snapshot stands alone | 288 snapshots a day would store 288 times the data |
| Objects named by content, and mark and sweep under a lease | The usual design | A collector that is paused between its mark and its delete removes a file that a later snapshot has begun to share. Each sweep reads every manifest |
| The same, sparing young objects | Simple | Safety depends on clocks and on the longest pause |
| **Names that start with the attempt's number, and one index with conditional writes** | Garbage stays garbage, so no timing matters. A sweep reads one inventory | A file that leaves a snapshot and returns later is uploaded again |

An attempt may share only what the latest snapshot's inventory lists, and what failed attempts have uploaded since. It commits by a conditional write of the index,
which fails if another attempt has begun. So the kept snapshots that need an object are consecutive, from the first one at or above its number. A sweep lists the numbers
between two kept snapshots, and deletes what the later one does not need. The lease only keeps two attempts from wasting each other's work.

`BucketRepositoryTest` fails any request before or after its effect, runs whole other attempts in the middle of any request, and checks every kept snapshot after each.

A node that is down keeps its entry in the inventory. Otherwise each outage would upload its share twice: from the other replicas, and from itself on its return. The first upload remains.
Avoiding it needs a snapshot that adds another replica's recent writes to the absent node's old files, which was not built.

## Other decisions

| Question | Chosen | Instead of |
|---|---|---|
| Are shared files read back? | By the command, always. By the schedule, if the entity tag has changed, and once a week at a time that the name's hash selects | Always: 15 TB every four minutes is 62 GB/s |
| What does a repeated command do? | It captures anew and shares the uploads | Continuing: nobody names the snapshot, so tonight's job would complete last night's and report success |
| Who coordinates the schedule? | Whichever node first gets the lease | An elected node, which may lack the setting or the credentials |
| How does it reach the nodes? | The internode port | The admin port: nodes have only the hash of its password |
| What expires? | All but a count of snapshots and of days | An age: one wrong clock, or a long outage of the backups, would expire all but the newest |
| May a prefix change its cluster? | No | Yes: the empty cluster that is about to be restored would displace the snapshots that it needs |
| How is a large file stored? | One object, by multipart upload in chunks of 8 MiB | An object per chunk, which multiplies the requests of each later check by up to 32 |
| How is it paced? | Disk reads are ordinary slices. Requests wait for their turn and pay their processor time | Ordinary slices for both: a slow server would count as a busy disk and hold a slot, and so stall compaction and repair |
| Which HTTP client? | The JDK's `HttpURLConnection` | Netty's, of another version than the node's, or Apache's. The SDK still adds 9.4 MB |

## Measurements

Three nodes, SeaweedFS and a proxy shared three cores of a busy machine. The data was 12,000 values of 32 kB, one client kept writing, and the schedule's interval was 15 s.

| Run | Result |
|---|---|
| The first snapshot, during the load | 908 MiB in 21 s, for 366 MiB of values: recent files span all ranges, so each replica uploads them |
| The next one, after compaction | 377 MiB in 9.6 s |
| Each later one | 5 to 8 MiB of 406 MiB in 4.3 to 5.5 s, of which the capture is about 4 s |
| The bucket with three kept snapshots | 438 MB, for 425 MB in each |
| The command at 60 MB/s, killed after 10 s and repeated | It waited 20 s, and uploaded 235 of 406 MiB |
| The server hung for 100 s | Clients saw no error, `tutti status` warned, and a snapshot was complete 5 s after its return |
| The coordinator paused for 70 s during a capture | Another node began after 37 s and uploaded the paused node's share, 117 MiB. The paused one failed its attempt when it woke, and its next share was 8 MiB |
| All nodes killed, and the latest snapshot restored into four | All 27,573 writes acknowledged before its start, every value intact, and `tutti verify` passed |

A truncated XML response made the SDK fail without a retry, so the client now retries every `SdkClientException`.
The effect of an upload on request latency was not measured, and no run used AWS itself.
