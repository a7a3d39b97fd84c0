# `recover-metadata` could make a full node the only acceptor

**Found by** a model-run reading of the metadata code, and reproduced in simulation.

**Symptom.** With two live nodes, the forced epoch could name the one with a full disk as its only acceptor, which can decide nothing. On that node, the command never ended.

**Cause.** The choice followed node ids, and a forced epoch was offered to peers before it was stored.

**Fix.** The node that runs the command first rewrites its metadata, and refuses if it cannot. It is preferred as the only acceptor.

**Cost.** One write.

**Test.** `AcceptorDiskTest.selectsNoFullNodeAsOnlyAcceptorOfRecovery`.
