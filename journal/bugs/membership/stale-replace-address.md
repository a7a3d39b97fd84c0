# `replace_address` in the file overrode `--replace`

**Found by** a model-run test of the commands, as a lead.

**Symptom.** A node whose file still named the address that it had once replaced asked for that address again when started with `--replace`.

**Cause.** Options override only the same key, and of the two keys, `replace_address` wins.

**Fix.** `--replace` discards the file's `replace_address`.

**Cost.** To replace another address, omit `--replace` or pass `--replace-address`.

**Test.** `ConfigurationTest.prefersReplaceOptionToReplaceAddressInFile`.
