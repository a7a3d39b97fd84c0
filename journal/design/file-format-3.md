# Packed rows, compact indexes and zstd

**Problem.** With data ten times memory, the indexes and filters took 15 to 26 MB per GB, and an aged `zolt` row took 44 bytes.
A node of 300 GB needed up to 7.8 GB for its indexes, and loaded them one disk read at a time as requests met them.
The targets were 8 MB per GB and 35 bytes, without making a read slower.
