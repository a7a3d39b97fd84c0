# The cost of a statement outside its replicas

## Problem

With data ten times memory an operation cost 82 to 92 µs of server CPU and 6 KB of allocation. The guess was that the path from the client's socket to
`DataService`, and the transport, had a large part of both, since admission by cost had never been timed.

## Changes

`RequestPathBenchmark`, with the launcher's flags, allocates 1,600 bytes for a read of one row, where it allocated 1,904.
A thread's socket reads and writes reuse one direct buffer each.
