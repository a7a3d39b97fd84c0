# A loop on a processor that others take

## Problem

A loss of a fifth of the processor time made the cluster refuse up to a third of its load.

## The thread count

`ThreadCountPolicy` divided a thread's work by the elapsed time. A thread that gets 80% of that time can never reach the 80% or 85% at which it counts as full.
So such a node added a thread only once its iterations took over 1 ms, and removed one whenever the work fitted in 85% of a time that it did not have.
The policy now divides by the time that the thread was given. Two cases of `ThreadCountPolicyTest` show both errors.

## The loop's own cost

Reading the thread's CPU time is a system call, which took 2.3% of a node with data in memory. Iterations now share one reading per millisecond, and an iteration of over 1 ms still gets its own.
The loops are held in an array, whose iterators had been 0.8% of the allocation. These shares are from profiles, and the gains were not timed.
