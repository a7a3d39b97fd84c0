# A node reloaded the certificate of another node

**Found by** a model-run test of access.

**How it showed.** After a renewal that copied the wrong `node.pem`, the node logged no warning. Clients that verify its address failed, and it was down once its peers had restarted.

**Cause.** A reload checked only that the files parse and that the key matches. So it also adopted an expired certificate.

**Fix.** The node warns and keeps its certificate if the new one has expired or, with internode TLS, fails its peers' check of the address and purpose. [A later fix](chain-expiry-unchecked.md) added the issuer and the start of the validity.

**Cost.** None.

**Tests.** `AdminServerTest.ignoresTheCertificateOfAnotherNode` and `CredentialsTest.keepsTheCertificateWhenItsReplacementHasExpired`.
