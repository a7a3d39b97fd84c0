# A node did not start if another user owned `cluster/`

**Found by** a model's reading of the change that closes `cluster/` to other users. No release had it.

**How it showed.** A node that has access through its group, as under Kubernetes' `fsGroup`, started with b18cc03 and then failed with `Operation not permitted`.

**Cause.** Only the owner may change a directory's mode, and the failure ended the start.

**Fix.** The node logs a warning that names the directory and the command, and starts.

**Cost.** Such a directory stays as open as it was under b18cc03.

**Test.** `DataDirectoryTest`.
