# A comment swallowed the rest of a script with CR line ends

Noted in a model-run review of the shell: the later statements did not run, and the exit status was 0.

**Cause.** The shell ended a comment only at LF; the server's grammar also ends it at CR.

**Fix.** Both end comments and count as lines. From the same review: `-e` together with `-f` now exits with 2, as invalid usage.

**Tests.** `ScriptTest.endsCommentsAndCountsLinesAtEveryLineEnd`, `TuttiCommandTest`.
