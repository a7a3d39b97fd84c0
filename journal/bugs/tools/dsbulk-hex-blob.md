# DSBulk's hexadecimal blobs were decoded as Base64

Found by a model-run test of the shell: with `DIALECT = 'dsbulk'`, `0xcafe` was stored as `0xd3171a7d`.

**Cause.** Naming the dialect meant Base64, and the decoder accepted text without padding.

**Fix.** Base64 must be padded, and the file is read with both encodings, like dialects. If both fit, as for `0x00` alone, the user
names `dsbulk_base64` or `dsbulk_hex`. Deciding per value, as DSBulk does, would misread Base64 that happens to start with `0x`.

**Cost.** One more pass over a file with blobs, and a temporary copy of a pipe.

**Test.** `ShellExactnessTest.distinguishesHexadecimalFromBase64BlobsOfDsbulk`.
