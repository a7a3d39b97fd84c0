# Data ten times memory, with a disk for each node

## The question

[On one machine](ten-times-memory.md), three nodes share a disk that saturates near 95,000 reads/s. That hides their saturation rate, and their shards poll while they wait,
which hides the CPU time per operation. The only run of Cassandra lost 41% of its time to the hypervisor, and commit 052ba24f never had the same rows.

With a disk for each node, what are the saturation rate, the CPU time per operation and the disk reads per QUORUM read of the three systems?
The goals are 8 times Cassandra's rate unless the disk is the limit, 60 µs, and 55% of the disk reads of 052ba24f.

It takes three server machines of four processors, and two generators. The three data sets do not fit on one disk of 32 GiB, so 052ba24f needs three more servers.
