# Options rejected before the first line of code

These were settled while the design was drawn up. "Model" is a randomized model of the convergence rules for one cell on
three replicas (200,000 runs without a violation; with any one of its six rules removed, a violation within 1,000 runs).
"Review" is a counterexample found by reading.

| Option | Why it lost | Evidence |
|---|---|---|
| A client protocol of Tutti's own | No driver, shell, load generator or reference server would exist for it | Judgement |
| Sloppy quorums, as in Dynamo | A read's and a write's nodes can be disjoint, so QUORUM would promise nothing | Review |
| Ownership by gossip | A coordinator with a stale ring can write to a set that the new replicas never read | Cassandra's CEP-21 |
| RocksDB through JNI | A point read cost 8–14 µs against 3–4 µs for a plain Java file, a 20-row slice 37 µs, and merges on hot keys gave reads an 8 ms p99.9. It also offers Java no custom merge, purge rule or stamp index | Probe, 16M entries |
| Merkle trees over all data | Cassandra 5 streamed 638 MB to repair 3.7 MB, and live p99 rose from 23 to 708 ms | Measured |
| Live trees over current state, as in Riak | Every blind write would need the old value | Riak's TicTac documents |
| Per-origin sequence numbers (CEP-45, DottedDB) | They need a retained log and gap tracking per coordinator; per-second sums give the same free healthy case | Judgement, not built |
| A scan window closed at the seal | An atom overwritten after the seal escapes the window, and the watermark passes a write that a replica lacks | Model |
| Scanning the window in every round | Writes between the two scans make about half the ranges differ, at an estimated 7% of two cores | Review |
| Accepting backdated writes and reissuing the tombstone over them | It converged in the model, but deletes could still return, and it missed expired cells, ingested files, crashes and changed grace periods | Model, review |
| A restarted node serves after checking a majority | The peer it reaches may never have seen the lost write's position | Review |
| Sealing by the hybrid clock | One clock a year ahead would drag the watermark forward and purge live TTL data everywhere | Review |
| G1, Parallel, Serial or Shenandoah | With 1% of allocations replacing live objects, their p99 delay was 7–71 ms; ZGC's was 1.1–1.7 ms | Probe, 1 GiB heap |
