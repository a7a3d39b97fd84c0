# A role without rights kept the administrator from shutting it out

**Found by** a model-run tester, in two ways.

| The role repeated a change of its own password | Result | Cause |
|---|---|---|
| Twice a second, from a clock 1.8 s ahead | `DROP ROLE`, `LOGIN = false` and a new password got `Invalid`, 30 of 30 times | The role's statement counted as a later change, which the administrator's could undo |
| With 140 statements in flight | The administrator could create no role and set no password | All statements' hashes had one rank in the queue of 128 |

**Fix.** A role's statement about itself is recorded under a path that only its own statements check. Hashes are ranked by the role that asks.

**Cost.** A superuser's delayed change of a role's password can undo that role's later change of it. Those are two clients, whose order was never exact.

**Tests.** `RoleIsolationTest.shutsOutRoleThatChangesItsOwnPassword` and `refusesLateChangeOfOwnPassword`, and `CredentialsTest.hashesAPasswordWhileAnotherRoleFillsTheQueue`.
