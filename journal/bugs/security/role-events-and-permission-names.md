# A dropped role received schema events, and refusals named internal rights

Found by model-run reviews.

- The login was checked for requests only, so a registered connection of a dropped role still learned the names of new tables. It is now
  closed at the next schema event. Skipping the event would leave a driver with an old schema once `LOGIN` is restored.
  Test: `AccessControlTest.sendsNoSchemaEventToADroppedRole`.
- A refusal printed the constant `WRITE`, which `GRANT` does not accept. It now names `SELECT`, `MODIFY` or `CREATE/ALTER/DROP`.
  Test: `AccessControlTest.namesThePermissionToGrant`.
