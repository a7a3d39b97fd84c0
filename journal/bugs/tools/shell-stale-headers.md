# The shell printed values under the names of other columns

**Found by** a model-run test of the shell.

**How it showed.** A column was dropped and another added while `SELECT *` wrote to a slow reader. The later rows showed the artist under `album`, and the exit code was 0.

**Cause.** The headers came from the first page, and the cells from each row by index.

**Fix.** Each table takes its headers from its own page, and other columns begin a new table.

**Cost.** One comparison of the names per row.

**Test.** `ShellTest.printsTheHeadersOfEachPageAfterAColumnChange`.
