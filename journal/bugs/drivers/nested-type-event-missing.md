# ALTER TYPE ADD sent no event for containing types

Found by a model-run test of CQL: a Node.js client with type hints dropped the new field of a nested type from 20 of 20 writes.

The driver caches each type with its nested types resolved, and evicts only the one that an event names. The server compared each type and
table by its own record. It now includes the types within it, so that they get `UPDATED` too.

Test: `DriverSchemaChangeTest.announcesTheTypesAndTablesThatContainAnAlteredType`.
