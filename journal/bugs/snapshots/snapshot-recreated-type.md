# A snapshot took the field names of a recreated type

**Found by** a model-run test of snapshots, on a real node.

**How it showed.** `track (title text, artist text)` was dropped and created as `track (artist text, title text)` during a snapshot's copy. The restore swapped
the two fields, and both commands exited with 0.

**Cause.** A snapshot adopts the latest types, since its values may have added fields. It recognized a recreated type only by its field types.

**Fix.** It keeps the names that it saved, and appends only later fields. It fails if one of those repeats a saved name.

**Cost.** A field that is renamed during a snapshot is restored under its earlier name.

**Test.** `LatestTypesTest.keepsSavedFieldNames`.
