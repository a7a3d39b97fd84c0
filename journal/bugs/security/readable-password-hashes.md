# Other users of the machine could read the roles' password hashes

**Found by** a model-run test of limits and access, on real nodes.

**How it showed.** Under the usual umask, `cluster/metadata` had mode 0644 in directories of mode 0755.

**Cause.** The node set no modes; only the systemd unit did.

**Fix.** A data directory that the node creates has mode 0700. At each start, `cluster/` loses the permissions of other users.

**Cost.** A program that reads the directory as another user needs the node's user or group.

**Tests.** `TuttiServerTest.hidesItsFilesFromOtherUsers`.
