# A burst of TRUNCATE stopped the requests to other keyspaces

**Found by** a model-run tester. After 1,000 concurrent `TRUNCATE` on each of three nodes, no request succeeded for 3 s, and others failed for 35 s. So did 500 concurrent `ALTER TABLE` with 500 columns each.

**Cause.** Nothing limited the concurrent schema statements, and their work on the control loop was more than linear. Each check of an intent's owner visited all intents, and searched the list for each.
Each statement compared all of its properties with all records. The loop then missed the metadata lease.

**Fix.** `StatementQueue` runs 16 statements of each role at once on a node. A check of an owner schedules only its own next check, and a statement finds the related records by their paths.

The first version held a statement's slot while it waited for the other members. Another tester found that it then ran 16 statements a second beside a paused node, and refused a third of 200 `CREATE TABLE`.
The slot is now free once the change is decided.

**Cost.** Concurrent statements of one role share an epoch in groups of 16, so a large burst takes longer. A statement that has waited for 10 s is refused.

**Tests.** `RoleIsolationTest.runsBurstOfTruncationsInSmallGroupsAndOtherRolesFirst` and `createsBurstOfTablesBesideUnresponsiveMember`.
