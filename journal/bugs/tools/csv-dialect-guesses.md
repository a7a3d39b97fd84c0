# The inference of the CSV dialect changed text

Both cases were noted in a model-run review of the shell.

| File | Result | Cause | Fix |
|---|---|---|---|
| An export that another program saved again | `'+44` kept its apostrophe | `tutti` was a candidate only if the file began with a quote | It always is, so such a file is refused as ambiguous |
| RFC 4180 with booleans as `1` and `0`, or a set as `[1]` | Doubled backslashes were halved | Only `dsbulk` could parse the values, and so decided the escapes too | RFC 4180 has such booleans, and only its syntax excludes it: its fields must equal the chosen dialect's |

**Rejected.** An unescaped formula elsewhere in the file does not exclude `tutti`, because a user may have added that row.

**Cost.** Any unmarked file with text such as `'+44` needs `DIALECT`, or `ESCAPEFORMULAS = false`. The inference makes more passes.

**Tests.** `ShellExactnessTest.refusesAnEscapedFormulaInAnExportThatWasSavedAgain` and `keepsBackslashesBesideValuesInTheStyleOfDsbulk`.
