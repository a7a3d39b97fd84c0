# The shell continued a script in another cluster

**Found by** a model-run test of the shell's reconnection, on real processes.

**Symptom.** `--host` died while another cluster used the address of a dead node. Six of 18 scripts exported that cluster's rows, wrote to it, and exited with 0.

**Cause.** Commit e90fd3bf let the shell reconnect through any known node. The driver compares cluster names only within one session.

**Fix.** The shell refuses a new session that shares no host id with the previous one.

**Cost.** The script then fails, although another contact point might have been right.

**Test.** `ShellSessionTest`.
