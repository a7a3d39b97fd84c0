# Errors that earlier runs left unexplained

A model-run test repeated these on one machine, with three nodes and the Java driver, at commit 5bb167a0.

| Finding | Repeat | Outcome |
|---|---|---|
| About 8,700 driver timeouts on the majority side of a partition that also cut the client off from a rack ([run 12](independent-check.md)) | All packets of one rack dropped for 45 s, at 1,000 requests a second; once with the driver's contact point in that rack | **Not reproduced.** The driver had 18 and 10 timeouts. Clients connected only to the other two nodes had no error in 13,716 QUORUM requests, and none took over 50 ms |
| Sixty `Overloaded` as a rack returned ([at scale](../measurements/fleet-scale.md)) | One rack killed and started nine times, at 1,500 requests a second | **Not reproduced.** The only errors were 11 requests in flight at a killed node |
| The warm-up's scratch cluster logged errors with stack traces | The nine warm-ups of that run, and six of joiners on two processors | **Closed.** No node logged a warning or an error |
| One failure from a healed rack; generators that stalled at 1,000 nodes | None | **Open.** Both need many machines |

The first result suggests that the timeouts were requests that the driver still sent to the lost rack, which no server can answer. Why that run had so many more is unknown.
