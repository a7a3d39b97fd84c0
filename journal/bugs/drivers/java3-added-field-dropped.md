# The Java driver 3 dropped an added field

Found by a model-run test of CQL: after `ALTER TYPE ADD`, 20 of 20 writes through an earlier statement were acknowledged without the new field.

The check for omitted fields exempted all Java drivers, since their values carry their type. Version 3 encodes by the fields of the prepared
variable instead. It now gets `Invalid` until the application prepares again, also for values that do not use the new field, because those look the same.

Test: `DriverSchemaChangeTest.refusesAValueWithoutAnAddedFieldWithoutARetry`.
