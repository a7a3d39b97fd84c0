# A revocation succeeded while a hung disk was still storing the grant

**Found by** a model-run tester. One node's disk hung during a `GRANT` and its `REVOKE`, and both succeeded. The disk then stored the grant's epoch, and all nodes were killed.
That node restarted beside a peer with an older image, and served the role at ONE. With syncs of 1.4 s and a ring change between the two statements, it also served the role for up to 1 s without any restart.

**Cause.** A member confirmed a change without a durable record if its latest epoch had the same roles as its stored one. The grant and its revocation cancel out in that comparison, but the epoch between them was being written.

**Fix.** `MetadataLog` notes the last epoch that changed the schema or the roles. The member confirms without a record only if that epoch is stored.

**Cost.** Such a revocation now gets `WriteTimeout` while the disk hangs, like any other.

**Test.** `UnresponsiveMemberTest.reportsNoRevocationWhileMemberIsStillStoringTheGrant`.
