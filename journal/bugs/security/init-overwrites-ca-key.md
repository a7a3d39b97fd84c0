# `tutti init` overwrote the key of the CA

**Found by** a model-run test of the commands.

**How it showed.** After `ca.pem` had been moved to a client, a second `tutti init` succeeded and replaced `ca-key.pem`.

**Cause.** Only the certificate decided whether a CA existed.

**Fix.** A key without its certificate is an error, which says where a copy is.

**Cost.** A first run that is interrupted between the two files needs an empty directory.

**Test.** `CredentialsTest.keepsTheCaKeyIfItsCertificateIsMissing`.
