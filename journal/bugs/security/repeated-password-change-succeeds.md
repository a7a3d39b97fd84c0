# A repeated password change succeeded while a node accepted the old password

**Found by** a model-run tester, also on e44a114f. Beside a node that was cut off, `ALTER ROLE ... WITH PASSWORD` timed out, and its repetition succeeded. The old password then worked on that node for about 10 s.

**Cause.** The repetition reuses the stored hash, so it changes nothing. Its `ChangeScope` was therefore empty, and it did not wait for the first attempt's pending change.

**Fix.** Every statement that sets a role's credentials has the path of that role's rights.

**Cost.** While a revocation of the role is unconfirmed, setting its unchanged password or `LOGIN = true` times out too.

**Test.** `UnresponsiveMemberTest.reportsNoSuccessOfRepeatedPasswordChangeUntilMemberReturns`.
