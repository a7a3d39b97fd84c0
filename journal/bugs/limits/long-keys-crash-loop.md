# Long keys stopped a node at every start

**Found by** a model-run test of limits. About 5,000 rows with keys of 65,000 bytes exhausted a heap of 1 GiB, and the resumed compaction did so again.

**Cause.** An index entry holds a whole key, so a segment index of 128 entries took 25 MB. Each merge input held it twice, each writer several times, and the root kept a key per segment.

**Fix.** An index block of 256 KiB or more is read key by key. Of a key of 512 bytes or more only position and checksum stay in memory, and a search reads it when table and token are equal.
This covers existing files too. A writer ends a segment at 3 MiB of keys, and copies the root's long keys from the file. The format is unchanged.

**Cost.** With keys above about 2 KiB, a lookup makes up to one read per comparison; not measured. With keys above 24 KiB, roots are larger, and b18cc03 loads them whole after a rollback. It read and compacted 1,500 rows with two keys of 65,000 bytes that this format had written.

**Test.** `LongKeyTest`.
