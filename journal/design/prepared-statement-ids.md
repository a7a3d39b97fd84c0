# Prepared statements after a schema change

## Problem

With protocol v4 a driver keeps a prepared statement's result columns and asks the server to omit them. If the id
depends only on the text, one client that prepares `SELECT *` again after `ALTER TABLE ADD` hides the change from all
others, which then decode values under the wrong names. Recreating a table with other types does the same to any query.

## Options

These were weighed from knowledge of the drivers' behaviour, not built.

| Option | Why not |
|---|---|
| Always send the columns | Costs bytes and client CPU on every read. gocql 1.7 ignores them when it asked to omit them |
| Put the columns into the id | The Java driver fails with an id mismatch when preparing again yields another id, and its cache keeps the old one, so adding a column would break running applications |
| Let an old id keep its old columns | Right, but an application would never see the new column |

## Choice

The id has two parts: a hash of the text, keyspace and variable types, and a version of the result's columns.

- With the current version, columns are omitted as requested. The usual case costs one comparison.
- With another version the statement runs, and the result carries its columns.
- After a restart, a connection that was told `Unprepared` gets the same old id back, without result columns, so that
  the driver's check passes and it has nothing outdated to rely on.
- Sending columns that were not asked for is safe only with a client that reads them, so it is limited to the Java and
  Python drivers, by `DRIVER_NAME`. Any other client that asks to omit outdated columns is told `Unprepared` and gets a
  new id. At worst it reports an id mismatch; it cannot misread. A client that does not ask to omit them needs neither.
- The first version had this list the wrong way round: it named gocql as the exception, and was tested only with a
  simulated client. gocql 1.3.2 sends no name, and returned the value of an added column as the title. The four real
  drivers' scenarios now read through a prepared `SELECT *` after a column was added before the one that they check.
- The version includes the table's UUID and its count of dropped columns. Without them, adding and then dropping a column
  would bring an old version back, under which a client may have stored the columns in between.
- A changed variable type changes the first part, so old values are never reinterpreted: four bytes bound as an `int`
  would be a valid `float`.

`PreparedStatementTest` holds each case.
