# A loop on a processor that others take

## Problem

A loss of a fifth of the processor time made the cluster refuse up to a third of its load.

## The thread count

`ThreadCountPolicy` divided a thread's work by the elapsed time. A thread that gets 80% of that time can never reach the 80% or 85% at which it counts as full.
So such a node added a thread only once its iterations took over 1 ms, and removed one whenever the work fitted in 85% of a time that it did not have.
The policy now divides by the time that the thread was given. Two cases of `ThreadCountPolicyTest` show both errors.

## Polling beside a competitor

Three nodes of four processors served 35,000 operations/s with uniform keys and data ten times memory, on a machine that other work shared. The build was of the time of 8a94fbed, patched to turn polling
on and off every 4 s. A real-time program on each of their processors took 1 ms at random intervals, and changed its share every 8 s. It is one run, and a cell is the median of 18 windows of 1 s.

| Competitor's share | Polling | Read p50; p99, ms | Write p99, ms | CPU per operation, µs | Mean steal, % |
|---|---|---|---|---|---|
| None | Off | 0.66; 2.1 | 4.4 | 151 | 0.36 |
| None | On | 0.51; 1.8 | 3.4 | 191 | 0.24 |
| 10% | Off | 0.78; 3.5 | 5.0 | 137 | 0.38 |
| 10% | On | 0.56; 2.9 | 4.1 | 176 | 0.21 |
| 20% | Off | 1.23; 4.5 | 5.9 | 133 | 0.31 |
| 20% | On | 0.94; 4.1 | 5.6 | 167 | 0.36 |

No request failed. Polling is a fifth of the CPU time at this rate, so small batches explain most of the distance to the cost at saturation. It lowered the latency beside each competitor, and did not raise the steal.
It stays. The host was not contended in this run, so it does not show what polling provokes on one that is. The former policy for the thread count was not run beside it, and neither was a load near saturation.

## The loop's own cost

Reading the thread's CPU time is a system call, which took 2.3% of a node with data in memory. Iterations now share one reading per millisecond, and an iteration of over 1 ms still gets its own.
The loops are held in an array, whose iterators had been 0.8% of the allocation. These shares are from profiles, and the gains were not timed.
