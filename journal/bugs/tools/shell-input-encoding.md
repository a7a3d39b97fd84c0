# The shell stored U+FFFD in place of text

Found by a model-run test of the shell: `Björk` and `Bjørk` became one key, from `-e` without a locale and from a pipe in windows-1252.

**Cause.** The JVM decodes arguments by the locale, which is ASCII under cron. The pipe was decoded with replacement.

**Fix.** `bin/tutti` sets `LC_ALL=C.UTF-8` if the locale is ASCII, which also covers file names and `TUTTI_PASSWORD`. A pipe is decoded like
a file. The bytes of an argument or a typed line are gone before the shell sees them, so U+FFFD is refused there.

**Cost.** A statement with a real U+FFFD has to come from a file or pipe.

**Tests.** `ShellExactnessTest.decodesStatementsAsUtf8OrRefusesThem`, `TuttiCommandTest`.
