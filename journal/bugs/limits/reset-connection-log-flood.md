# Each reset connection logged a warning

**Found by** a model-run test of limits and access, on real nodes.

**How it showed.** 3,000 connections that were reset at once wrote 1,949 warnings.

**Cause.** An accepted channel had no handler until it had moved to its shard, so Netty logged the reset.

**Fix.** `ClientListener` installs a handler that closes the channel meanwhile.

**Cost.** None.

**Tests.** `ClientListenerTest.logsNothingForResetConnections`.
