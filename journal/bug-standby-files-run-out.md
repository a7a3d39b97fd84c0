# Schema changes on full disks use up the standby files (open)

**Found by** a model-run test of the metadata acceptors, on real processes.

**Symptom.** Another program kept two of three disks full. After nine `CREATE TABLE`s, every QUORUM read timed out and `DROP` was refused, while `tutti status` reported no unreadable range.

**Cause.** `StandbyFiles.overwriteFile` truncates a standby file to its content, and the other program takes the freed blocks. Each growth of the metadata past a block thus uses up one of eight files.

**What a fix needs.** The files could keep their allocation. That was not tried.

**Test.** `StandbyFilesKnownIssuesTest.replacesFileThatGrowsBlockByBlock`, an expected failure.
