# A restore waited 30 minutes for a silent node

**Found by** a model-run test of snapshots, on real processes.

**Symptom.** With one of three nodes stopped by SIGSTOP, the command waited for 1,800 s without a message.

**Cause.** The only failure detection was the timeout of a call, which must allow for a partition of gigabytes. Two calls had no
timeout.

**Fix.** During any call of either command, the node is probed every 5 s, and the call ends when a probe gets no answer in 15 s.
Streams then skip the nodes whose last call failed. The same case now ends after 20 s.

**Cost.** One small request per call and 5 s.

**Test.** `NodeClientsTest`.
