# Only the expiry of a node's own certificate was checked

**Found by** a model-run tester. With an intermediate CA that expired the next day, `tutti status` gave no warning. A chain that had expired was loaded, and new clients failed.

**Cause.** `Tls` looked only at the first certificate of the chain.

**Fix.** The reported expiry is the earliest of the chain and its issuer in `ca.pem`. A reload requires every certificate of the chain to be valid now. With internode TLS, it also runs the check that a peer will run.
Refused files are tried again at each reload, since a certificate can become valid.

**Cost.** A refused file is parsed every five seconds. A node must have a new CA in its own `ca.pem` before it takes a certificate of that CA, which is the documented order.

**Tests.** `CredentialsTest.reportsTheExpiryOfAnIntermediateCertificate`, `keepsTheCertificateWhenItsIntermediateIsNotValidNow` and `loadsACertificateOfAnotherCaOnlyOnceThatIsTrusted`.
