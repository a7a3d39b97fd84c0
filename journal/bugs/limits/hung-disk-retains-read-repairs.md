# A replica whose disk hung retained read repairs and transfer sessions without a bound

**Found by** the first run of `SustainedFaultHeapTest`, which a model wrote. It was not shown on real processes.

**How it showed.** With the disks of two replicas hung, 25 statements a second added 5.9 MB to the reachable heap in 30 s. With one hung disk they added under 0.1 MB,
because the other replicas agreed and no read needed a repair.

**Cause.** A read repair ends when its rows are durable, so on a hung disk it never ends. Each further read of the partition attached its request to that repair,
and each other partition added a repair with its rows, up to 1,024. A transfer's source forgot an expired session at once, although its slice still ran and held
the scanner and the page. So the limit of 32 sessions did not count them.

**Fix.** A replica whose disk hangs refuses read repairs. A closed session counts toward the limit until its slice has ended.

**What failed.** Refusing only to join a repair that had run for the transfer timeout left 2.4 MB: the repairs of other partitions, with their rows.

**Cost.** One comparison per read repair. A read that needs such a replica fails at once instead of timing out.

**Test.** `SustainedFaultHeapTest`, the fault "hung disks of a quorum". It walks the objects that the simulated processes can reach, after 10 s and after 40 s of a fault,
and names the fields that have grown. It notices about 500 bytes per statement; slower growth passes.
