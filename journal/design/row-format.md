# One canonical row format, with tombstones as rows

**Problem.** The budget is about 12 µs of CPU per client operation over three nodes. A 20-row slice as objects is about
80 cells; decoding and re-encoding them on two replicas and the coordinator would use most of that budget.

**Options.**

| Option | Assessment |
|---|---|
| An object per cell, as in Cassandra | Not built: about 250 allocations per slice and replica, and a digest has to walk them again |
| One map entry per atom | The simplest merge, but every cell repeats its row key and both 8-byte times: about 45 bytes of overhead per cell |
| One entry per row, atoms inside, times shared between neighbours | Chosen: 16 bytes of times per row that one write set, and 3 bytes per cell |

**Canonical form.** A body omits the times wherever they equal the previous atom's and never holds an atom that the same
row shadows. Equal content then has equal bytes, so a quorum read compares one XXH3 hash. The merge laws are property
tests on the bytes, against a model that knows only "supersedes".

**Expired cells are never rewritten as tombstones.** Cassandra's conversion makes the merge depend on when it ran
(CASSANDRA-14592). Here an expired cell stays as it is until it is purged.

**Range tombstones are rows** whose keys sort before the partition's regular rows, so storage, repair and hints handle
one kind of entry. Open and close markers between the rows would let a read skip the tombstones outside its slice, but
every merge, seek and reversed read would need to carry an open marker. The price of the choice is that a read examines
all of its partition's range tombstones. It was accepted because purging follows repair within the grace period, and
Zolt's workload has none.

**On-heap arrays instead of off-heap memory.** ZGC does not scan a `byte[]`, arrays need no lifetime management, and an
immutable array can be shared by the log, the memtable, a hint and a response.
