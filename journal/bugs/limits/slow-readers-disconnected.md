# Clients that read slowly but steadily were disconnected

**Found by** a model-run tester, beside [a hang](stalled-sockets-hang-shard.md). On a heap of 1 GiB, 200 connections each kept 300 reads of 20 kB in flight, and read 2 MB/s.
One run had 824 disconnects. e44a114f had none.

**Causes.**

- Each connection could queue `client.max_output_size` and the responses of its running requests. That exceeded 70% of the [smaller budget](native-memory-exceeds-limit.md), where the only reaction was to close sockets.
- The `AdmissionGate` started newly read requests of a connection that was not writable.
- Progress meant that the kernel accepted output. A full socket does so only in steps of over 1 MB, so a slow reader seemed to read nothing.

**Fix.** Above 25% of the budget, a connection with unsent output is [throttled](../../../docs/internals/memory.md#clients-that-read-slowly), and its further responses wait on the heap in `DeferredOutput`.
The gate checks writability for every request. `TCP_INFO` tells whether the kernel has sent data. The rule that closed a socket after 2 s without progress above 40% of the budget is gone.

That load then had no disconnect, nor had 100 connections with four reads of 3 MB each on a heap of 4 GiB. A harder one, with 600 connections at 500 kB/s, shaped the rest. Each row is one run on a busy machine.

| Step | Disconnects |
|---|---|
| Throttling, `DeferredOutput` and `TCP_INFO` | 32 |
| And the check at the gate | 1,584 |
| And writes after 32 KiB instead of 256 KiB, while the loop has a stalled socket | 24. A log showed that all came from the rule for 40%, in samples with about 20 of the 192 MiB in live buffers |

Raising the budget again would undo the bound on the memory outside the heap. Throttling alone cannot stop the responses of requests that already run. Neither was built.

**Cost.** Each request checks one future at the gate. While a loop has a stalled socket, it writes in smaller steps, and reads the allocator's metrics for large writes. Deferred output is copied once more. None of that was timed.
A throttled connection's requests wait at the gate, and can get `Overloaded` there.

**What remains.** If the responses of running requests fill both the heap's allowance and 70% of the buffers, sockets are still closed, since nothing else bounds the memory. Without epoll, progress is still seen in the kernel's steps.

**Tests.** In `ClientListenerTest`, `slowsAClientWhoseRequestsOutpaceItsReadsWithinTheSocketBuffers`, `sendsLargeResponsesInOrderAndBeforeClosingWhileSocketBuffersAreShort` and `keepsAClientThatReadsOnlyFromTheKernelsBuffer`.
The check at the gate and the smaller writes have no test.
