# `tutti init` created a second CA

**Found by** a model-run test of the commands, as a lead.

**Symptom.** With `ca.pem` and `ca-key.pem` both moved away, `init` succeeded, and issued certificates that the existing nodes reject.

**Cause.** Only those two files showed that the directory was in use.

**Fix.** It is an error if `nodes/` exists without them.

**Cost.** A new CA needs another directory.

**Test.** `CredentialsTest.createsNoSecondCaBesideNodeCertificates`.
