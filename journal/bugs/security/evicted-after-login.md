# A connection got READY and was then closed

**Found by** a model-run test of [connection limits](strangers-fail-logins.md).

**Symptom.** At the limit of open files, up to 140 of 1,000 concurrent connections were closed after their login had succeeded.

**Cause.** An evicted connection closes on its own loop, which first answered its pending `STARTUP`.

**Fix.** A connection whose login completes checks that it is still admitted, and otherwise closes without the response.

**Cost.** None.

**Tests.** `ClientListenerTest.evictsNoConnectionThatGotItsLoginResponse`. `OpenFileLimitTest` had lost its check of a refusal, and has it again.
