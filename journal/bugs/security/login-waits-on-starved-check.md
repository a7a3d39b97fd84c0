# One address's wrong passwords kept a role out from every address

**Found by** a model-run test of [the order of password checks](strangers-fail-logins.md).

**Symptom.** A client that had sent wrong passwords sent the right one while others kept guessing. Logins of that role from a clean address then timed out for over 40 s.

**Cause.** Logins with one password share a check, which kept the low priority of its first client.

**Fix.** A queued check passes to a further client that waits for it, if it then runs sooner.

**Cost.** One pass over at most 32 queued checks per login.

**Test.** `HashQueueTest.runsSharedCheckAtRankOfItsBestClient` and `PasswordAuthenticatorTest.promotesSharedCheckForClientWithoutMismatches`.
