# A client that stopped within a request made other clients' writes fail

**Found by** a model-run test of limits and access, on real nodes.

**How it showed.** Beside one silent connection with half of a 15 MiB request, 24 of 24 large writes got `Overloaded`.

**Cause.** An incomplete frame reserves request memory, and after login no timer covered input.

**Fix.** `UploadTimeout` closes a connection whose incomplete request grows by less than 16 KiB within `client.stall_timeout`. A 2 s
timeout under memory pressure was rejected: a client's collection pause would disconnect it.

**Cost.** Other large writes can still be refused until the timeout, 30 s by default.

**Tests.** `ClientListenerTest.disconnectsAClientThatStallsWithinARequest`.
