# `COPY FROM` refused a user-defined type named `empty`

**Found by** a model-run test.

**Cause.** The Java driver parses the unquoted name in `system_schema` as an internal type of Cassandra, so its metadata had no fields for the column.

**Fix.** `system_schema` quotes that name. The stored schema is unchanged.

**Cost.** None. **Test.** `UserTypeTest.quotesTypeNamedEmptyForDrivers`.
