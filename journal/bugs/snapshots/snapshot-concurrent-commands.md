# A second command destroyed a snapshot that the first had reported as saved

**Found by** a model-run test of snapshots, on real processes.

**Symptom.** In 4 of 7 trials with two commands on one directory, parts of the published snapshot were gone.

**Cause.** Each command deleted the parts that it did not know.

**Fix.** A command holds a file lock in the directory, and checks that every part and file exists before it publishes the
manifest.

**Cost.** The mount must support file locks.

**Test.** `DirectoryLockTest`.
