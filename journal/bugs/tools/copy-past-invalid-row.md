# COPY FROM wrote 127 rows behind an invalid one

Found by a model-run test of the shell: a line with an empty key was reported after "10 earlier rows", and the table had 137.

**Cause.** Only the server checked keys, and 128 writes are in flight.

**Fix.** The reader checks keys and values. A row above 64 KiB, which is the smallest that can exceed a size limit, is acknowledged before
the next is sent, so the shell needs no copy of the server's configuration. Any other failure waits for the writes in flight, and says
how many were written and which line was the last.

**Cost.** Rows above 64 KiB are not pipelined with later rows.

**Test.** `ShellExactnessTest.writesNoRowAfterOneWithAnInvalidKey`.
