# Java 3 requests and Python batches were retried without end

Found by a model-run test of CQL. After a bind variable's type changed, one request of the Java driver 3.11 got `Unprepared` 98,000 times
in a minute, and a Python batch looped until its timeout.

## Cause

The server relied on the drivers' id mismatch error. Java 3 has none, and Python skips it for batches. Only Node.js had a limit of 32
retries, which requests in flight after a restart could reach without any change of type.

## Fix

A node that knows the old id answers these drivers `Invalid` at once. Otherwise any client gets it once the id has come back after 32
`PREPARE`s and 2 s without one yielding it, so the first request per connection loops for that long. A schema change resets the count.
A connection's reported ids now reserve request memory, and expire within a minute.

Python still cannot use a statement across `ALTER TYPE ADD`, nor any driver but gocql across another type: they never update a
statement's variables, so the only alternative to an error is a wrong value. Protocol v4 has no message that replaces them, and the `prepare` of Java 4 answers from
the driver's own cache without asking a node. No server can remove either limit, so [the manual](../../../docs/develop/schema-changes.md#prepared-statements) states them.

## Test

`DriverSchemaChangeTest`: `refusesAChangedTypeWithoutARetry`, `endsFutileRetriesAtARestartedNode`, `reportsNoChange...` and `reservesMemory...`.
