# Equal increments of Python clients with different clocks time out

**Open.** **Found by** a model-run test of the [detection of repeated statements](../../design/repeated-statements.md).

**Symptom.** Four Python processes incremented one counter, and the clocks of two were 1.5 s behind. On a healthy cluster, 12 of 29,500 and 112 of 101,500 increments got `WriteTimeout`. No total was wrong.

**Cause.** Two clients read the same microsecond 1.5 s apart, and send no `CLIENT_ID`. The later request is byte for byte what a retry after 1.5 s would be.

**Why it is open.** Each rule that was considered lets a retry through, and a silent second increment is worse than an unknown outcome. None was built.

| Take the requests for independent if | The retry that it would apply |
|---|---|
| The first succeeded, and its connection is open | One after a timeout or a break that only the client has noticed. `appliesNoRepetitionAfterTimeoutOfClient` sends the same requests as this bug's test |
| They come from different addresses | One from a client that has several addresses, or uses proxies |
| The first connection has carried later requests | A speculative execution, or one whose connection broke after those were sent |

The reuse of the first request's stream id would show that the client has finished with it. The Python driver cycles through hundreds of ids per connection, so that evidence would often come too late.

**Test.** `RepeatedStatementTest.appliesEqualIncrementOfClientWhoseClockLags`, which is expected to fail.
