# A snapshot to a directory failed unless the command ran as the nodes' user

**Found by** a model-run test that followed the manual as root, with an unprivileged node.

**Symptom.** The command failed with `cannot determine whether .../incomplete.json exists`. Nothing was lost.

**Cause.** The command creates the directory with mode 0700, and the manual asked only that the nodes' user can write to the mount.

**Fix.** The manual says to run the command as that user. The node's error says that its user lacks the permission, and gives the same advice. There is no test, since root passes every permission check.

**Option that lost.** Giving the directory to its parent's owner would hand all data and the password hashes to whoever owns the mount point.
