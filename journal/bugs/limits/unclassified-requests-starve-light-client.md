# Connections that began expensive reads starved light clients and new drivers

**Found by** a model-run test on real processes.

**How it showed.** One shard served a light client, and 1,500 connections that each kept a `count(*)` of 50 ms in flight. If those had made point reads before, the light client got `Overloaded` for over 90% of its requests,
for the whole 40 s. If they were new, 11 of 11 new drivers could not connect.

**Cause.** A connection's class changed only when one of its statements had run. Only about 10 counts started per second, so nearly all those connections stayed in the class of light clients or of control connections.

**Fix.** A waiting connection is classed by its next request too. `RequestShape` hashes the undecoded request, and `ShapeCosts` keeps the shard's recent cost of each expensive shape.
[The design](../../design/admission-by-cost.md#statements-that-a-connection-has-not-run) has the options.

| Case | Before | After |
|---|---|---|
| Established connections: errors of the light client | 231 | 0 |
| New connections: drivers that failed | 11 of 11 | 0 of 27 |

**Cost.** Each statement hashes 10 bytes of its id, or up to 256 bytes of its text, and looks up two arrays. The time was not measured. A statement's context has one more `int`, a connection 256 bytes more, and a shard 13 KiB.
A compressed request of up to 4 KiB is decompressed before its admission, so also if it is then refused.

**Tests.** `OverloadTest.servesLightClientBesideConnectionsThatBeginExpensiveReads`, `RequestShapeTest`.

## What remains

- Until the first result of an unknown statement arrives, all of its requests may start. With remote replicas that was 1,400 counts in the simulator. At 400 ns per received byte, and not the test's 80, their results delayed a light client by 3 s, without an error.
- A statement that was cheap on a connection is classed by that connection's history, even if its next values are expensive.
- So is a connection that pipelines two cheap requests behind each expensive one.
- Texts that differ in a comment, or requests that are compressed and over 4 KiB, have no useful shape.
