# A paused rack blocked the messages between the other replicas

**Found by** a model-run test on real nodes.

**How it showed.** Six nodes had heaps of 1 GiB. The four nodes of one rack shared 500 Mbit/s, and were paused while they sent writes of 15 MiB.
The two other nodes served writes of 100 bytes and of 2 MiB. The small writes then got `WriteTimeout` and `Unavailable` at QUORUM.

**Cause.** The rack's incomplete frames held all of `PEER_INPUT` until the failure timeout of 5 s. The next frame above 1 MiB between the two healthy nodes waited
for that memory. Its socket was not read, so the small messages behind it waited too.

**Fix.** A frame that receives nothing for 50 ms while others wait releases its reservation, and its buffer shrinks to the received bytes. It reserves again when more arrives.

| Build | Pauses in which small writes failed |
|---|---|
| 052ba24f, which reserves nothing | 0 of 4 |
| With `PEER_INPUT` | 5 of 7 |
| With the fix | 0 of 5 |

**Cost.** The received bytes of a stalled frame are outside the budget until it reserves again or its connection is closed.

**Rejected,** without trying them.

| Option | Reason |
|---|---|
| Close the stalled connection | A garbage collection or a retransmission would fail every request on it |
| Force the reservation after a short wait | It bounds nothing while many peers send |
| A second connection for large frames | It reorders messages, and needs a new protocol version |

**Test.** `InternodeNetworkTest.passesMemoryOfStalledFrameToWaitingConnection`. The simulator has no frames.
