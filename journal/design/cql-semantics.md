# Replication options, roles and values that differed from Cassandra

Each was found by a review of 1441405 against Cassandra 5.0.9, and is now a unit test; those that Cassandra can answer are also in
the differential test's script.

## The replication factor

`ALTER KEYSPACE` without a factor meant 1. The coordinator could fill in the current factor, but its schema may be stale, so the
change carries `keepsHigherFactor` and the metadata log decides.

With `NetworkTopologyStrategy`, Cassandra takes `'replication_factor'` as the default for data centers that have none, so it
ignores the option on an existing keyspace in both directions. Ignoring a raise would leave an operator with fewer copies than they
asked for. So it raises, never lowers, and warns. `CREATE` without a factor gives 1, as in Cassandra, with a warning.

## A role's identity

A connection knew its role by name. Options:

| Identity | Result |
|---|---|
| The password hash | Needs no new field, but a routine password change would end every connection of an application |
| The epoch of creation | Chosen. Roles of older data have 0, and no later role does |

The same race existed around both slow hashes, the login's and `ALTER ROLE`'s. The login is bound to the role whose hash was checked,
and `ALTER` and `CREATE` authorize again after hashing. A connection whose role was replaced is closed, since it could never work
again and a driver logs in only on a new connection. The snapshot manifest got a role record of its own: its decoder refuses missing
properties, so the new component would have made every older snapshot with a role unreadable.

## The scale of a decimal clustering value

Row keys compare numerically, so `1.50` is also stored as a cell of its column. That cell had the expiry of the latest write, and
expired before older cells of the row.

| Option | Why not |
|---|---|
| Never expire it | Every row of a table with TTLs would leave an atom for ever, and `LIMIT` would walk them |
| One cell per expiry, rounded up | A row that is updated continuously gathers expired cells for a whole grace period |
| One cell per expiring cell, with its timestamp and expiry | Chosen. It wins a merge exactly when that cell does. It doubles the atoms of such rows only |

The key was also evaluated once for the row and once for that cell, and once per partition of an `IN`, which `now()` shows.

## A column that is dropped and added again

Cassandra hides cells timestamped at or before the drop. Tutti gives the new column a new id, so filtering once at the write is exact
and reads pay nothing. But hiding would acknowledge and lose the first writes of a client whose clock is slightly behind. Refusing every
such write was tried; the differential test, whose driver sends old timestamps, showed that this differs needlessly. Only a write
without `USING TIMESTAMP` within a minute before the drop is refused. A restored table does not remember drops.

## Time zone abbreviations

Cassandra parses `EST` with the JDK's localized names, which give New York with its summer time; `ZoneId.SHORT_IDS` gives a fixed
offset, and maps `BST` to Dhaka. Matching would tie stored values to one JDK's locale data, so abbreviations are refused.
