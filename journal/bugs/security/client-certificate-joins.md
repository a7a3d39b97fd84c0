# A client certificate could join the cluster

**Found by** a model-run test of access, on three nodes with TLS.

**How it showed.** A fourth node joined and became a replica with a certificate of the cluster's CA that allowed only client authentication and named no address. So did one
with another node's address. The admin port answered both with 401, since it ignores client certificates.

**Cause.** Only the connecting side checked its peer's address and purpose. But a connection carries requests both ways, so a node that only connects is served in full.

**Fix.** The accepting side requires the address that the handshake states among the certificate's IP addresses, and server authentication among its purposes. The manual always required both.

**What remains by design.** A node's certificate is the only proof of membership, so a removed node's key can join again from its address with an empty directory, which the runbook relies on.
A list of revoked certificates would be a new feature; the manual now gives the way to shut out a key, which is to change the CA and restart.

**Cost.** None.

**Tests.** `InternodeNetworkTest.refusesAClientCertificateOfTheClusterCa` and `refusesAConnectorWhoseCertificateNamesAnotherAddress`.
