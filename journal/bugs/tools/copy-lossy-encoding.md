# COPY TO wrote another character than the stored one

**Found by** a model-run test of the shell.

**Symptom.** With `ENCODING = 'Shift_JIS'`, `¥100` was exported as `\100`, with exit status 0.

**Cause.** The export relied on the encoder to report unmappable characters, but some encoders map several characters to one byte.

**Fix.** The header and each field must decode to the same text. Otherwise the export fails, and the file does not appear.

**Cost.** Each field is encoded twice and decoded once.

**Test.** `ShellExactnessTest.refusesToExportACharacterThatTheEncodingSubstitutes`.
