# The event loop and the transport

## Problem

A probe showed that one unbatched message costs about 9 µs of CPU and a batched one about 1 µs, whatever the Netty
transport. A client operation needs 3.5 messages, so batching decides the throughput. But a timer that waits for a
batch adds its delay to each of an idle request's four hops.

## Choice

The loop drives Netty by hand (`ManualIoEventLoop`), so that an iteration has fixed phases: poll, tasks, after-batch
tasks such as starting a log sync, and last one write per socket. There is no batching timer. An idle loop sends at
once; a busy loop's iterations get longer, and its batches with them. Netty's stock loop was not used because it logs a
task's exception and carries on, where Tutti must stop.

One checksum and one header cover a whole batch. Both directions share a connection, so replies carry the TCP
acknowledgements. A receiver that has nothing to send answers data with a heartbeat. A ping from the sender was
rejected: it would queue behind a 64 MiB message and time out on a slow link that is working.

## Where the time goes

Three nodes with two cores and one shard each, the `zolt` mix at saturation (about 180,000 operations/s), on a shared
32-vCPU virtual machine. One node, from `perf` and `top`:

| | |
|---|---|
| iterations | 2,150 a second |
| sends and receives | 11,000 and 9,600 a second, about five of each per iteration |
| log writes | 600 a second |
| the shard's thread | 98% of a core: 54% compiled Java, 43% kernel |
| the log's thread | 10% of a core |

On loopback a send also runs the receiver's TCP code and wakes its thread. No symbol of the transport or of Netty was
above 0.5%, so copying between arrays and direct buffers was left alone.

## Failed: sending from a second thread

The second core was 90% idle, and I expected a third more throughput from moving the sends there. A helper thread per
shard wrote to a duplicate of the socket's descriptor whenever an iteration had two or more sockets to write, and
returned partial writes to Netty in order. Commit 047fee5 has it; 9d87975 removes it.

| three 5-second windows of one run each | send thread | sends on the loop |
|---|---|---|
| saturation, thousand operations/s | 157, 146, 165 | 192, 179, 189 |
| CPU per operation there, µs | 24.8, 27.1, 23.1 | 18.2, 20.5, 18.0 |
| median read at 150,000/s, ms | 6.5, 6.4, 6.7 | 3.1, 3.4, 3.9 |

It lost in every window, so it was not repeated. The cause was not established. The likely one is that waking an idle
virtual CPU is itself most of a send's cost here, so the hand-off paid that again and added a wait to every hop. It may
be worth another trial on bare metal.

## Memory for slow clients

The first version stopped reading a client above 1 MiB of unsent output and closed it at 128 MiB. A review of the worst
case found two holes. Reads that the local replica answers at once could append hundreds of 4 MiB pages before the
first flush, and a few dozen stalled clients together could exhaust direct memory, which stops the node. Output now
goes to the socket every 256 KiB, and the limit per connection falls as the shared buffers fill.

## Bugs

- A disconnect listener that added another listener threw `ConcurrentModificationException`, when a node started while
  a peer was down. The simulator found it in its own transport, and the real one had the same loop.
- The admin API's first version sent `{}` for every record: turning off Jackson's getter detection also hides record
  accessors. The first `tutti cluster start` found it.
