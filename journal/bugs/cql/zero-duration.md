# A duration of zero was exported as nothing

Found by a model-run test of the shell: `0s` came back as null in a column, tuple or field, and stopped the import in a map.

**Cause.** The driver's text of a zero duration is empty, and blank text was null.

**Fix.** Zero is written `0s`. Empty text is zero where its writer distinguishes it from null: everywhere for DSBulk and earlier exports,
and in cqlsh's collections and tuples. cqlsh writes nothing for both in a column or field, which stays null.

The real cqlsh 4.1.7 and DSBulk 1.10.0 showed two more forms that were refused and are now read: cqlsh's `None` in a tuple, and
DSBulk's `[]` for the collections of a partition that has only static columns.

**Tests.** `CsvRoundTripTest`, `ValueTextTest.readsOmittedDurationsAndNullsAsTheirWriterMeantThem`,
`ShellExactnessTest.importsAStaticOnlyPartitionWithTheEmptyCollectionsOfDsbulk`.
